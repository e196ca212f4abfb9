# A job published twice in a catalog that pages its lists

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in a review of 0.3.0
- **Test:** `CatalogCommitTest.aRenamedTableIsFoundOnTheSecondPageOfEachList`

## How it showed
The reply to a creation was lost, and the table was renamed onto the second page of a list. The job created it again.

## Cause
The specification lets a server page only if asked, and some do so anyway. `next-page-token` was ignored.

## Fix
Every page is read. A list that repeats a token counts as unanswered. Even a search that misses the table [cannot make it twice](../creating-in-a-catalog.md) now.
