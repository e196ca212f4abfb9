# A column whose sample was all NA counted each as a value

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `MisreadTextTest.aSampleOfOnlyStandInsIsNotCounted`

## How it showed

With numbers only after the sample, `count(weight)` was 600,002 and not 2.

## Cause

A stand-in for null was doubted only beside a sampled number.

## Fix

It is doubted too where the sample is not the whole table and shows no ordinary word. A large table whose sampled values are all `none` or `-` must now be declared to be grouped by that column.
