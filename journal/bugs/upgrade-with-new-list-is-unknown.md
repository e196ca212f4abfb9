# An upgrade to fewer coordinators was taken for a restore

- **Harm:** misleads
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Replaced by:** [one rule for every cold start](../restores.md), which has no such guess

## How it showed
A job that had never run ended as `OUTCOME_UNKNOWN`, because its table's old snapshots had expired.

## Cause
Only a process that had run in the last generation could say that the next was no restore.

## Fix
A restore empties every disk, so a coordinator that begins a generation for a new list, with the last one's log on its disk, says so too.
A new member that starts first, on an empty folder and with all others stopped, still cannot.
