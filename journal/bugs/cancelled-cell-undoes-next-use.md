# A cancelled call's USE undid a later one

- **Harm:** lost data
- **Found by:** an independent tester (a model), testing the fixes to clients and connectors
- **Test:** `test_gateway.py`, `test_the_later_of_two_calls_decides_though_it_ends_first`

## How it showed

`USE prod; <a long statement>` was cancelled, and `USE scratch` succeeded. The connection then went back to `prod`. No release had this.

## Cause

The fixes of `failed-cell-forgets-its-settings` and `slow-statement-undoes-use` merged sessions in the order in which calls ended, and by comparing values.

## Fix

A call records which parts of the session it has set, and for each part the call that was sent last decides. A call also waits for earlier ones that were cancelled, so it sees what they had set.

## What else was considered

Comparing three sessions cannot see a later `USE` of the schema that the session already had. Running one call at a time would make every cursor wait for the slowest.
