# A column with no value became an integer in a new table

- **Harm:** lost data
- **Found by:** an independent tester (a model), of the clients and their answers
- **Test:** `EmptyNightTest.aColumnThatIsEmptyOnTheFirstNightIsText`

## How it showed

A table was created from a CSV file with an empty column. Later inserts stored 0.75 there as 0, and `007` as 7.

## Cause

Such a column is bound as the keyword `NULL`, and got another type only if the query or its target needed one. A new table needs none, so it got an integer.

## Fix

A column that nothing else has typed is text, as in Spark and DuckDB, wherever the query binds so and an output's type depends on it.
It has a cost, which a tester (a model) pointed out: a job that appends integers to a table that an empty night made is now refused, as one that appended text was.

[What is left](empty-number-becomes-integer.md) is a column that the query uses as a number.
