# `compare` lost a table that its script had renamed

- **Harm:** misleads
- **Found by:** an independent tester (a model), of the promises
- **Test:** `test_compare.py`, `test_a_table_that_a_script_renames_is_compared_under_its_new_name`

## How it showed

A script built a staging table and renamed it into place. After another job had deleted its rows, the output counted as unchanged. If the script had read the old table, its input counted as changed at once.

## Cause

A write was looked for under the name that its table had then.

## Fix

It is looked for under the name that the script's finished renames have given it.

With the fix undone, both cases of the test fail: the input counts as changed at once.
