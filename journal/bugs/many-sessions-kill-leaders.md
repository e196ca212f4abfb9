# Many scripts with large sessions stopped each leader

- **Harm:** pool down
- **Found by:** an independent tester (a model), testing the operator's tools
- **Test:** `test_guards.py`, `test_scripts_with_large_sessions_take_turns_at_the_heap`

## How it showed

Some 300 queued scripts, each within the limit of a session, ran a leader of 4 GiB out of heap.

## Cause

They were bound at once, and their sessions counted against no budget.

## Fix

A session takes room in `HeapBudget` as it is unpacked and as it grows, so large ones take turns.
