# An unnest after two tables kept them from being joined by a key

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the fixes to SQL and files
- **Test:** `JoinKeysTest.aPartOfATextIsAKey`

## How it showed

`FROM products p, orders o, unnest(string_split(o.skus, ',')) u(part) WHERE p.sku = part` tried all pairs of 200,000 rows a side. 0.2.0 took 0.7 s.

## Cause

The fix of `split-into-many-parts` made the unnest an operator of its own, above all the tables before it. Joins are not reordered across it.

## Fix

`NearestSide` puts it over the one table that has its text. A join that drops most of that table's rows now comes after the split, which costs time in proportion
to the parts; this was not measured. A text that may be rejected still waits for a join's `ON`.
