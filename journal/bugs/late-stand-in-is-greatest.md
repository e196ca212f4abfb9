# A late `N/A` among padded ids is their maximum

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), trying the later fixes to SQL and files
- **Test:** `MisreadTextTest.aLateStandInAmongPaddedIdsIsNotTheGreatest`
- **Open:** not tried

## How it showed

`max(code)` over `0000001` and the like gave `N/A`, which came after the sample. In JSON Lines a late `"100000"` was ordered before `"99999"`; that form has no test. 0.2.0 does the same.

## Cause

Not looked for.

## Fix

None yet.
