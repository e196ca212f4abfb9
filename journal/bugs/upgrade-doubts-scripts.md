# An upgrade from 0.4.0 ended scripts as `OUTCOME_UNKNOWN`

- **Harm:** an unjust failure
- **Found by:** an independent tester (a model), the operator's tools
- **Test:** none
- **Open:** no fix has landed

## How it showed

One had not begun, and waited for a job that made its table. Others were left half done at `DROP SCHEMA … CASCADE`.

## Cause

By reading: they have no trail, so `ScriptTraces.isUnbroken` takes the restart for a restore.
