# A parameter of digits was compared as text within a list

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of files and nested values in 0.4.0
- **Test:** `DigitParametersTest`

## How it showed

With `a=9`, `list_contains([$a, $b], month)` missed `09`, and `list_max([$a, 10])` was 9.

## Cause

The origins of text were not followed into nested values.

## Fix

They are, and into lambdas. A first version lifted a check out of its lambda, to lead a scan's filter, and broke on the unbound variable. Such a check
now stays where it is.
