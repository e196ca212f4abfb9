# A new table that was dropped after a lost reply was made again

- **Harm:** wrong answer
- **Found by:** the author of an earlier fix, by reading
- **Test:** `CatalogCommitTest.aNewTableThatIsDroppedAfterALostReplyIsNotMadeAgain`; `norIsItInACatalogThatKeepsNoKeys` is expected to fail
- **Open:** in a catalog that ignores `Idempotency-Key`, or has forgotten the key. No fix is possible there

## How it showed
A catalog created a job's table, and its reply was lost. Someone dropped the table and left its files. The job created it again.

## Cause
A table that has been dropped looks like one that was never made.

## Fix
Every try of a creation has one `Idempotency-Key`, which follows from the job's id, and one snapshot id. A catalog that keeps the key answers
as it did the first time, and the job succeeds. The key is sent even if the catalog announces no support, since Iceberg's own server honours it
and announces nothing. That server also repeats its own 500 for as long as it keeps the key, which delays the job.

Without keys, take two histories. In one the request is lost on its way. In the other it lands, and the table is dropped. The catalog then
answers every question alike, and the folder has the same files. The first must end in a creation, and the second must not. Three ways round that were
considered, and each breaks another promise:

- To end every such job as `OUTCOME_UNKNOWN` gives that code to a plain lost request.
- To create an empty table first, and add the rows after, shows readers a table with no rows, and leaves one if the job fails.
- Some catalogs write `00000-UUID.metadata.json` into the folder. They do so before they commit, so one that fails in between leaves the same file.
