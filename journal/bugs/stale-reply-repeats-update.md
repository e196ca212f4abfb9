# An update that was sent twice could act twice after a stale reply

- **Harm:** a wrong answer
- **Found by:** the author of the fix, in the sweep of deletions
- **Test:** `CatalogEvidenceTest.anUpdateThatIsSentTwiceActsOnceThoughAReplyIsOlderThanItsBase`

## How it showed
By reading, and then in that test. The second copy of a commit is refused, and a replica then gives a version older than the statement's base.

## Cause
That version lacked both the commit and the files to be replaced, which read as a lost race. The statement ran again.

## Fix
The client loads a table again while it gets a version whose successor it has seen. A new leader has seen none, so a commit in doubt also takes no proof from a version whose sequence number is below its base's.
