# Workers that could not reach each other undid each other's runs for minutes

- **Harm:** never ends
- **Found by:** an independent tester (a model), core and promises
- **Test:** `CutWorkersTest`

## How it showed
Five jobs that one worker does in 10 s took 173 s on four that were cut from each other, and in another run had not ended after 229 s. It was not shown that they never would.

## Cause
Each worker that came out of quarantine took tasks, failed to fetch, and had the one that was making progress quarantined and its runs dropped.
And a holder's runs were dropped only as each task missed them, after a timeout each time.

## Fix
Once partings have left one worker in use, it prevails in later ones: the other stands aside for 30 s at least, and if that is the holder, its runs of the whole stage are remade at once.
That ends when any worker fetches from another, or while the survivor has finished no task for a minute, so it shields no useless worker.

The same case took 27, 28 and 28 s, against 38 and 124 s without the fix, on a loaded machine.
Cost: in a pool of two, a cut that outlasts the first quarantine keeps one worker out for 30 s. If the survivor alone stays cut, others that need its runs stand aside until two of them exchange data.
Cuts that leave some pairs in touch are handled as before.
