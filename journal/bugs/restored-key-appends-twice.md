# A repeated key appended twice, after a restore and an expiry

**Found by** an independent tester (a model), who reproduced what the journal had recorded.

**How it showed.** A job that a restore had forgotten was sent again under its key. Its first snapshot had expired, so its rows were added again.

**Cause.** Only the snapshot had the request's digest. The journal had argued that nothing could be left to tell.

**Fix.** The table's property `daybreak.requests` keeps the last 100 keyed requests, with their times. Snapshots are still asked too.

**Not chosen.** Keeping such snapshots would bind only Daybreak's own expiry. Putting the digest into the receipts would change a format that other pools read.

**Cost.** Up to 3.5 KB in each version of a table's metadata. A request is still forgotten once its snapshot has expired and 100 keyed ones have followed.

**Test.** `ForgottenCommitsTest.aKeyOutlivesItsSnapshot`.
