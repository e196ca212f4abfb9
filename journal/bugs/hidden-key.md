# A function read a key that the query did not name

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.keysAndNamesMeanWhatTheQueryWrote`

## How it showed

Under `ROLLUP (s, lower(s))`, `HAVING s ILIKE 'a%'` lost the rows in which only `s` was a key.

## Cause

Keys were matched after functions had been written as kernels, and `ILIKE` becomes `lower`.

## Fix

Keys are matched as they are written (see `twin-keys.md`). A match by value remains only for columns that are no key themselves, so that `lcase(s)` still finds the key `lower(s)`.
