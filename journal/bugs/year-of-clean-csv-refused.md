# Most tables of a year's clean CSV files were refused

- **Harm:** a job waits or fails for no fault of its own
- **Found by:** an independent tester (a model), reviewing the design of 0.4.0
- **Test:** `ChanceTotalsTest`, `ReportTotalsTest`

## How it showed

With 365 files of signed amounts, some ordinary row of some file was the sum of those above it. Labelled subtotals with no grand total, and a `Total` above twelve more figures, were summed as data.

## Cause

Each file had its own allowance for chance, in thresholds of terms and digits.

## Fix

A table has one chance in a million, shared among its files, columns and tried rows. A row with no label is a total only if its agreement is less likely than its share.
That chance is an estimate for independent amounts. Labelled rows are refused as before, and also further from the end, as subtotals alone, and as `Overall`.

The cost is that a short total with no label, such as a `ROLLUP`'s `,165`, is now a record, as it is for Spark and DuckDB. The tests that demanded its refusal were replaced.
The first rule for subtotals refused a firm named Total whose two rows came to the three of the others. Subtotals now need two rows each, on average.

A second tester (a model) then had clean tables refused whose amounts were multiples of a unit, such as whole GiB in bytes: their many digits passed for evidence.
`Grain` now finds the unit that the rows at a file's ends may share. `GRAND_TOTAL`, `Total*` and `Totals 2026` had been caught only by their sums, and are now labels.
That made a label of the value `total_amount` too, and a third tester (a model) had a clean file of four rows refused. After `total_`, only a number or `all` now counts.
