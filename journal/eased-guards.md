# Two guards that were eased for speed

b0dd2ee5 [saved requests](night-of-writes.md#fewer-requests) by easing two guards. A model that wrote neither then read them, and tried them on real processes.

## A result that does not wait for the witness: put back

A job that returns rows opened and completed its upload before the witness had the steps that led there. The argument was that nobody sees a result before its job's success stands,
and that a second run may take the first one's result for its own. The first half held. But the log takes a success only from a job that is committing.

| What the log forgot | What happened on f3e4be71 |
|---|---|
| The decision to commit. The witness was throttled from the result's first part on, and every coordinator lost its disk once it was published | The next leader's workers found the upload gone, and the leader found its own result. The log refused the success, and nothing tried again. Four of four such jobs were still running after 100 s. A cancel, a restore or a mere change of leader ended the job rightly |
| The submission, which was not yet acknowledged | Its empty upload stayed open, since no job was left to sweep it. The independent check of scripts met this by chance in seed 90411: the leader was paused while a wiped follower rejoined |

The simulator missed both, as none of its jobs returns rows.

Letting the log take such a success would have ended the hang, but not the leak, and it would have been a second exception to one invariant. So both waits are back, and a result is published as any other object is.
`ForgottenResultsTest` loses the disks after each move of such a job. Both its tests fail on the eased code.
On real processes, seven such faults then ended rightly, for queries, scripts and variables.

It costs up to two more testimonies, of three requests each, for a statement that returns or discards rows. Statements that write tables pay nothing. The time was not measured.

## A small data file that is sent with no look first: kept

The look never guarded the file. It only let a write leave out its condition. A file of up to 64 KiB is now always written with `If-None-Match`, and a refusal leads to the same comparison of bytes.
So no copy can replace a committed file, whichever leader its sender obeys, and one that lands after a drop is as unseen as it was before.

These were tried on 846c1dee, with MinIO:

| What happened to a small file's request | Outcome |
|---|---|
| It froze within its body for 70 s, and the workers were wiped | The job succeeded after 34 s, since MinIO locks the key for 30 s. That is the price of the easing |
| A copy came after the commit | The file kept its version |
| A copy froze on the committed file | A query read the table in 1 s |
| A copy came after a drop, and another after a new table had the name | No table came back, and the new one had only its own rows. |
