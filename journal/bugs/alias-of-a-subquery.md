# A subquery that used another's alias was an internal error

- **Harm:** never ends
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `ExpectedRowsTest.keysAndNamesMeanWhatTheQueryWrote`

## How it showed

`SELECT (SELECT max(x) FROM t) m, (SELECT m)` failed.

## Cause

All queries shared one map of subqueries' results. The inner query joined the outer one's in, and then struck it off.

## Fix

`Subqueries.inside` gives each inner query a map of its own.
