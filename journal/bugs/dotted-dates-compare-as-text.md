# `2026.01.31` and `09:30` were compared with ISO constants as text

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `DoubtfulTextTest.datesAndTimesOfOneShapeMeetNoOtherShape`, `foldersOfOneShapeMeetNoOtherShape`

## How it showed

Over a column of `2026.02.01`, `x = '2026-02-01'` found no row. Over `09:30`, `x >= '09:30:00'` dropped it. Partition folders had the same fault.

## Cause

Values of one sortable shape raised no doubt. That shows only that they sort among themselves.

## Fix

Such a column has a doubt of its own, `SPELLING`, which holds its shape. `Spellings` refuses a comparison with a constant or a column of another shape.
Ordering, grouping, and comparing with its own shape or the start of it still run.

Inferring `DATE` and `TIME` was rejected, since `SELECT *` would then rewrite the values. So was doubting the order, which would refuse `ORDER BY` of every `09:30`.
Labels such as `2026/01` are not taken for dates, and stay plain text.
