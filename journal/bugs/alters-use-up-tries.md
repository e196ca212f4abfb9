# A row of `ALTER`s uses up a statement's tries

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), of [a fix](replace-undoes-racing-alter.md)
- **Test:** `ScriptsInCatalogTest.soDoesAnInsertThatLosesToTenAlters`, which is expected to fail
- **Open:** for changes of columns other than comments

A statement runs again after a change of its table's columns. A loss to the pool's own job uses up no try, but `RerunQueues` knows only jobs that write rows.
So a script of many `ALTER`s can fail a statement as `WRITE_CONFLICT`, with no effect. 0.4.0 did not run it again, and [could lose the change](replace-undoes-racing-alter.md).

Comments, by which it was found, no longer count as a change. For the rest no fix was tried. The lead is to let `RerunQueues` know the scripts' changes of the catalog.
