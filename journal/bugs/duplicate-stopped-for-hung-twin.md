# A healthy duplicate was stopped because the task that it replaced still ran

- **Harm:** never ends
- **Found by:** the author of the fix of `alone-behind-long-task`, by reading
- **Test:** `StuckWorkTest.aDuplicateIsNotStoppedForTheSakeOfATwinThatHangs`

## How it showed
In the scheduler's rig, a duplicate was cancelled after 10 s to make way for a split that had to run alone. Its twin hung, so each such split cost all its work.

## Cause
Any started twin counted, even one that had been written off.

## Fix
Only a twin that is counted on counts. The split then waits up to a minute, as for any other task.
