# `EXECUTE IMMEDIATE` refused a variable that a parameter had only looked up

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of the fixes to scripts
- **Test:** `AcceptedClausesTest.aParameterMayLookUpAValueForAStatementsText`, `aParameterAddsNoClause`

## How it showed
After `SET VAR n = (SELECT … WHERE city = '${p}')` with `New York`, a text with `n` was refused. 0.4.0 ran it.

## Cause
`ParameterFlow` took every parameter and variable of an assignment to be in its value.

## Fix
One that stands only within comparisons and other tests is not. The statement is parsed with a mark in place of each value, since searching for the value itself fails on escapes.
