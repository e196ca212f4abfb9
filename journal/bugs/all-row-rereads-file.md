# A clean file that ended in rows of `All` was read twice, and a cancel did not stop that

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the last fixes to files
- **Test:** `EdgeRowsTest`

## How it showed

A file of 105 MB took 38.7 s instead of 1.8 s. After such jobs were cancelled, a job of 3 rows waited 32.6 s for a slot.

## Cause

[The search for a margin](pandas-margin-is-summed.md) reads from the start to the second `All`, at about 2.7 MB/s. A cancel was noticed only while it waited for the store.

## Fix

It looks for a cancel at each batch, and is not begun if the row above is named `All` too.

A file whose only `All` is in its last row is still read again, as one that ends in `Total` is. Stopping once a sum has passed the last row's value was rejected:
later amounts can be negative, and the margin would then be summed.
