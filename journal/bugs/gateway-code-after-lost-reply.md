# A gateway's code, or a 401 after a leader fell, was reported as the refusal of a job that ran

- **Harm:** misleads
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `ClientTest.aCodeThatIsNotThePoolsRefusesNoRequestThatMayHaveActed`, `ClientTest.aTokenThatEndsAfterALeaderFellLeavesTheOutcomeOpen`, their twins in `test_connection.py`, and `ApiTest.aReplyTellsWhetherItsRequestMayHaveActed`

## How it showed
A gateway passed a submission on and answered 502, and answered the repeat with 404 and the code `NOT_FOUND`. `submit` exited
with 2, and the job ran.

## Cause
[Any code in capitals](gateway-json-is-refusal.md) was the pool's, since a later version may have more. And no 503 counted as a try
that may have acted, although a leader that falls in the middle of a request answers so.

## Fix
After a try that may have acted, a code that the client does not know is no answer, and the request is repeated. A 503 may have acted
if its code is unknown, or if it has the new header `Daybreak-Begun`, which a coordinator sets once the token has passed. Counting
every 503 would have put each wrong token in doubt that first met a follower.
