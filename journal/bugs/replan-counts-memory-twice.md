# A statement that was planned again counted its memory twice

- **Harm:** an unjust failure, in no release
- **Found by:** an independent tester (a model), of the part "sweeps"
- **Test:** `RecentPlansTest`

## How it showed
An `INSERT` whose listings took over half of the limit failed as `LIMIT_EXCEEDED` if another table was expired or dropped during its slow planning.

## Cause
Such planning [is done again](expiry-waits-for-others-planning.md). Both tries ran in one lease, which gave nothing back.

## Fix
A try that is discarded gives back what it took.
