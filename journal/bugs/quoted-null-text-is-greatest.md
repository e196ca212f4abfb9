# A quoted `N/A` among padded ids is their maximum despite `null_text`

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the fixes to files
- **Test:** `MisreadTextTest.aQuotedNullTextAmongPaddedIdsIsNotTheGreatest`
- **Open**

## How it showed

`max(x)` over `"00001"`, `"00002"` and `"N/A"` is refused, with the advice to declare `null_text=N/A`. With that option it is `N/A`, also if that comes after the sample.

## Cause

In quotes a null text is null only in columns that are not VARCHAR, as the manual says, and padded ids are VARCHAR. The option still ends the doubt about the column.

## Fix

None was built. Reading it as null would change a documented rule, by which quotes keep a real `NA`. Keeping the doubt would refuse the files that rely on that rule.
