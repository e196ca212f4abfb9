# A review of the design

A model that had written none of the code read it against the style guide, and for bugs. It then
followed the manual as a new user, with right and wrong input, on loopback with MinIO.

## What was read

The main code of every module, the web UI, the Python client, the scripts and the benchmark's harness,
as they were up to commit `5dcbf21`. Tests were read only where a mend touched them.

## Wrong answers, lost data and outages

No test caught these. Most lie where a library or the file system passes over something in silence.

| Found | Now | Commit |
|---|---|---|
| Half of a surrogate pair, in any field of a request or in a message cut short, could not be encoded for the log. The leader took that for a failed log and resigned, so one request could depose it | The API and SQL refuse such text, and the codec no longer fails on it | `0ab6b33` |
| A gzip file whose second member was damaged or cut gave its first member's rows, and the job succeeded | An error | `06138df` |
| A symbolic link that led nowhere was left out of its table | An error | `b06ef42` |
| A file outside the `NAME=VALUE` folders that held the partition column itself was read with nulls there | Every such file is examined, and the table is refused | `b06ef42` |
| Roles and web identity gave no credentials, since the SDK's modules for them were not shipped | They are shipped | `b06ef42` |
| A starting worker deleted every file that it did not know in `runs` and `spill` below its `--dir` | It deletes only names of its own | `6faed38` |
| A worker kept runs from a version that may encode or route rows differently | A run's label is bound to the protocol's version | `6faed38` |
| A relative path under `denied` closed nothing | Refused | `18014b1` |
| Of a key that came twice in a request, a pool's file or a night's, the last won | Refused | `0ab6b33`, `18014b1` |
| The Python client sent a parameter of `None` as the text `None` | A `TypeError` | `18014b1` |
| The benchmark's checker took `""` in a CSV output for null, so it could not tell them apart | It can | `18014b1` |

Refusing bytes after a gzip file's last member also refuses files padded with zeros, which `gzip`
accepts. We chose the error, since zeros are also what a crash leaves in place of a member.

## What a new user met

- `night --report` found that it could not write only after the whole night. It now looks first.
- Nodes' names were not checked, and nothing was logged when two workers had one name.
- `up` in a folder that could not be made, `demo --scale 0` and a key over 1,024 bytes gave unclear errors.
- The message for an unreachable pool did not say that the request may have taken effect.
- A line end in a value broke the command line's tables.

Three things surprised, and stay:

- A job whose output is in a missing bucket is acknowledged, and then fails with the cause.
- A first `up` that fails keeps its `--state`. Another state needs another folder.
- `submit --wait --json` prints the status at submission, as the manual says.

## Design

- `bench/coordinators.py` had its own HTTP client, and its own random faults. It now uses the Python
  client, and the fault check does the rest.
- Of the 60 largest repeats that a clone detector found, most share only a shape, such as a switch
  over a sealed type. The three stand-in planners of the tests and simulators share an interface's
  boilerplate. A common base would need a cycle of modules, or test code in the product.
- `-Ddaybreak.separateScans` selects a design that lost. It serves a comparison in the benchmarks.
  The scheduler's `Policy` did so too, and now holds only assumptions about the pool.

## Caveats that stand in for a fix

The product and the manual were searched for warnings, limits and options.

| Caveat | Judgement |
|---|---|
| Only 2,048 files of a larger table are examined | A column or a finer type in the others fails the query that would lose it. The first mend of the partition column above relied on that sample, and so missed files of large tables. A check in the scan would not have done either, since a filter skips those files unread |
| Open uploads can be left in the store, in the cases that [the promises](../docs/promises.md#known-limits) list | A leak that no reader sees. S3 cannot say whose an upload is, so the bucket's own rule is the remedy |
| `--overwrite` on S3Proxy can replace a racing outside writer's object | The store's fault, which no client can mend |
| A link can be swapped between a path's check and its write | Needs a hostile writer in an allowed folder |
| Runs on disk, and loopback traffic without a certificate, are not encrypted | Stated in [security](../docs/security.md#what-is-not-protected) |
| Last digits and free choices differ from DuckDB's | Each is a right answer, and the same on every run |

No option turns off a check on answers or data.

## Stored formats

The night's report had no version. It, a job's profile, a table's layout, a run's label, the bytes of a
Parquet output and the tokens derived from a pool's secret had no saved sample. All now do, and
[CONTRIBUTING.md](../CONTRIBUTING.md#change-a-stored-format) lists them. The credentials have no version
of their own: `pool.json`'s covers them.

## Suspicions that were wrong

Twenty-eight queries aimed at code that looked fragile: quantiles and `mode` under `FILTER` and grouping
sets, negated `ANY` and `ALL`, `IGNORE NULLS` in frames, and the edges of string and date functions.
One answer differed from DuckDB's where it had no choice: `'1-1-1'` is a date there, and not here.
The UI sets users' text only as text or as attributes.

## A second reading

Another model, which had also written none of the code, read every change to the main Java code from
`be10f5e` to `f976430`, as a diff: about 11,000 new lines. It read the build scripts' changes and the
tests that lost or changed a line. It did not read the new tests, or the benchmarks' Python and shell.

Four faults were found. Each was reproduced first, and now has a test.

| Found | Now | Commit |
|---|---|---|
| `decode(g, 1, 1.5, NULL)` was null in every row. So were `nanvl` and `zeroifnull` of a decimal beside a constant null. A rule for DuckDB's decimal arithmetic on a null applied to every function but a listed few | It skips any result that is a `CASE` or `COALESCE` | `9dc7541` |
| `GROUP BY ALL` lost a key that binds to a plain null, such as `d + NULL` or a subquery's `NULL AS z`. With no other key, it gave a row for each input row | Such a column is a key | `f976430` |
| An early aggregate overflowed on a row that the join drops. `Safety` took estimates for proofs: a union had one branch's range, and a table that of the footers that were read. It also took `DECIMAL(10,0)` to fit an `INTEGER` | A column has a certain magnitude beside its estimated range, only if every file and row group gave bounds | `e91c050` |
| A scan of over 2,048 Parquet columns failed at its first null. Its batches have under 64 rows, and positions are filled 64 at a time | The array is a whole number of words | `5083131` |

`Safety` could have dropped ranges altogether, but would then refuse `price * (1 - rebate)`. The price of
the mend is that a table of over 2,048 files, or one with a text file, is aggregated early only where
the types alone rule out an overflow. The night's 80 optimized plans at scale 1.25 are the same as before.

About 150 other queries aimed at the new rewrites, key filters, range joins, hot windows and syntax gave
DuckDB's answers, but for free choices, stated differences, and three that DuckDB refuses.
So did six over 4,000
columns, and 884 of 900 random queries of a fresh seed; in the other 16 one engine or both failed.
The commit protocol, the witness, blame and paused tasks were only read, and showed no fault.

These stay:

- A job whose output is in a missing bucket is acknowledged, since a `HEAD` of the key cannot tell that
  from a missing key. Its upload is opened as soon as it is witnessed, so it fails then, and not after its work.
- A split that makes the kernel kill its worker is never charged, so its job may not end. And a split
  fails after two crashes, not three, if one worker is left.
- The witness keeps two small objects for each change of leader, for ever.
- A 500 or 503 with an error code is taken to mean that the store will not complete that upload later.
  This matters only if the abort fails too.
- `SnappyDecoder` has two fast loops of one shape, for speed. The clone detector's other 23 pairs share only a shape.
- `StandInPlanning` is now the base of the three stand-in planners. It is in the product, and only tests
  and simulators use it.

The missing bucket, the kernel's kills, the witness's objects and the place of `StandInPlanning` have since been mended.

## A third reading

A third model, which had also written none of the code, read the benchmarks' Python and shell, and every
change to code and tests from `c801a24` to `de7a922`, as a diff. It read the README, `CONTRIBUTING.md` and `docs/`,
but for most rows of the table in `features.md`. Its own mends, below, have had no second reader.
**No review has read most tests that are older than `c801a24`.**

| Found | Now | Commit |
|---|---|---|
| A CSV file without a header lost its first record if that began with a word, as `Oslo,2.5` does. The manual said so, in place of a fix | The first line is compared with the next, and such a file is refused | `1e686c2` |
| The demo's night had become so short that 2 of 11 runs ended before the kill, and exited with 1 | Five times the data; 12 of 12 runs passed, on a busier machine. It is still a race | `b8a214d` |
| `StandInPlanning` was in the product | It is in `testkit`. It does not name `Planning`, so there is no cycle | `7ffd5fa` |
| Error Prone gave 68 warnings, so a new one would not be seen. None was a fault | None is left. The check that objects to `instanceof` as a test for null is off. A warning still does not fail the build | `7a43fe5`, `f92ab08` |
| The drills had their own percentile, constants and reader of `cluster.json`. The chart called every workload but TPC-H the night | They use the harness's and the client's | `923911f` |
| The log's newer fields had no saved sample | They have one | `d7ab3c4` |
| Two figures named no commit, and three stood twice. The changelog lacked the new meaning of `waiting`, three refusals and the steps of an upgrade | Mended. The UI's figure and the planted bugs' counts name the commits that recorded them, and were not measured again | `746e1a6` |

The rule for headers refuses some true ones, such as `size,38,40` above numbers. We chose that over a silent
loss, since renaming a column mends it. A first record of words alone, or whose numbers all look like years
above others that do not, is still taken for a header. Nothing in such a file says otherwise.

These stay:

- `-Ddaybreak.separateScans`, because the benchmarks give the night with and without shared scans.
- The two loops of `SnappyDecoder`. They find tags in different ways, and share their set-up and the decoding of an offset. No merge was tried.
- The clone detector lists 230 pairs, of which seven share text: lists of constants, fields, that set-up, and calls of one helper.
- `CommitTest`, at 515 lines, is the only file over 500. It tests one protocol.
- `bench/machines` and the drills each sign calls to the store with curl, one in shell and one in Python.
- Nanoseconds in a Parquet file are rounded down to microseconds, as the manual says.
- The saved plans predate `HUGEINT` and four optional fields.

### The manual, followed

The commands were run from a fresh clone, on loopback, with small sizes. That included the package, a pool
with TLS on MinIO, the API and the Python client, `bench/machines`, four of the drills, all seven contests, and
the recipe for a SQL function. Only the demo failed, and the `night` contest on 50 workers, whose message now says why.

A pool of `be10f5e` was stopped with 28 jobs running, and started with `1e686c2`. All 80 answers were right, and its keys,
tokens and named table were kept.

These were not run: the whole of `./check`, `bench/compare`, the systemd and `useradd` steps, the Airflow example,
the drills `clean`, `death`, `pause`, `flood` and `deadlines`, ten of the eleven planted bugs (each still applies), and the other three recipes.
All of these were run afterwards on `de7a922`, but for the systemd and `useradd` steps, the recipes, and the Airflow example, which only its test covers.
