# A table that is dropped just after a commit gives `OUTCOME_UNKNOWN`, with no lost reply

- **Harm:** misleads
- **Found by:** the author of the fix
- **Test:** `TableCommitTest.aTableThatIsDroppedJustAfterAnAnsweredCommitLeavesNoDoubt`, which is expected to fail
- **Open:** for a table that has gone, every other ending can be false

## How it showed
The store confirms the next version of a table at a path, and the table is dropped, moved or made unreadable before the leader's look, a few milliseconds later.

## Cause
That a version's name was free does not prove that it became current: a clean-up or a drop may have freed it. Only a later look does.

## Fix
None for a table that has gone. The same replies come if the version was current, and if it took a freed number and nobody ever saw it. Success would be false in the second case, and
a plain failure in the first.

If the table is only unreadable, the job now looks again for 15 minutes, where it gave up after 6 s (`soDoesOneThatIsUnreadableForAWhile`). It cannot wait for ever, since every job must end.

If the table's rows were surely destroyed, success would be harmless: the commit could be said to have come just before the drop. But a drop looks the same as a move of the
folder, and a moved table lives on without the job's rows. No further call helps, since the table can go before any that follows the write.
