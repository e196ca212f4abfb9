# A night's job that appends replaced its output

- **Harm:** lost data
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `NightRunTest.aNightOfObjectsDoesNotBeginIfAJobSaysHowToWriteATable`

## How it showed

A job had `"write": {"mode": "append"}`, and the night ran with `--format csv --overwrite`. Each night replaced the one before, and exited with 0.

## Cause

`NightRun` dropped `write` unless the night wrote tables, and then took the job for one with no mode.

## Fix

`write` is always sent, and every job is checked by `TableWrite.of` before the first is submitted. Two more options were dropped in the same
way: `--format csv` beside an output that names tables is now refused, and `catalog:lake@x` is no longer taken for the folder `x`.

A night file with `write` can no longer be run as objects.
