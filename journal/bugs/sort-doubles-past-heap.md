# A sort that could have spilled failed its job for lack of heap

- **Harm:** a job fails for no fault of its own
- **Found by:** the promise check, in its directed case `long-keys`
- **Test:** `HeapTest.aSortSpillsIfThePoolHasRoomForItsArraysAndTheHeapHasNot`

## How it showed
Six jobs grouped by keys of 832 bytes on workers of 512 MB. One failed with `OUT_OF_MEMORY`, three times alone, in `Sorter.add`.

## Cause
Before it doubled its arrays, the sorter asked the pool for the size that it would keep, and the heap only whether it was full already.
The heap must hold the new array beside the old one.

## Fix
It asks the heap for the doubled arrays too, and spills if they would not fit. A first try asked with `Heap.hasRoom`, which
counts only arrays that are pending, and changed nothing.

`long-keys` then held three times in three. Tasks still fail there beside their neighbours, four to seven in a run, mostly in the
output's encoder, and succeed when they run again. Joins and aggregations were not changed: none failed in these runs.
