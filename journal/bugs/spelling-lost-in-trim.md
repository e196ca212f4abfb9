# Dotted dates were still compared as text after `trim`, or with a day alone

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `DoubtfulTextTest.datesAndTimesOfOneShapeMeetNoOtherShape`

## How it showed

`trim(d) <= '2026-12-31'` over `2026.01.31` found no rows, and `ts = '2026.01.31'` missed `2026.01.31 00:00:00`.

## Cause

`Spellings` did not follow `trim`. It also let a constant give only the start of a value, which is of use in an order but equals nothing.

## Fix

It follows `trim`, `upper` and `lower`, and an equality needs the whole shape. Both queries are refused, with what to write.
