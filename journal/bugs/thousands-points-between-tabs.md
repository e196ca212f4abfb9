# 1.200 was read as 1.2 beside a column of decimal commas

- **Harm:** wrong answer
- **Found by:** the check of variants of sample files
- **Test:** `MisreadTextTest.aPointBesideDecimalCommasMayGroupThousands`

## How it showed

In a file with tabs, `1.200`, `9` and `35.000` summed to 45.2, although the next column held `4,55`.

## Cause

Only semicolons cast doubt on the point.

## Fix

So does a column whose values with a comma are all numbers with one or two digits after it, in the first rows. Lists such as `1,2` look the same,
so such a file may now need `decimal_mark`. With neither sign, 1.200 is still 1.2.
