# A dead coordinator's trial left uploads open

- **Harm:** false statement
- **Found by:** a check under faults, and reproduced by an independent tester (a model)
- **Test:** `TrialSweeperTest`

## How it showed

Two uploads stayed open after a coordinator was killed during its start.

## Cause

Only that coordinator's next trial tidied its key.

## Fix

The leader aborts any upload that two of its sweeps have seen at another member's trial in `state`.
