# A few watches held up every request

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `QuestionsTest.teamsTakeTurnsAndTheLoopGoesOnWhenItsTimeIsUp`, `OneJobsTroubleTest.aStatusIsWorkedOutOnceForAllWhoAskBetweenTwoSteps`

## How it showed

16 watches of one job, named 10,000 times, delayed a submission by tens of seconds.

## Cause

Each id built a whole profile, and the loop answered all questions in one go.

## Fix

A status is worked out once a step. Questions are answered in slices of 10 ms, with teams in turn. Large replies count against the team's budget for requests.
