# A test asked which of two limits a plan meets first

- **Harm:** a test that failed now and then
- **Found by:** `CostlyJobsTest.costlyPlanningHarmsNoOtherTeam`, in one of two runs side by side
- **Test:** `CostlyJobsTest.aPlanThatIsTooLargeIsRefusedWhateverTheBudget`

## How it showed
A plan of eight 3 MB constants was refused for the planning budget of 128 MiB, where the test asked for "plan is over 16 MiB".

## Cause
G1 puts arrays of half a region or more straight in the old generation, where `PlanningBudget` counts them until they are
collected. Planning this query leaves over 300 MB of them: the first collection took the heap from 366 MB to 22. On an idle
leader of 1 GB, 15 of 15 tries met the budget first. The test had passed because the jobs beside it caused collections,
and their garbage is excused. With the default heap, 5 of 5 met the plan's limit.

## Fix
The test was wrong: both refusals are stated limits. It accepts either in the crowd, and a new test sets the budget out of
reach and asks for the plan's limit alone.

The budget was left as it is. Measuring only after a collection would let a glutton fill the heap unseen between two,
and forcing a collection would pause the leader for one team's query.
