# Clean CSV files are refused by the checks for totals, titles and decimal commas

- **Harm:** never ends
- **Found by:** an independent tester (a model), trying the later fixes to SQL and files
- **Test:** `MisreadTextTest.aCleanFileThatLooksDoubtfulByChanceIsRead`, `rowsNamedTotalMayAddUpByChance`, `oneLateCommaAmongRemarksCastsNoDoubtOnAPoint`, `ninesAreNoDateOfAnotherSpelling`
- **Open:** for titles, pairs, and last rows that do add up

## How it showed

Betting lines whose market is `Total`, a header above a blank line and a row such as `name,demo`, and `1.250` beside pairs such as `(10,20)` were refused, and 0.2.0 answers.
So were a sum beside one late `"1,2"` in a column of notes, and `d <> '9999'` on dotted dates.

## Cause

The checks were widened to end silent wrong answers.

## Fix

Three are read again:

- The betting lines, since a total of subtotals now needs [two sums](total-of-all-is-summed.md).
- One late `"1,2"` in a column whose sample had over a thousand words, and more than two different ones. A second such value is still refused.
- `d <> '9999'`, since nines alone are no date in any spelling.

The others have the very form of a file that would be misread, so narrowing them would bring back a wrong answer:

| Clean | Misread |
|---|---|
| `Setting,Wert`, a blank line, `name,demo`, `port,80` | `Report,Sales`, a blank line, `name,amt`, `ann,80` |
| The pairs `(10,20)` and `(30,45)` | The debits `(10,20)` and `(30,45)` |
| The flags `Read,4`, `Write,2`, `All,6` | [A margin](pandas-margin-is-summed.md) |

Since margins are known, so is a tiny file such as `EU,2026` above `All,2026`: 4 of a tester's 396 random ones that end in `All`.

In the second row of that table the bytes are the same, so no reader can be right for both. The first differs only in its words, and telling those apart would be one more guess.

Ignoring the blank line was tried. The clean file was still refused, since `name,demo` stands above numbers as a header does. Its bytes are also those of a report with the title `Setting,Wert` and the columns `name` and `demo`, which has two records and not three.
