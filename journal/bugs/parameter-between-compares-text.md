# Two parameters were compared as text beside a number

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.clausesAreHonouredOrRefused`

## How it showed

With `n=9` and `max=10`, `$n BETWEEN low AND $max` lost its rows. So did `ANY`, `ALL`, `CASE $n WHEN` and `decode`, and `greatest($a, $b, k)` rounded `$a`.

## Cause

Each pair was typed by itself, and of several leading strings only the last had a say in a common type.

## Fix

`Comparisons.typedAlike` gives the strings among the items the type of the others.
