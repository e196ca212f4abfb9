# A job that would be late turned green as it started

- **Harm:** misleads
- **Found by:** an independent tester (a model), in a browser
- **Test:** `TrueFiguresTest.aJobWhoseLastRunDoesNotFitStaysLateAsItStarts`, `TrueFiguresTest.thePlannersGuessAloneIsNoAllClear`, `test_ui.py::test_a_chain_that_will_be_late_is_never_green`

## How it showed

A job of 29 s, with a deadline 18 s ahead, was green for its first 6 s.

## Cause

Once a job had a plan, `Forecasts` dropped its last run's time, and trusted the planner's costs before any task had ended.

## Fix

The scheduler says whether its forecast is a guess. If so, and a deadline hangs on the job, the only ground is its last run; the guess can still make it late.
A first run with a deadline is therefore amber until enough of it has been timed, also while it waits for slots. A job on which no deadline hangs still shows the guess.
The first version called a forecast timed as soon as a task ended, a moment before the next ranking had used that time. A run on real processes showed it.
