# An expiry failed a job that was being planned

- **Harm:** an unjust failure, in no release
- **Found by:** an independent tester (a model), of the part "sweeps"
- **Test:** `RecentPlansTest`

## How it showed
One read of a statement's planning took 4.5 s. Meanwhile another script added a snapshot and expired the one being read. The statement failed as `INPUT_CHANGED`.

## Cause
An expiry [passes over slow planning](expiry-waits-for-others-planning.md), which is then done again. But that held only for a try that gave a plan, and not for one that failed on a deleted manifest.

## Fix
A try that was passed over is also repeated if it fails. `STORE_UNAVAILABLE` is not, since no deletion causes it, and every expiry would wait for the second try.
A wrong statement that is slow to plan may thus be planned twice before it fails.
