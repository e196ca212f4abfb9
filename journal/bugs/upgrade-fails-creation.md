# An upgrade failed a creation that had not committed, and spoke of a restore

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of the part "operator"
- **Test:** `ScriptRunTest.aCreationThatHadOnlyBegunItsListIsNotTakenForAForgottenOne`

## How it showed

0.4.0 was stopped just before a `CREATE TABLE AS` decided to commit. After the upgrade the script ended as `OUTCOME_UNKNOWN`.

## Cause

A script with no trail looks for its files under a free name. It took the job's list of sent commits, which is begun before the decision, for a forgotten commit.

## Fix

That file does not count. Any commit leaves others.
