# Night was green for work that could not fit

- **Harm:** false statement
- **Found by:** an independent tester (a model), trying the web UI of 0.4.0
- **Test:** `test_a_drained_workers_slots_are_not_counted_on`

## How it showed

With two of three workers drained, a job of 30 s was expected in 10 s, and missed its deadline.

## Cause

The forecast counted the slots of all live workers.

## Fix

It counts those that may be given tasks.
