# A script that was accepted during a fault had no trail for good

- **Harm:** doubled rows; an unjust failure
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** `TrailsTest.butOneThatHasTakenTrailsIsExpectedBack`, `ForgottenStatementsTest.anOutputWhoseDiskIsMissingIsNotLeftOut`

## How it showed

With `state` in a bucket, the store answered 403 for 8 s as a script was submitted. Or its output's shared disk was missing for 3 s.
A later restart ended it as `OUTCOME_UNKNOWN`, and a restore published its output again.

## Cause

A refusal [counts as lasting after 5 s](one-500-costs-trail.md). And `ScriptTraces` took a missing disk for an output that the script may not write, which needs no [trail](../trails.md).

## Fix

Both submissions get 503. For a missing disk the manual already said so.

A refusal does so only if no place takes the trail, and one of them has taken trails from this process before. So that a pool whose rights were narrowed on purpose goes on, that ends after five minutes.
A job that is accepted after those, or by a process that has only ever been refused, [has no trail](restored-trail-publishes-twice.md).
