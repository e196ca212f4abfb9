# A new generation held every testimony since the last checkpoint at once

- **Harm:** pool down
- **Found by:** an independent reviewer (a model), bounds
- **Test:** `WitnessTest.aNewGenerationReadsFewTestimoniesAheadOfTheOneThatItTakesIn`

## How it showed

By reading; it was not shown on real processes. There are up to 500 testimonies, or one for every 8 jobs, and each repeats every job and every team's named tables that it changes.

## Cause

`Witness.base` started all the reads, and kept their results until the last was taken in.

## Fix

It reads 16 ahead. A slow read now holds up those more than 16 behind it.
