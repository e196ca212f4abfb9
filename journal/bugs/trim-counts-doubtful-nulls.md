# trim and upper hid a stand-in for null

- **Harm:** wrong answer
- **Found by:** the author of the fix
- **Test:** `MisreadTextTest.aChoiceOnAnotherColumnCountsNoStandIn`

## How it showed

`count(trim(kg))` counted `N/A`, where `count(kg)` was refused.

## Cause

Any function of the text kept only the doubt about its order.

## Fix

Trimming spaces and changing case keep the whole doubt.
