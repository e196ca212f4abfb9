# A table's job ended as `OUTCOME_UNKNOWN` in ways that the promise rules out

- **Harm:** misleads
- **Found by:** the author of an earlier fix, by reading
- **Test:** `CatalogCommitTest.aLostCreationWaitsForACatalogThatCannotBeSearched`; `TableCommitTest.aDeclinedCommitWaitsForATableThatCanBeRead`, `aRaceThatIsLostToADamagedVersionIsAPlainFailure`, `aJobWhoseTableShowsThatItNeverCommittedFailsPlainlyAfterAFailover`; `TableGenerationsTest`

## How it showed
It did so after a lost creation, if the catalog failed to load another table or to list the namespace; after a 409 or 412, if the table was then unreadable;
and after a failover, on any error, though the table showed that the job had never committed. So did a job that had sent no commit, if its table was dropped
and a coordinator lost its disk.

## Cause
Every error that was not the environment's counted as a table that keeps no trace. And a call forgot that an earlier one had sent a commit, so a refused look failed a job that had committed.
Every new generation was taken for a possible restore.

## Fix
The first two wait, with the cause in the job's status, and a declined commit is remembered between calls. At a path, a rival's version of another size settles
the race unread. The third fails plainly, once no try can be under way. It costs availability: such a job stays `committing` until the catalog or the table is mended.

A restore stops every coordinator. So one that runs on from one generation into the next notes that in the state, under `continued/`, and its leaders then doubt no
more jobs than those of the last did. A generation that begins with all of them stopped cannot be told from a restore, and its jobs stay in doubt.
