# A small worker passed `--memory`

- **Harm:** never ends
- **Found by:** the promise check
- **Test:** `WorkerMemoryTest.theSharesLeaveTheJvmWhatItTakes`, `GreedyQueriesTest.theWorkerIsWithinItsMemory`; `scripts/check-known-issues worker-passes-its-memory`

## How it showed

Workers of 256 MiB held 283 MiB of anonymous memory, in a run with no faults.

## Cause

The JVM was allowed 140 MiB and took 175. By `smaps`: 68 for the cache of classes, 57 in glibc's arenas, 20 of code and
16 of stacks. The cache is a mapped file, but the JVM wrote to every page of it twice over: to move it to a random address, and because
`AlwaysPreTouch` touches it too. Native memory tracking explained under half of the arenas; the rest had been freed.

## Fix

The cache stays at its own address, and a worker of under 1000 MiB does not touch its memory first. It then copies 31 MiB
of the cache. The JVM's share grows to 200 MiB for those that do. glibc has two arenas and fixed thresholds, and is trimmed every second.
Under faults, workers of 256 MiB then peaked at 211.

Turning off the move alone changed nothing. The resident size with mapped files, `VmHWM`, is still about 60 MiB more: those pages are clean and
shared, and to count them would halve the least worker's heap.

It costs workers of 1 GiB and more 60 MiB, small ones page faults in their first tasks, and the random address of the workers' class data.
Its cost in time was not measured.
