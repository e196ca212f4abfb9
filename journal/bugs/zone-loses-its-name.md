# The pattern `z` printed `Z` for `UTC`

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

`date_format(t, 'z')` and `current_timezone()` gave an offset for `UTC`, `GMT` and `Etc/…`.

## Cause

The session's zone was normalised when it was set.

## Fix

It keeps its name, and is normalised only for arithmetic.
A first version also named `+00:00` UTC, as a tester (a model) found. Only the default is so named.
