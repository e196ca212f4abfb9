# A restored script inserted twice

**Found by** an independent tester (a model), who reviewed the design.

**How it showed.** After a restore, a script with `USE spark_catalog`, or with an `INT` variable given as `09` in a table's name, ran its `INSERT` again and succeeded.
So did a script without a key when an older backup was restored, and then a newer one.

**Cause.** Safety rested on a look before the statement, which works names out by rules of its own, and so watched a table that did not exist.
The statement's job looks only for its own id, and each cold start gives it another.

**Fix.** The commit itself now refuses a table whose receipts have this statement's effect under any id, or a later one of its script. That needs no foresight, and the table's condition makes it atomic.
A drop leaves no receipt to ask, so the look stays. It now takes `USE` from the binder, and keeps a variable's type.

An independent tester (a model) then made it drop a newer table, through a variable whose type only running could tell and that was set to `'09'`. Such a name is now refused as unknown.

**Left.** After two restores, the current statement was guarded only by a table's last 100 receipts, [until jobs had trails](second-restore-repeats-statement.md).
0.4.0 still repeats a statement if its backup is restored after this version has run that, so the upgrade's steps warn of it.

**Tests.** `ForgottenCommitsTest`, and `ForgottenStatementsTest.aNameIsForeseenAsItWillBeBound`.
