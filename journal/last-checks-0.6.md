# The last checks that nothing came back in 0.6.0

A model that wrote none of the product ran these on real processes, after [an earlier round](checking-0.6.md). Its programs and the reproducers are not in this repository.
The machine's load was two to five times its cores. No run lost a row or gave a wrong answer.

## Reproducers of earlier bugs

On f3e4be71, 262 of 284 passed: 6 of the 6 losses of 0.5.0, 112 of 121 bugs of 0.4.0, and 144 of 157 of 0.2.0. The other 22:

| Why | Scripts | What was tried next |
|---|---|---|
| A [known issue](../docs/known-issues.md) | `failed-jobs-version-stays`, `equal-hooks-fail-over-http`, two cases of `catalog-fault-cases` (`lost-schema-request-waits`), and two of `operator-acts-cases` (`chmod-fails-reader`) | Nothing |
| A restore now ends unfinished jobs, and refuses unknown keys | `second-restore-inserts-twice`, `restored-key-appends-twice`, `restored-job-destroys-table`, `restored-job-keeps-old-file`, `restore-loses-workers`, `up-on-copy` | Copies that expect that, and ask as much of the rows, pass |
| A new table takes its name by a rename | `created-then-renamed` | A copy that loses that reply passes |
| An append outlives a widened column, which the control took to fail it | `late-commit-after-new-location` | It passes without that expectation |
| The leader remembers a manifest list, so no reply was cut | `short-manifest-drops-rows` | A copy that restarts the pool first passes |
| A drop deleted no file while the insert was unfinished | `published-insert-reported-failed` | A copy that waits for the drop's mark passes |
| Planning is too quick to meet | `restarts-blamed-on-planning` | A copy that kills after 0.3 s of planning still missed. With 14 joins for 6, it passes on cac1ffc2 |
| DuckDB 1.5.1, the oracle, makes a cross product and did not end in 15 minutes | `join-key-after-subquery` | With the three counts written in, it passes on cac1ffc2 |
| The tester's Airflow lacked the client's plugin | `airflow-failed-without-triggerer` | With it, the script passes on cac1ffc2 |
| It trips its own guard of the disk | `uploads-exhaust-heap` | Nothing. `bench/known_issues` has its port |
| It missed a limit of time, probably for the load | `no-etag-keeps-old-footer`, `large-batch-deposes-leader` (52 of 96 accepted, and no leader resigned), `many-dependents-stall-leader` (944 queued of the 3,000 that it needs), `watch-stalls-leader` (6.0 s, limit 5) | Not repeated on a quiet machine, so these four have no verdict |

On a871c796 the six losses pass again. The others were not repeated there.

## Faults

| Run | Commit | Result |
|---|---|---|
| The simulator, 20,000 seeds from 9,130,001 | bc41ead9 | All pass: 193,715 faults and 89,384 right outputs |
| 100,000 from 9,410,001 | cac1ffc2 | Stopped after about a tenth, since the scheduler was still changing. None had failed |
| 100,000 from 9,620,001 | a871c796 | Still running when this was written, about two thirds done. None had failed |
| The fault check, seed 9777 | a871c796 | No violation in the first five nights: 846 s, 58 faults, 742 jobs and 20,578 reads. The sixth was stopped for lack of time |

## The upgrade

A pool of 0.5.0 was stopped with 18 unfinished jobs: two waiting, four running and twelve in a commit. Those were an object, an append, an `UPDATE` and a `MERGE`, each in three ways:
its request was lost, was applied with no reply, or arrived after the new version had ended the job. Rows, earlier snapshots, views, functions, history, keys, tokens, grants and named tables were then compared, and the rows again after a restart.

| Pool | Commit | Result |
|---|---|---|
| A REST catalog, nodes killed | f3e4be71 | 157 of 157 checks pass |
| A warehouse, nodes killed, every folder lost | f3e4be71 | 147 of 147 |
| A warehouse, stopped plainly, in a pool that 0.1.0 began and every release since had run | a871c796 | 212 of 213. The script wanted the query that returns rows to fail, and it succeeded, probably by ending just before the stop. Its rows were not compared |

Two more runs on a871c796 were stopped for lack of time: the REST catalog's once its jobs had ended as expected, and the one with lost folders before its upgrade.
Two earlier runs on f3e4be71, one of them through every release, stopped near their ends on mistakes of the tester's script.
Each job acted once, but for an unfinished query that returns rows. That fails as `NODE_FAILED`, by design, which only the steps for 0.4.0 had said.

## As a new user

On fresh clones of e896df24 and a871c796, these pass: the demo, the README's two examples and the tutorial.
So do the demo and a PySpark job with a plain and a pandas function, from the package in another folder, with the checkout deleted.

## Changed tests

The three tests of efe93aeb are stricter than before. No test of f3e4be71 is weaker in a871c796.

`scripts/check-pyspark`, which is newer, was changed after a program missed its limit in seed 9305. More of its calls now meet a fault.
But its balancer now passes over dead coordinators, which is weaker: no client meets a dead one while another is up.
