# `denied` missed a name with brackets that came after a wildcard

- **Harm:** pool down
- **Found by:** an independent tester (a model)
- **Test:** `DeniedTest.eachBracketMayStandForItself`

## How it showed
With `s3://lake/sec-?/x [2026]` denied, `s3://lake/sec-1/x [2026]` was open to jobs.

## Cause
Only an entry's first folders could stand for themselves, and all the rest was one glob. If that was malformed, as with `[2026-01]`, it closed nothing.

## Fix
Each pair of brackets or braces, and each backslash, is read both ways, wherever it is. One that is malformed stands for itself.
At first such a pair stood for all of its text, wildcards too. Another tester (a model) showed that `x [202?]` then left `x [2026]` open, and that `x {/sec-?/y}` no longer closed
`x {/sec-1/y}`. What lies within is now read as a glob.
