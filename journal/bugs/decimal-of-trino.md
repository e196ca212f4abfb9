# DECIMAL '0.0825' was rounded

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.textIsReadByItsOwnDialect`

## How it showed

It was 0.083.

## Cause

The literal became a cast to `DECIMAL`, which is (18, 3).

## Fix

The type widens to the text's own digits, and is never narrower than before.
