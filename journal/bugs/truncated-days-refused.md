# `day` of a sum with `INTERVAL (trunc(x)) DAY` was refused

- **Harm:** misleads
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `JoinKeysTest.aTruncatedAmountGivesWholeDays`

## How it showed

The changelog says that `trunc` gives the answer of 0.2.0. With a DOUBLE `x`, a part of such a sum was refused.

## Cause

Since intervals keep the fraction of their amount, any DOUBLE was taken to give hours too, and a sum of such intervals has no known parts.

## Fix

An amount that is written as `trunc`, `round`, `floor` or `ceil` gives whole days.
