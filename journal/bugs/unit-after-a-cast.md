# A unit after ::INTERVAL became an alias

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.rewrittenTokensKeepTheirMeaning`

## How it showed

`'5'::INTERVAL DAY` was five seconds.

## Cause

Nothing looked at the word after the type.

## Fix

A unit there is refused.
