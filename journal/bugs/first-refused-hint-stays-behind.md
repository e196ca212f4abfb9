# A job succeeded though it could not move the table's hint

- **Harm:** wrong answer
- **Found by:** the author of an earlier fix, by reading
- **Test:** `TableCommitTest.aJobDoesNotSucceedWithAHintThatHidesItsRows`, `aHintThatIsRefusedOnlyAfterTheCommitIsWaitedFor`

## How it showed
The pool could create files in `metadata/`, but not replace `version-hint.text`. The first job succeeded, and readers of the hint missed its rows.

## Cause
The hint was first written after the commit, when the job could no longer fail, and a refusal was ignored.

## Fix
The hint is written again, with the number that it has, before the commit. A refusal fails the job with nothing published. One that comes only after
the commit makes the job wait. A table with no hint misleads nobody, so its creation still succeeds. It costs one small write for each commit at a path.
