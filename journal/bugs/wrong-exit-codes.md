# Commands exited with 0 when their result was lost, and `wait` with 2 on a terminal

- **Harm:** misleads
- **Found by:** an independent tester (a model), in the first review of 0.2.0
- **Test:** `OperatingTest.aCommandFailsIfItDidNotDoWhatItSays`

## How it showed
`submit` and `jobs --json` succeeded with a full standard output. On a terminal, `wait` for another team's job was refused.

## Cause
`System.out` hides its errors. The live picture asked for stages, which only the job's team may see.

## Fix
Every command checks the stream at its end, and `submit` then gives the job's id on standard error. A reader that closes a pipe
early now also gives 1. `wait` leaves out the stages if they are refused (`OperatingTest.anotherTeamsJobCanBeWaitedForOnATerminal`).
