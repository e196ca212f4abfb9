# A job that waited during the upgrade failed on a row that its join drops

- **Harm:** never ends
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `StoredPlansTest.aSavedQueryFailsOnNoRowThatItsJoinDrops`

## How it showed
`t JOIN k USING (id) WHERE try(term::INTERVAL) > …`, with `3 months` in a row that the join drops. Either version answers it.
Accepted by 0.2.0 and run by 0.3.0, it fails as `NOT_SUPPORTED`.

## Cause
0.2.0 moved the condition into the scan, as the saved query shows, since that cast could not fail there. In 0.3.0 it refuses months.

## Fix
A waiting job is now [planned again from its SQL](upgrade-mixes-two-meanings.md). At first the test only decoded the saved query, which a reviewer found weaker. It now makes the old check on the new plan.

## What had failed before
Letting the old condition pass or drop such a row would answer wrongly where the join keeps it. Planning the SQL again needs
the output table's columns as they were, which the log lacks. The job fails with its reason and publishes nothing.

A rewrite of the saved plan was built: it let bad rows pass the scan, carried their column up, and tested it above the joins. Forced on 4,000 random queries, it changed no answer.
But 0.2.0 also sums a table before its join, as in any plain join with a `GROUP BY`, and the bad row is then part of a total. The test cannot move above that, and the plan
does not say whether the query or the optimizer wrote the grouping. So it was not kept: it would change the plans of waiting jobs, and leave common ones failing.
