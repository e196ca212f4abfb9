# A job failed with its output in place, after a whole folder was put back

- **Harm:** misleads
- **Found by:** an independent tester (a model), trying the fixes to mounts and commits
- **Test:** `PutBackTest.aJobLooksForItsOutputAndIsLeftInNoDoubt`

## How it showed
A copy of a local pool's folder was put back. Jobs that had published since then failed, or were cancelled.

## Cause
No generation began, so no job was taken for a restored one.

## Fix
A job that is older than its leader's process looks for its output before it fails or is cancelled. After a restart, that costs one look, and its failure waits for a store that is down.

A look that shows nothing leaves no doubt, or every restart would make `OUTCOME_UNKNOWN` more common. So a table that has lost its history needs the manual's restore, which the manual now says.
