# An amount lost its hundredths when it was ordered beside a FLOAT

- **Harm:** wrong answer
- **Found by:** the check of the manual's caveats
- **Test:** `RoundedNumbersTest.anAmountKeepsItsHundredthsWhenOrderedBesideAFloat`

## How it showed

The decimal 1000000.01 was not above the `FLOAT` 1000000. The manual promised a failure only for an integer in `<`.

## Cause

Both sides were cast to `FLOAT`, which keeps hundredths up to 2^17.

## Fix

From that size the decimal is ordered as a `DOUBLE`. Failing, as `=` does, would stop ordinary jobs whose order is not in doubt.
Beyond 2^46, about 70 trillion, a decimal is still rounded to a `DOUBLE`; the manual now says so.
