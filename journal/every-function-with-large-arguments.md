# Every function with large arguments

## The problem

`LargeArgumentsTest` called only scalar kernels. An aggregate, a window function, a generator or a lambda could have escaped the bounds unseen.

## What we chose

These are planned as several operators, so `LargeQueries` writes whole queries for each name in the registries, and `SmallWorker` runs them in the heap of the smallest worker.
Each has a hundred rows of megabytes, or twenty million short ones. A task is cancelled after 0.3 s of CPU. A name that no shape fits fails the test.

| Option | Result |
|---|---|
| Every combination of arguments, a second each, in 200 MiB | Stopped after 2,500 queries and a quarter of an hour, with nothing found |
| The first arguments that fit each shape, 1.5 s each, in 87 MiB | Stopped after 1,300, with nothing found |
| **The same, 0.3 s each** | About 1,700 queries, in 275 s on a loaded machine |

So growth that takes longer than that to show is left to `SmallHeapTest`.

## What it found

Nothing that a pool repeats. A weighted `percentile` of 900 fractions ran the test's heap out, which also holds the planner's work.
A real worker of 256 MiB answered for 300 fractions, and failed only the job for 900 and 990. The test has 300.
