# A window broke its ties on fewer columns once the job was planned again

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ReplanningTest.theSecondPassOfAWindowBreaksTiesOnEveryColumn`

## How it showed

Row numbers differed from those of `reference`, depending on when an unrelated scan ended.

## Cause

A stage that ends far off its estimate has the remaining joins ordered again, and the columns pruned again. Between the two
passes of a hot window, that dropped a column which only the first pass used. The second pass should have broken ties on it.

## Fix

The stager prunes with `ColumnPruning.keepingTies`, which keeps every input column of a window, a top per group and a sort. The
optimizer's pruning is as it was, so no stored plan changes. A second pass may move a column that it only breaks ties on.

A first test joined the window to a misjudged table, and passed with the bug there. The test now makes every stage a surprise.
