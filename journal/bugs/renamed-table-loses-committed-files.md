# A renamed table lost the files of a commit that was sent twice

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the part "promise-check"
- **Test:** `CatalogEvidenceTest.anInsertThatIsSentTwiceFindsItsTableThoughThatMovesDuringTheSearch`, `itKeepsItsFilesIfThatIsOutOfSight`

## How it showed
The job got its second copy's refusal, and its search missed the table as a rename moved it. It failed, and its sweep deleted files that the table had.

## Cause
Not finding a table was taken to prove that it had no commit.

## Fix
The search is for the table's UUID, and is made twice. If it finds nothing and no drop has left a note, the job fails but keeps its files (`JOB-keep`).
It could end as unknown instead, but then so would every job whose table another engine drops just before the commit, with no fault at all.
