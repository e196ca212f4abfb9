# `string_agg(v ORDER BY v)` ordered number parameters as text

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `DigitParametersTest.aColumnOfParametersIsNotOrderedAsTextInSilence`

## How it showed

Over the parameters 9 and 10 it gave `10,9` in silence. With another value than its key it was refused.

## Cause

A call that is ordered by its own text is bound without a key, so `NumberParameters` found none to check.

## Fix

In a query with such parameters the key is kept, which holds each value twice. Checking all calls without a key would have refused those that ask for no order.
