# A condition with `text::TIMESTAMP::DATE` lost rows beside a join

- **Harm:** wrong answer
- **Found by:** the author of the fix, in the old plan of TPC-DS query 32 in Spark's dialect
- **Test:** `GuardsTest.aCastOfAGuardedTimeKeepsItsValue`

## How it showed

The plan had `d_date <= 1970-01-01`, which the query does not. `t JOIN u USING (id) WHERE text::TIMESTAMP::DATE > DATE '2000-03-01'` counted 0 rows of 39.
Spark's `CAST(text AS DATE) + INTERVAL 30 DAYS` is bound with such a cast. As a constant in the outer `WHERE`, it made a correlated subquery with a cast null. 0.4.0 has the same code.

## Cause

A condition that may fail goes to the scan in a lenient form, whose `TRY_CAST` has a flag as its second argument. The kernels from a timestamp to a date or a time
read their last argument, and so cast the flag.

## Fix

`Compiler` gives a cast's kernel the value alone. It costs nothing.
