# Clean CSV files are refused by the checks for totals, titles and decimal commas

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to SQL and files
- **Test:** `MisreadTextTest.aCleanFileThatLooksDoubtfulByChanceIsRead`
- **Open:** not tried

## How it showed

Betting lines whose market is `Total`, a header above a blank line and a row such as `name,demo`, and `1.250` beside pairs such as `(10,20)` are refused, and 0.2.0 answers.
So are a sum beside one late `"1,2"` in a column of notes, and `d <> '9999'` on dotted dates; those two have no test.

## Cause

The checks were widened to end silent wrong answers. The tester names `TotalRow.closesSubtotals` for the first.

## Fix

None yet. The checks stay, since a refusal does less harm than the wrong answers that they end.
