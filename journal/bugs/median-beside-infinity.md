# The median of a date and infinity was in the year 148133

- **Harm:** wrong answer
- **Found by:** the check of the manual's caveats
- **Test:** `TimesTest.noMedianLiesBetweenATimeAndInfinity`

## How it showed

The manual says that arithmetic on an infinite time fails, but `median` of `2020-01-01` and `infinity` gave a date.

## Cause

Quantiles of times are computed on their counts of microseconds, of which infinity is the greatest.

## Fix

The job fails if either of the two values between which the quantile lies is infinite. An infinite value elsewhere in the group does no harm.
