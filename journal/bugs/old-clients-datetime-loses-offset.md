# A parameter with no type lost its offset or its time of day

- **Harm:** lost data
- **Found by:** an independent tester (a model), trying [the earlier fix](python-datetime-loses-offset.md)
- **Test:** `TimeParametersTest`

## How it showed

`DELETE … WHERE ts < $at` removed other rows than in 0.4.0 if `at` had an offset and no type: from 0.4.0's Python client, the command line,
the HTTP API, Airflow's `{{ ts }}`, or a job that waited through the upgrade. `day >= $at` dropped the time of day likewise. No release had it.

## Cause

A parameter was bound as a string literal, and those had been made to [follow DuckDB](text-as-time-differs-from-duckdb.md).

## Fix

A parameter that has a time of day in it keeps 0.4.0's rules (`TimeParameters`). So does text that is computed from one, or that shares a column or a list with one.
The binder knows it by the identity of its `VARCHAR` type, which already travels through subqueries, lambdas and nested values. Variables are logged without it, so in a job with such a parameter all of them count.

| Option | Why not |
|---|---|
| Typing each parameter that looks like a time | `$at::DATE` would be the day in UTC, and comparisons with text would change |
| Rewriting the value to UTC | The same |
| Marking the literal alone | `WITH p AS (SELECT $at AS at)` and `nullif($at, '')` lose the mark |
| A pass over the bound plan | Casts of constants are folded by then |

6,450 generated queries were compared with 0.4.0. They showed that the first version lost the mark in a `UNION`, a `VALUES` and an `unnest`.
A tester (a model) then showed it lost in `lag`'s default and in structs, and in a variable that held an edited or a second time: variables had been known by the parameter's first clock.
An offset that is written in the query, as in `$day || 'T00:00:00+02:00'`, is still a literal's.
The cost is a difference from DuckDB, whose text parameters lose their offsets. Text that a script stores in a table is plain text afterwards.
