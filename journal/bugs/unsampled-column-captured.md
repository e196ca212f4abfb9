# A column that the sample missed was taken for an alias or an outer query's column

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `DoubtfulTextTest.aKeyBeyondTheSampleIsNotTakenForAnotherOfItsName`

## How it showed

`WHERE x IN (SELECT x FROM t)` kept every row if the key `x` first came after the sample of `t`. The manual said so.

## Cause

The binder knew no such column of `t`, so the name meant the next thing that had it.

## Fix

The binder notes each name whose search passed a table. `CapturedNames` marks it in the query's sampled tables that lack it, and a scan that meets it fails.
A query over a sampled table is bound twice. One that passes no name on keeps its tables as they were pinned.
