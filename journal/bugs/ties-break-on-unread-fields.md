# A job's total depended on whether other jobs read its table

- **Harm:** wrong answer
- **Found by:** an independent tester (a model), of the core in 0.4.0
- **Test:** `FieldPruningTest`

## How it showed

A query with ties in `row_number`, over one field of a struct, gave another total when it read a shared exchange.

## Cause

Its own scan left the unused fields null, and the shared scan gave them. Ties break on whole columns.

## Fix

A window, a sort and a top need their input whole, so no answer depends on what a scan leaves out. They read more of a struct than before.
Nulling the fields again above the shared read would have kept the answer dependent on the pruning.
