# An expiry waited for other teams' planning

- **Harm:** a delay
- **Found by:** an independent tester (a model), of the part "promises"
- **Test:** `RecentPlansTest`

## How it showed
While another team's script was being planned against a store that did not answer, `expire_snapshots` of an unrelated table took 56 to 99 s.

## Cause
It waited for all planning that had begun, since any might have pinned one of its snapshots.

## Fix
It waits for a second, and then passes over what is left. Such a plan is made again if it has a file in that folder, or writes to a table that exists. Only a second try is waited for, so no plan starves.
Asking each planning what it will read was not built: a catalog's table has no known folder until its load has returned.
