# A view rounded a column that had been widened to `DOUBLE`

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the fixes to scripts
- **Test:** `AcceptedClausesTest.aViewRoundsNoValueOfAWidenedColumn`

## How it showed
1234567.89 and 1234567.91 were one value in the view. 0.4.0 was right.

## Cause
Views were made to keep their types. A refusal, as in Spark with an Iceberg catalog, broke views after an ordinary `ALTER`. So the value was cast, as in Spark's own catalog.

## Fix
Such a column or field of a view becomes `DOUBLE`, as in 0.4.0. So `typeof` differs from that of Spark's own catalog, and a case of `views.txt` no longer asks for it. No type gives both that name and the values.
