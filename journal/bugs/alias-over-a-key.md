# An alias hid its column inside a repeated key

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.keysAndNamesMeanWhatTheQueryWrote`

## How it showed

`SELECT x // 10 AS x … GROUP BY x // 10 ORDER BY x // 10` divided twice. So did `HAVING`, `QUALIFY` and `DISTINCT ON`.

## Cause

After grouping, an alias won over any column that was not itself a key.

## Fix

A call that has a key's shape is that key, before any name in it is looked up.
