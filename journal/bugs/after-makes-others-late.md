# A job stayed late for another team's cancelled job

- **Harm:** misleads
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `OneJobsTroubleTest.aDeadlineGoesWithTheJobThatLentIt`, `OneJobsTroubleTest.anotherTeamsDeadlineOrdersTheWorkAndMakesNoJobLate`

## How it showed

Any team could give any job a past deadline by naming it in `after`.

## Cause

A dependent's deadline overwrote the job's own.

## Fix

Lent deadlines are counted apart, and go with their lenders. One from another team orders the work, and is not shown.
