# A parameter of digits in parentheses was compared as text

- **Harm:** wrong answer
- **Found by:** comparing the plans of the old and the new parser on generated queries
- **Test:** `DigitParametersTest.otherDigitsAreNotTakenForTextInSilence`

## How it showed

The plan of `($m) IS DISTINCT FROM month` lacked the check for digits such as `09`.

## Cause

A parameter was known by the `$` at its position, and Calcite moves a position to the opening parenthesis.

## Fix

The syntax tree says whether a string is a parameter.
