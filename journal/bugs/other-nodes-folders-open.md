# Other nodes' folders inside `allowed` were open to jobs

- **Harm:** a closed right stays open
- **Found by:** a review of the manual's caveats (a model)
- **Test:** `TeamsTest.theFolderOfANodeThatIsNotDeniedIsClosedToo`

## How it showed

With a worker's `--dir` inside an allowed folder, a job wrote its output there, and could name its runs as a table.

## Cause

The leader knew only its own folder. The manual asked the operator to deny the others.

## Fix

Each node puts `.daybreak-node` in its folder and its credentials, and the guard refuses a path below one. It costs one look for each folder between a file and its allowed folder.

Nodes could have reported their paths instead, but a path differs between containers, and a node that is down reports nothing.
To refuse to start inside `allowed` would have stopped pools that work today.
