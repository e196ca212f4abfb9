# A script's forecast was last time's clock

- **Harm:** false statement
- **Found by:** an independent tester (a model), trying the web UI of 0.4.0
- **Test:** `LastScriptTest`, `test_a_scripts_wait_is_shown_and_is_no_part_of_its_next_forecast`

## How it showed

With four times the input, a script stayed green for most of its time. One that had waited for slots last time was amber on an idle pool.

## Cause

What was left was last time's total, less the time so far.

## Fix

It is now the later statements' work, after the running one, scaled by how the earlier ones compare with last time.
A script that has not begun is still taken to have its usual input.
