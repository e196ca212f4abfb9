# Over HTTP, the second of two equal dbt hooks fails

- **Harm:** unjust failure
- **Found by:** an independent tester (a model), from the manual
- **Test:** `test_gateway.py`, `test_two_equal_hooks_both_run_over_http`, expected to fail
- **Open:** no server can tell the two cases apart

## How it showed

The second hook ends as `OUTCOME_UNKNOWN`. Spark runs both.

## Cause

These two histories bring the gateway the same bytes, at the same times.

1. dbt sends an `INSERT`, polls, reads that it has finished, and sends an equal hook. The table must get two rows.
2. dbt sends the `INSERT` and polls. A proxy reads the whole reply, and passes on only its headers. dbt keeps their cookie, fails to read the body, and with `poll_interval: 0` retries at once. The table must get one row.

The second is the case `("body", True, 0, 0)` of `test_a_statement_sent_again_after_its_end_is_never_silently_wrong`. Spark gives two rows in both.

## Fix

None. Only something from the last reply's body could prove that it was read, and dbt's next request has nothing of it: no close, no fetch, and the same number for every call.
A numbered cookie, which now tells [late copies](dbt-late-request-inserts-twice.md), is in the headers. [Timing was tried](../sql-gateway.md#dbts-repeats), and doubled rows. So the gateway refuses, and says that the first has acted.
