# A variable got another value than in Spark

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

With ANSI off, `SET VAR` wrapped a value that did not fit. `SET VAR lo = hi, hi = lo + 5` saw the new `lo`. `DECLARE v = NULL` made an integer, `USING
cfg.lim` passed `lim`, and a function's result was cast in its caller's zone.

## Cause

Assignments used the session's cast, every value of a list became an alias, `USING` kept a name's last word, and a result was cast outside its
definition's settings.

## Fix

`SET VAR` casts as ANSI mode does, a bare name is no alias, `USING` keeps the path, and a function casts under its own settings.
