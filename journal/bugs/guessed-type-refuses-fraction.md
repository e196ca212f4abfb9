# A table from an empty column refuses a later fraction

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of the fix for empty columns
- **Test:** `EmptyNightTest.anEmptyColumnThatIsUsedAsANumberTakesFractionsLater`, expected to fail
- **Open**

A column that has no value, and is used as a number, is an `INTEGER` in a new table. A later 0.75 [is not rounded](copy-forgets-guessed-type.md), but it is not stored either.
Spark makes such a column text, and DuckDB refuses the first night's query.

No type serves every later night. These were weighed, and not built:

| Way | Why not |
|---|---|
| Text | The next night's job gives numbers, which a column of text refuses, and `sum` of it is refused |
| `DOUBLE` | Ids come back as `3.0`, and a query of the table with `day + n` or `n & 1` fails on just the empty nights |
| Widen the column when a fraction comes | Iceberg cannot change an integer to a double, so the table would have to be written again |

A table that 0.4.0 made so has the same bytes as one whose `INTEGER` was declared. It therefore rounds as that does, and must be made again.
