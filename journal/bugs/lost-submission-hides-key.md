# A submission with no answer could not be tried again safely

- **Harm:** misleads
- **Found by:** an independent reader (a model), of every success and deletion
- **Test:** `ClientTest.aSubmissionWithNoAnswerTellsTheKeyThatMakesAnotherTrySafe`, `test_a_submission_with_no_answer_tells_its_key`

## How it showed

By reading. The client said that the request may have taken effect, but a second try made a second job, and an append was made twice.

## Cause

The client makes a random key for a submission that has none, and never showed it.

## Fix

Both clients name the key in that error. A night's report has it in the job's reason. That job is still listed as `failed` with no id, since the night knows no more.
