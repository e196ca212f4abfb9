# An imported column was null if the file spelled it in another case

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), in a review of 0.3.0
- **Test:** `OddTablesTest.aNameInAnotherCaseIsFound`

## How it showed
A table that came from Hive had `ordertotal`, and its files `orderTotal`. The sum was null.

## Cause
Names were looked up in the mapping exactly.

## Fix
A name that the table has never had is looked up without regard to case, unless the file also has that spelling.
