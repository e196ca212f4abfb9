# A healthy submission waited behind the reads of another's slow prefix

- **Harm:** pool down
- **Found by:** an independent tester (a model), as a lead that the author of the fix confirmed
- **Test:** `CallWindowTest.aPinHasOnePlaceThoughAnothersSlowReadsFillTheWindow`

## How it showed
While two tables were pinned at 4 s a read, the submission of a job on a healthy table of two files took 29 s.

## Cause
A process has one `CallWindow` for reads. Slow reads narrow it, and those that wait behind them take every place that comes free. It isolated only
a caller whose calls time out, and these were answered.

## Fix
A caller that is no stage, such as a pin or a commit, always has one place. Its quick reads then widen the window. So a leader can send a store that is
overloaded one read for each pin, and 256 at most. Stages are left as they were: a place for each would multiply the least load of a thousand workers.
