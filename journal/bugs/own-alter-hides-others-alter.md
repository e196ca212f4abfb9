# A script's own ALTER hid another job's

- **Harm:** false statement
- **Found by:** an independent tester (a model)
- **Test:** `test_compare.py`, `test_a_scripts_own_alteration_hides_no_earlier_one_of_others`

## How it showed

A script read a table and later added a column. In between, another job swapped two columns' names. `compare` called the input unchanged.
The table was in a warehouse. With a REST catalog, the same test saw the change.

## Cause

It came with [an earlier fix](own-alter-counts-as-change.md), d479f21c. That looked only at snapshots and the newest receipt, and a change of columns makes no snapshot.

## Fix

A statement also records the newest receipt and the time of the version that it read. Every receipt since must be the script's, and the table's log may have no more versions since than those, as another engine leaves no receipt.
So another's harmless change of a property now counts too. It costs an id and a number in each plan for each table.
