# The UI raised false alarms

- **Harm:** false statement
- **Found by:** an independent tester (a model), trying the web UI of 0.4.0
- **Test:** `test_a_typo_at_a_prompt_leaves_a_fresh_night_green`, `ReportsTest.aCancelledJobTellsOfNoLoss`

## How it showed

An analyst's typo turned the night red for 12 hours, and a click on Night undid "start afresh". A cancelled job told of lost work, an odd id gave "No coordinator answers",
and a dead leader was said to lead.

## Cause

Every failure counted for the night, and all discarded work as lost. The page repeated what a follower last knew, and took a reply that was not JSON for none.

## Fix

SQL that returns rows and has no deadline tells its own client of a failure, and is left out of the verdict. That includes dbt's statements.
The messages were mended. The banner for a dead leader has no test.
