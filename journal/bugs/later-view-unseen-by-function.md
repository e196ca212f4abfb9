# In a job with an output, a function did not see a later view

- **Harm:** wrong answer
- **Found by:** the author of the fix, from a lead of an independent tester (a model), of plain use
- **Test:** `QueriesAfterSetupTest.aViewMayNotTakeTheNameOfATableThatAnEarlierFunctionReads`. It fails without the fix

## How it showed

A temporary function read a table, and a later temporary view took the table's name. Spark 4.1 and a script then read the view. A job with an output read the table.

## Cause

Such a job binds a function among the definitions before it. It refused to replace a view that a function uses, but not to hide a table.

## Fix

That is refused in the same words. It costs such a job, even if it never calls the function: give the view another name, or define it first.
