# A gateway's JSON error was taken for the pool's refusal, so a job was run twice

- **Harm:** misleads
- **Found by:** an independent reader (a model), of every success and deletion
- **Test:** `ClientTest.aGatewaysErrorIsALostReply`; `test_a_gateways_error_is_a_lost_reply` and `test_a_token_that_ends_after_an_unanswered_try_leaves_the_outcome_open` in `test_connection.py`

## How it showed
A gateway passed a submission on, and answered 504 with a JSON body of its own. The command failed, with no word that the job
might run. Run again, it appended a second time.

## Cause
The Java client took any JSON object for the API's error, and the Python client any that had the two keys.

## Fix
A refusal needs a status that the API uses, a message, and a code in the API's form. With 500, it must be one of Daybreak's own
two. Anything else is a lost reply, and the request is repeated under its key. The Python client also says now, as the Java one
did, that a request may have taken effect if its token is refused after a try with no answer.

A gateway's own lasting refusal is now reported only after the client's patience. One that copies both a status and a code of the API's cannot be told from it.
