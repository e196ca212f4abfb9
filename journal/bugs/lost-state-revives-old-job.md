# A state that was brought up to date from an old backup ran a job again

- **Harm:** lost data
- **Found by:** an independent tester (a model), operator's tools
- **Test:** `WitnessTest.aWitnessThatIsBroughtUpToDateLosesEveryJobThatWasRemovedSince`

## How it showed
A job was unfinished in a backup. It succeeded, and left the history. `state` was lost and restored beside intact folders, and the next generation published the job's output a second time.

## Cause
Since [the fix to the history](history-evicts-keys.md), changes tell of the last removal only. That is enough for a witness that has seen all before it, which a backup has not.

## Fix
A leader's first testimony is a checkpoint if the witness lacks a removal.

Cost: an ordinary change of leader also writes the whole job log before it serves, if it falls between a removal and its testimony.
