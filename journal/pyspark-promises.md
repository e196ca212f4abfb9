# PySpark's promises, under faults

`scripts/check-pyspark` records what ten real PySpark programs send and get back while nodes, links and the store fail. A pure function then judges the record.
It was written from the brief and the manual, by someone who had not written the server.

| Promised | How it is tried | Rule |
|---|---|---|
| A write that returns has its whole effect once. One that raises or is interrupted has none | Two sessions race on each of two tables and three partitioned folders, with ten kinds of write. A third reads | `NO_ORDER` |
| A folder with `_SUCCESS` is whole, one object is replaced in one step, and other engines find the same rows | A reader with none of the pool's code | `OUTSIDE_READER` |
| A fault costs only time. A function's error fails only its job | Every error needs a cause in its own call | `FAILURE`, `MISSED_FAILURE` |
| A session keeps its settings, views, variables and functions at any coordinator | Changes such as `total = total + 5`, which a retry would double | `SESSION` |
| A checkpoint never changes, and a cache only after its session's write | Frames of `uuid4`, read again and again | `KEPT_ROWS` |
| Each row counts once, a statement sees one answer of a function, and a result keeps its order | Random keys are joined with their own totals. Results fill several responses | `WRONG_ANSWER` |
| The same seed draws the same | Samples of shuffled rows | `SEED` |
| Every job ends with a majority and a worker, and leaves nothing behind | The run ends with the leader wiped and a worker cut off | `UNFINISHED`, `LEFT_BEHIND`, `NODE_FAILED` |

It does not try restores, upgrades, killed clients, or the sandbox.
