# A value that is too large fails a subquery in a row that no outer row asks for

- **Harm:** never ends
- **Found by:** an independent tester (a model), of SQL
- **Test:** `GuardsTest.aValueThatNoRowAsksForMayBeTooLarge`, and `aTextThatOnlyASmallWorkerCannotMakeIsAFaultToo`, expected to fail
- **Open:** on a worker with under 2.5 GiB of heap

## How it showed

`(SELECT max(len(range(z::BIGINT))) FROM o WHERE o.k = c.k)` fails as `LIMIT_EXCEEDED` on a huge `z` whose `k` no `c` has. 0.4.0 answers, since the cast's guard dropped that row.

## Cause

A subquery that gives [faults](../subquery-faults.md) is computed for all rows, and `FAULT` catches only the errors that a value causes.

## Fix

The limits on one value have an exception of their own, which `FAULT` and its `TRY` catch. A lack of memory has not: they could meet it in different rows, and a value would be null with no fault.

For the same reason it does not cover a size that a larger worker could make. The value and the search for its fault may run on workers with different heaps.
One limit for all workers would mend that, but would refuse values of 4 to 64 MiB that pass today.
