# Spark's dialect found names and read clauses by DuckDB's rules

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark's dialect in 0.4.0
- **Test:** `SparkChangesTest`, with `spark/rules.txt`

## How it showed

A subquery in `FROM` took a neighbour's column for a variable, and a subquery took an alias for one. `NATURAL JOIN` paired names of another case,
`GROUP BY all` ignored a column of that name, and `ORDER BY (a, b)` put null fields last. `UNPIVOT` spelt its labels otherwise, a `PIVOT` after a
comma took only the last table, `-1::string` was a number, and a struct in `VALUES` stayed one column. `struct(m['k'])` misnamed its field.

## Cause

The dialects share one binder, and these rules did not ask which was in use.

## Fix

Each asks. A join of the syntax tree now says whether its right side sees the left.
