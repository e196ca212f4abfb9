# `k` and `t.k` were different keys of grouping sets

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `ExpectedRowsTest.keysAndNamesMeanWhatTheQueryWrote`

## How it showed

The tester saw `SELECT k a, k b … GROUP BY ROLLUP (k, a)` differ from DuckDB and from 0.2.0. That answer is right: it is the standard's for
`FROM (SELECT k, k AS a …)`, where the set `(k)` has `b` and no `a`. DuckDB gives nulls for both, and 0.2.0 repeats the detail row.

Its neighbours were wrong. In `SELECT k, k + 1 … GROUP BY ROLLUP (k, t.k)`, the set `(k)` had a null `k + 1`. With `k a, k` in the list,
the sets `(t.k), (a)` gave other rows than `(k), (a)`, and others again with the outputs exchanged.

## Cause

A key that was not a bare name was matched to the first output of its shape, and kept apart from it if a set had both.

## Fix

An expression is the output that has no name of its own, if there is one. Otherwise it repeats the one alias that is a key, and beside several it is a key of its own.

Random grouping sets over twin outputs were each written in four ways, with outputs shuffled and keys as names, positions or qualified names.
They were compared with each other and, where no name is ambiguous, with DuckDB's answer to the form with a subquery. Of 378, 140 differed before the fix. None of 761 does after it.
