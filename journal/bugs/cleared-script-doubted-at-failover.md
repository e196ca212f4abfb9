# A script that had passed its look was doubted again

**Found by** an independent tester (a model), who reviewed the design.

**How it showed.** A script lived through a restart of all coordinators, and went on. A later failover ended it as `OUTCOME_UNKNOWN`, since by then it had made the schema that it was to drop.

**Cause.** Only the last leader's memory had the verdict of the look.

**Fix.** A turn is logged only after the look, so the cursor keeps the log's version at its last turn. One that is later than the cold start is the verdict. That needs no entry of its own.

**Test.** `ScriptRunTest.aScriptThatHasGoneOnSinceARestartIsNotDoubtedAtAFailover`.
