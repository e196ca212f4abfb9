# A node that ran out of heap could end before it recorded the crash

- **Harm:** pool down for longer
- **Found by:** `CostlyJobsTest.aJobThatKeepsBringingItsLeaderDownIsFailed`, once, on a loaded machine
- **Test:** `UncaughtErrorsTest`, in `cli`

## How it showed

There was no leader after the third restart. We let that job crash a leader again and again, at a load of about 100, and looked for its marks each time.

| Code | Crashes | That left no marks |
|---|--:|--:|
| Before 71feee72 | 40 | 3 |
| With it, which keeps the mark of work that unwinds | 40 | 5 |
| With this fix | 80 | 0 |

## Cause

Only the first thread to lack heap runs the JVM's hook. Another could meanwhile reach the handler of uncaught errors, fail to print for lack of heap, and halt the process.
The log then had no word of the crash, and it counted against no job. Workers have the same handler, and report their crashes by the same hook.

## Fix

After a lack of heap the handler leaves the JVM 30 s to end the process itself. Its code is linked at the start, since that takes heap.
A node lives that much longer if the JVM throws such an error and runs no hook.
