# A `TIMESTAMP(0)` column keeps fractions of a second

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of users' answers
- **Test:** `CoarseTimestampsTest`

Two times within a second are distinct in such a column, and are one in DuckDB. Iceberg has no coarser type than microseconds, and the table forgets what was declared. 0.4.0 has this too.

`b61636ca` kept the declared type as a property, and rounded what statements wrote. The next tester (a model) found that text which is compared with the column was not rounded.
So `DELETE … WHERE run_at = $ts` missed its rows, and `run_at < $ts` took those just written. That is worse, and it was undone. A fix needs the precision in the column's type within queries.

## A second attempt

That rounding was put back, and the column's type was given a mark that only the binder sees, as `TimeParameters` does for text. A cast of text to a marked type rounded it.
That mended `=`, `>`, `IN`, `BETWEEN` and `USING`, also through groups, unions, lists and views. But of 38 conditions that DuckDB answers, 6 had other rows:

| Conditions | Why |
|---|---|
| `t::TIMESTAMP = text`, and `coalesce` with either finer type | The types are equal, so no cast drops the mark, and text is rounded that must not be |
| `median(t) = text` | The result's type is made anew, without the mark |
| Two on a table made by `CREATE TABLE … AS` | The copy has rounded values and no mark, so a `DELETE` by the text that was written misses its rows again |

It was not kept. Each place that drops or keeps a mark wrongly changes rows in silence, and today a value at least equals the text that it was written as.
A fix needs `TIMESTAMP_S` and `TIMESTAMP_MS` as types of their own, in plans, tables and outputs. Spark's dialect has no such type, so its comparisons with text would need a rule too.

## Fix

Such a type is refused wherever a type is named (`Coercion.named`): in tables, declared files, variables, functions and nested casts. Only a cast of one value takes it, and gives a plain `TIMESTAMP`.
