# A number parameter missed month=09 in set operations and ASOF joins

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `DigitParametersTest.groupsAndOrdersDoNotTakeANumberForTextInSilence`

## How it showed

With 9, `SELECT month FROM t INTERSECT SELECT $m` was empty, and an `ASOF` join on `month >= m` matched nothing. `least($m, $n)` took 10 for the less.

## Cause

`NumberParameters` changed only comparisons. These put both values in one column, and group or sort that.

## Fix

A grouping or a sort of a column that holds both a parameter and other digits fails at a value on which text and numbers differ, and names the casts. So do `least` and `greatest` of parameters.
They are not compared as numbers there, since the result would have to choose between `9` and `09`. `coalesce($m, '01')` was mended with `number-parameter-is-text`.
