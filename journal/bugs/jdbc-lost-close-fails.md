# A repeated close failed JDBC's next statement

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), testing the fixes to clients and connectors
- **Test:** `test_gateway.py`, `test_a_copy_of_a_close_succeeds`

## How it showed

After a lost reply the driver sent `CloseOperation` again, got `JOB_NOT_FOUND`, and failed the next `executeUpdate`.

## Cause

Only statements and fetches were taken to change anything. A close removes its own handle.

## Fix

The gateway remembers the last 20,000 operations and sessions that clients have closed.

## What else was considered

To accept any unknown handle would confirm a close that a load balancer had sent to the wrong coordinator.
