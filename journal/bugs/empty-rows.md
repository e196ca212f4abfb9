# A spreadsheet's empty rows at the end counted as rows

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `EmptyRowsTest`

## How it showed

`count(*)` was 6 for a CSV file of four rows and two lines of `,,,`.

## Cause

Such a line is also how a row of nulls is written, by Daybreak too, and it was always read so.

## Fix

The option `empty_rows` says which is meant. Without it, `EmptyRows` follows a row of nulls through the query before it is optimised. If the row can reach
the answer, the table's scans fail at a file that ends in one. The scan checks, and not the sample, so size and compression do not matter.

**Cost:** a file whose last row really is all null needs `empty_rows=keep` for such queries. The analysis knows no counts, so `ORDER BY … LIMIT` needs the option even where
the row sorts last. Two jobs that differ in this do not share an exchange of that table. For a file with no real row, see `only-padding-counts`.
