# Two tables below a slow prefix took all the threads that read footers

- **Harm:** pool down
- **Found by:** an independent tester (a model), trying the fixes to memory
- **Test:** `ReadTurnsTest.aFreedThreadGoesToTheCallerWithFewest`

## How it showed
While one job pinned two tables of 2,000 files at 0.9 s a read, another team's submission on one file took 49 s.

## Cause
An older pin's reads go before a later pin's, and two pins fill the 64 threads. Only reads of over 2 s were discounted.

## Fix
While a caller that has been busy for 5 s has reads queued, `ReadThreads` gives a free thread to the caller with the fewest.
In a burst that long, the first pins end later than they did. On a worker, stages share the threads in the same way. Speed was not measured.
