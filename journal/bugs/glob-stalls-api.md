# A glob with many stars stopped the API

- **Harm:** pool down
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ListingTest.starsDoNotMultiplyTheWork`, `ListingTest.aGlobsWorkIsBounded`

## How it showed

With one such job for each core, no request was answered, after a restart too.

## Cause

The glob became a backtracking regular expression, on a virtual thread.

## Fix

`Glob` follows a set of places, gives up its core every million steps, and ends with `LIMIT_EXCEEDED` after two billion. A test compares it with Java's globs.
