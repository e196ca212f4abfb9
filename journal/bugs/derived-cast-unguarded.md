# A derived table's cast fails on a row that no outer row asks for

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of the fixes of queries
- **Test:** `AcceptedClausesTest.aDerivedTablesCastSparesRowsThatNobodyAsksFor`, `GuardsTest.aCorrelationGuardsADerivedTablesCondition`, and `aCorrelationGuardsTwoDerivedTablesThatEachHaveACast`, expected to fail
- **Open:** for a join whose two sides each have such a cast

## How it showed

In a correlated subquery, a cast in the `WHERE` of a derived table failed on any bad row. The manual promises otherwise. DuckDB fails too.

## Cause

`QuietRows.withJoinsMarked` marked what lies below a correlation, and stopped at a derived table. That then counted as a subquery which reads no outer row, and failed by itself.

## Fix

Marking goes on through every filter, projection, union, aggregate, window and sort.

| Of 1,200 random queries with such tables, against nested loops | Wrong answers | Needless failures |
|---|--:|--:|
| Before | 0 | 18 |
| Without sorts, as first tried | 0 | 5 |
| After | 0 | 1 |

The last has a cast on both sides of a join. Two bad rows may be each other's only partners, so a side that may have lost rows cannot tell which rows of the other are asked for.
That needs a search which joins the bad rows of both, and was not built.

Without bad values, 32 shapes of derived table under eight kinds of subquery gave DuckDB's rows.

**Cost:** a correlated subquery whose derived table has a cast in a condition can scan its tables once more. Before sorts were followed, no plan of TPC-H or TPC-DS had gained a mark.
