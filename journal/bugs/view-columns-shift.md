# A view gave another column's values

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of reports, tables, Spark and the specifications
- **Test:** `SparkChangesTest.aViewKeepsItsMeaning`, `ViewMeaningsTest`

## How it showed
After `ADD COLUMN`, a name behind a star gave the new column's nulls. A view took its table's new types. One with two columns of one name, or a comma in a name, could not be read.

## Cause
Columns were kept by a `SELECT` of their names around the query, which was given up for lists, repeated names and commas.

## Fix
`ViewColumns` picks from the bound query by name and occurrence, and casts to the recorded types. It fails where a name has become ambiguous. In Spark's dialect a list of aliases must be whole.
