# A submission was refused, and its first try ran

- **Harm:** pool down
- **Found by:** an independent tester (a model), commits
- **Test:** `RequestsTest.aSubmissionIsJudgedByTheRightsThatAreLeftWhenItIsLogged`, `ClientTest.aTokenThatEndsAfterAnUnansweredTryLeavesTheOutcomeOpen`

## How it showed

A grant was revoked during a slow pin. The repeat was refused, and the first try published the input.

## Cause

The first try kept the grants of its start, and the repeat did not join it, since those were part of a try's identity.

## Fix

Copies of a request join whatever the grants, and a job is logged only if its token and grants still stand. A token that ends after an unanswered try cannot learn what became of it, and the client now says so.
