# Two levels of subqueries with a `NOT IN` under an `OR` were refused

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to SQL
- **Test:** `JoinKeysTest.aNotInUnderAnOrIsNotRefused`

## How it showed

A query of 300 characters with casts, which 0.2.0 answers, had "more than 1000000 parts". Random queries met that 7 times in about 6,000.

## Cause

An `IN` is a `CASE` of a search and of totals. The totals were guarded as its branches, so each use of them got a copy, with a guard that repeated the search.

## Fix

The totals read the rows that the search does, so both are computed for the rows that reach the `IN`. Only this query of the seven was tried again.
