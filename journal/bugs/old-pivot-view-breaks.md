# Two `PIVOT` views of 0.4.0 broke in the upgrade

- **Harm:** a wrong answer, and an unjust failure
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** `ViewMeaningsTest.anOldPivotKeepsItsGroupsBesideAStructsField` and `anOldPivotKeepsItsGroupsBesideALambda`

## How it showed

Of 653 views, one that aggregates a struct's field failed, and said that its tables had changed. One with a lambda gave rows that are neither release's answer.

## Cause

[A fix](pivot-of-field-or-first.md) changed which columns a pivot groups by, and so which it gives. A stored view picks its recorded columns from those. One was gone, or a new key split the rows and was then left out.

## Fix

A definition of 0.4.0 keeps that release's groups, until it is created again. To tell it from a new one in DuckDB's dialect too, [those now record their mark](new-view-is-read-as-old.md).

Its pivot after a join still takes the joined rows, as a new one does. That changes wrong values, and no columns.
