# A quoted `N/A` among padded ids is their maximum despite `null_text`

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to files
- **Test:** `MisreadTextTest.aQuotedNullTextAmongPaddedIdsIsNotTheGreatest`

## How it showed

`max(x)` over `"00001"`, `"00002"` and `"N/A"` is refused, with the advice to declare `null_text=N/A`. With that option it is `N/A`, also if that comes after the sample.

## Cause

In quotes a null text is null only in columns that are not VARCHAR, as the manual says, and padded ids are VARCHAR. The option still ends the doubt about the column.

## Fix

A declared null text is null in quotes and in JSON too. DuckDB 1.5.1 and pandas 3.0.6 also read it so in quotes. Quotes no longer keep a real `NA`.
