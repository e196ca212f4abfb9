# An expiry that takes over five minutes can forget a job's plan

- **Harm:** unjust failure
- **Found by:** reading the code. It has not been shown on a pool
- **Test:** none yet
- **Open**

An expiry, a drop or a sweep spares the files of the plans that the log had when its call was made, and of those that `RecentPlans` has kept in the last five minutes.
If the call takes longer, a job that was planned just after its start is in neither. Files that the job still reads can then be deleted, and it fails.

No fix has been tried. The lead is to remember plans for as long as any such call is under way.
