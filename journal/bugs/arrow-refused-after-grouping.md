# `->>` was refused after `DISTINCT`, `any_value` or a lateral `LIMIT`

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), of the connectors
- **Test:** `FileMeaningsTest.nestedJsonIsReadAsDuckDbReadsIt`

## How it showed
0.4.0 answered, by reading the whole column as text.

## Cause
A nested column now stays nested, and its text did not follow it through any grouping.

## Fix
A key takes the least text of its group, and an aggregate that picks a value picks its text alike. Printing the value would have been shorter, but turns `1` into `1.0`.
Two cases of `TableTypesTest` that asked for the refusal now ask for the answer.
