# A restored statement stood still if its script had committed since

- **Harm:** a long wait that could not be cancelled
- **Found by:** an independent tester (a model), of the operator's tools
- **Test:** `ForgottenCommitsTest.norDoesOneWhoseScriptHasCommittedSince`. It fails without the fix

## How it showed

An `UPDATE` with no key was committing at a backup that 0.4.0 took. It lost its race, ran again and succeeded. After the restore its script stayed running, and a cancellation got no answer. No row was wrong.

## Cause

[The earlier fix](restored-loser-hangs.md) looks for a conflict first. But the receipt of the second try is found before that, and `TableCommit` did not know that this stops an earlier leader's request too.

## Fix

If the table's rows come after a snapshot whose receipt rules the job out, it ends at once, as `OUTCOME_UNKNOWN`. Any try was built before that snapshot, and so cannot land.
It still waits up to 15 minutes if that commit made no snapshot, or the snapshot has expired or been rolled back.

Reporting the conflict in its place was not chosen: the statement would run again, and its script go on if that found no rows to change.
