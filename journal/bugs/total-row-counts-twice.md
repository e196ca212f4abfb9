# A total below one row, rounded rows or subtotals was summed with them

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), clients and connectors
- **Test:** `MisreadTextTest.aLastRowOfTotalsIsFoundHoweverAmountsAreWritten`, `aFirmThatIsNamedTotalStaysBelowASingleRow`

## How it showed

`Oslo,5` and `Total,5` summed to 10. So did a total that was a cent off its rounded rows, and a grand total below subtotals gave three times the sum.

## Cause

A total needed two amounts above it, and had to equal their sum to a millionth.

## Fix

One amount is enough if every column of amounts repeats it. Fractions may be off by their rounding, up to a hundredth of the total. Below rows that are labelled as
subtotals, a half or a third of the sum counts too.

Refusing every last row that is labelled `Total` was rejected: it is also the name of a firm, and a category in statistics.
