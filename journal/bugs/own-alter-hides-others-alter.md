# A script's own ALTER hides another job's

- **Harm:** false statement
- **Found by:** an independent tester (a model)
- **Test:** `test_compare.py`, `test_a_scripts_own_alteration_hides_no_earlier_one_of_others`, expected to fail
- **Open**

## How it showed

A script read a table and later added a column. In between, another job swapped two columns' names. `compare` called the input unchanged.
The table was in a warehouse. With a REST catalog, the same test saw the change.

## Cause

It came with [an earlier fix](own-alter-counts-as-change.md), d479f21c. That looks only at snapshots and the newest receipt, and a change of columns makes no snapshot.

## Fix

None was tried.
