# An upgrade failed three kinds of waiting job

**Found by** an independent tester (a model), on the operator's tools. Fixes since 0.4.0 caused them, so no release had them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A query failed as `INPUT_CHANGED` when its table of two files had grown | The planner had cut the pin in two, and only one half was kept | The halves are joined first | `ReplannedStraysTest` |
| A script with a setting that is now refused ended as `OUTCOME_UNKNOWN` | The look after a cold start stopped at the refusal | The look goes on, and the statement reports it | `ForgottenStatementsTest.aNameIsForeseenAsItWillBeBound` |
| An insert into two tables ended as `OUTCOME_UNKNOWN` after its first | The look took that commit for a forgotten one | It is told how many the log has | `ForgottenStatementsTest.aCommitThatTheLogHasIsNotTakenForAForgottenOne` |
