# Some stand-ins for null were still counted

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `MisreadTextTest.aChoiceOnAnotherColumnCountsNoStandIn`, `aZeroTimestampOrAFolderNamedNullIsNotCounted`

## How it showed

`count(nullif(trim(kg), ''))` and `count(btrim(kg))` counted `N/A`. MySQL's `0000-00-00 00:00:00` was counted, and so was a folder `depot=null` beside numbers.

## Cause

Any test of the column was taken to say what its odd values mean, and only `trim` of one argument kept the doubt. The zero date was known only without a time. A folder cast doubt only on the order.

## Fix

A test for blanks, or a trim of spaces, keeps the doubt. The zero timestamp is a stand-in.
A folder named `null` in another case than `NULL` is in doubt beside numbers or dates. It is not read as null, since beside words it may be one.
