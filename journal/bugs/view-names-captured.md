# A name in a view changed its meaning

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of Spark, and one of the specifications
- **Test:** `SparkChangesTest.aViewKeepsItsMeaning`, `ViewMeaningsTest`

## How it showed
A later temporary view took the place of a table in an earlier one. A view over another catalog read this one's table.

## Cause
Names were looked up in the reader's session and catalog.

## Fix
In Spark's dialect a definition records which of its names were not temporary. A view with a default catalog is refused, since a pool has only one.

The same was first done for functions. That was a wrong guess: in Spark a later view does take over a name in a function.
