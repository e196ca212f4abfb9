# A restored job published an output again that had been taken away

- **Harm:** doubled rows
- **Found by:** an independent tester (a model), of the part "manual"
- **Test:** `RestoredJobTest.anOutputThatWasTakenIsNotPublishedAgainAfterARestore`, `norIsATableWhoseFolderWasDeleted`

## How it showed
A job was unfinished at a backup, and then succeeded. A loader took its object. After a restore the job published it again.

## Cause
Only the output could show the first publication.

## Fix
The job's [trail](../trails.md) shows that a commit was sent. Unless that upload is still open, the job ends as `OUTCOME_UNKNOWN`.
If the trail is put back too, no byte is left to tell, which is `restored-trail-publishes-twice`.
