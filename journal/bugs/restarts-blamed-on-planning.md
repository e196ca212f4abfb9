# Restarts were blamed on planning, and crashes on nothing else

**Found by** independent testers (models), on the manual, the guards between teams and the operator's tools.

**How it showed.** Three `SIGTERM`s of the leader during some seconds of planning failed the job with "give it fewer joins".
The other way round, a logged script or change of the catalog that ran a leader out of heap did so to every leader, for good.

**Cause.** The log counted the times that planning alone had begun and not ended. That cannot tell a crash from a kill, and it covered one kind of work.

**Fix.** Every blocking call, and all planning alone, has an empty file in the node's folder while it runs. Only the JVM's own hooks for a lack of heap and a fatal error
keep those files. The node's next start puts their names in `state/crashes`, which each new leader reads. Work that was at a crash takes turns with other such work,
and is given up at three crashes if it had the turn in one. What may have taken effect then ends as `OUTCOME_UNKNOWN`.

**Not chosen.** Logging each call's start would add a round of Raft to every call. Counting on each node alone needs no store, but takes up to seven crashes of three nodes.

**Cost.** A file made and deleted for each call, unsynced, and one listing of the store in each term. A kill by the kernel for lack of memory counts as a kill from outside.

**Tests.** `CrashesTest`, and `CostlyJobsTest.aJobThatKeepsBringingItsLeaderDownIsFailed`, which is unchanged.

**A mistake in the fix.** At first work took turns after one crash. An independent tester (a model) showed that a job on a slow prefix then held up healthy ones.
Turns now begin after the second crash, which is as late as still finds the culprit at the third. From then on that delay remains, for up to an hour. The test is `CrashesTest.afterOneCrashNoWorkWaitsForOther`.

`CostlyJobsTest` once failed on a loaded machine, with no leader after its third restart. Its logs were gone. Reading showed one way to miss a crash: a second thread that lacks heap
unwinds, and deletes its mark, before the first has run the hook. Such a mark now stays. That was a wrong guess at [the cause](crash-ends-before-its-hook.md).
