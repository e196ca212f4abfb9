# The bound of every request, read and log entry

A reviewer (a model) that wrote none of the code followed each of these through it. H is the coordinator's heap, 4 GiB by default.
**Holds** is by reading, unless a bug's file is named: those were shown on real processes and fixed, but for the witness's.
**Partly** names what is not counted. None of those was shown to do harm. Only larger footers and CSV headers were tried, and a leader of 1 GiB lived.

## HTTP

Every route has the first five rows' bounds.

| Request | Where | Bound | Holds? |
|---|---|---|---|
| Connections | `ApiServer` | 10,000; a request must arrive within 60 s | Partly: one with no whole head or no token is counted only for the pool, and its head only by the JDK's limit |
| Requests under way | `Bodies.admit` | 5,000 a team, 6,000 in all, 9,000 with small callers | Now: [long polls](bugs/long-polls-take-all-connections.md) |
| Bodies | `Bodies.read`, `Request.body` | 1 MiB each; H/32 a team and H/16 in all, before they are read and again as parsed | Yes |
| Replies | `ApiServer.answer` | The same allowance, from 32 KiB | Partly: counted once encoded. The largest is 10,000 statuses, about 70 MB if each has the longest reason and output |
| Questions to the loop | `Leadership.ask`, `Questions.answer` | Teams alternate; none begins later than 10 ms after a step; given up after 10 s | Yes. One question is not cut short |
| `POST /v1/jobs` | `Submitter.submit`, `Turnstile.pass`, `LogRoom.take`, `JobLog.judge` | 3 a core prepared at once, with turns of 2 s; 256 in `after`; 2 MiB with named tables; 10,000 unfinished and H/32 a team, 20,000 and H/16 in all | Yes |
| `POST /v1/jobs/{id}/compare` | `Submitter.compare` | As the next, and the manifests of the output table | Yes |
| `POST /v1/explain` | `Submitter.explain` | Pinning and planning, below. Copies share one try | Yes |
| `GET /v1/jobs` | `JobRoutes.list` | 10,000 statuses; one pass over the history on the loop | Yes, by the history's limit |
| `GET /v1/jobs/{id}`, `POST /v1/watch` | `JobRoutes.watch`, `Leadership.awaitEnd` | 10,000 ids, 30 s; each status worked out once a step; each job's end looks at each watcher | Yes |
| `GET …/detail` | `Reports.detail` | 256 upstream statuses; 2,000 stages, each with up to 1 MiB of plan; a stored profile is 256 KiB packed | Partly: it is unpacked on the loop, and only planning's budget bounds the sum of the stages' texts |
| `POST …/cancel` | `LeaderCore.cancel` | One `Ended` or `Barrier` | Yes |
| `GET /v1/outlook` | `Reports.outlook` | A status for each job in the span, on the loop; 125 in the reply | Yes, by the history's limit |
| `GET /v1/pool`, `/v1/nodes` | `Reports.pool`, `workers` | 200 events of 10 jobs; the workers of a day; a row for each team | Partly: teams, below |
| `GET /metrics` | `Metrics.read`, `Peers.identify` | One pass over the history; a follower makes one call to the leader | Yes. A follower counts the request only after that call |
| `PUT`, `DELETE`, `GET …/tables` | `TeamRoutes.setTable`, `LogRoom.take` | 1,000 of 64 KiB; H/128 a team and H/32 in all | Yes |
| `…/grant`, `…/revoke`, `GET /v1/grants` | `GrantRoutes` | 1,000 a team, of 2,048 characters | Yes. Operators only |
| `/v1/tokens`, a team's weight and limits | `TeamRoutes` | A few hundred bytes each | Partly: nothing limits how many tokens and teams an operator makes, and expired tokens stay until revoked. Each change of a setting copies them all, and writes them to the witness |
| `…/drain` | `PoolRoutes.drain` | Known workers only | Yes |
| `PUT /v1/operator`, `GET /v1/me`, `/v1/limits` | `TeamRoutes` | Constant, or a row for each team | Yes |
| `/healthz`, `/readyz`, `/openapi.json`, pages | `Directory`, `OpenApi`, `Pages.find` | Constant; they never reach the loop | Yes |

## Workers and peers

All have proved that they hold the pool's secret.

| Message | Where | Bound | Holds? |
|---|---|---|---|
| A handshake | `Handshake` | 15 s | Yes |
| Any frame | `Frames.decode`, `MessageLink.flush` | 64 MiB; 128 MiB unsent for a link | Partly: for each link, and not for the pool |
| The loop's inbox | `Leadership.loop` | Drained whole at each step; a step of 20 s ends the term | In time, not in bytes |
| `Register` | `Scheduler.receive`, `Adoption.adopt` | The worker's runs and tasks, in one frame | Yes |
| `Heartbeat`, `Metered`, `Writing`, `DiskFull`, `OverMemory`, `Leaving`, `Summarizing`, `Outranked` | `Scheduler.receiveInSession`, `WorkerLinks.received` | Constant, or an item for each job or stage on that worker; each replaces the last | Yes |
| `TaskStarted`, `TaskPaused`, `TaskFinished`, `TaskReturned`, `KeysSeen` | The same | Only for a task that the leader gave out; a sketch is 4 KiB | Yes |
| `TaskFailed`, `Crashed`, `SummaryUnsent` | `Blame.failed`, `Crashes.reported` | A message for each job and worker; 4,000 characters of it in an ending | Yes |
| `InputsMissing`, `RunsLost`, `RunsCopied` | `MissingInputs.complain`, `Scheduler.runsLost`, `Replicator.answered` | The splits of a stage, or the runs of a worker | Yes |
| `Summarized` | `Summaries.answered`, `Samples.fitted`, `SplitReports` | 16,384 buckets; 65,536 samples in 8 MiB; 16 unmerged in a round; about 4 MiB of files' statistics | Partly: for each stage. `PlanMemory` does not count summaries that wait for a step |
| A coordinator's question about links or health | `WorkerLinks.opened`, `Peers` | The workers' names | Yes |
| Raft's entries and snapshots | `LogMachine` | 4 MiB an entry; a snapshot is the log's state, held packed as well while it is read | Yes |

## What the leader reads

| What | Where | Bound | Holds? |
|---|---|---|---|
| Listings | `Listing.list`, `S3Listing`, `LocalStore.list`, `Pinning` | 1,000,000 files a table and H/2048 a job; counted in `HeapBudget` (H/6, half for a team, H/3 for one job); 32 of a team at once; long ones 2 a team and 4 in all | Yes |
| Globs | `Glob.match` | Two billion steps, off the loop | Yes |
| Looks for other formats' logs | `TableLogs` | A few short listings for each folder | Yes |
| Footers, as they are parsed | `FooterReader.parse` | 4 MiB each and 16 MiB at once | Now: [wide footers](bugs/wide-footers-kill-leader.md) |
| Footers, as a pin holds them | `Examiner` | H/256, or H/64 with a long listing's turn, and as much read ahead | Now, the same. Pins without a turn, and a pin's first 48 reads, are bounded by team only |
| Larger footers | `LargeFooter` | A window of 4 MiB and sections of 256 KiB, on each of 64 threads | Partly: a schema or a single row group may take 64 MiB, uncounted |
| Caches | `Tables` | H/16 of footers, 64 MiB of samples, 64 MiB of tables | Yes. Long bounds of text can take about three times their weight |
| A table's layout | `Survey.pin`, `Layout.unpack` | 50,000 row groups and 200,000 bounds | Now, the same |
| Text samples | `TextSample.take` | 4 MiB a file and 16 MiB a table, but a whole record; 128 MiB in search of a declared column | Now: [long records](bugs/long-records-kill-leader.md) |
| Their decompression | `TextWindow`, `ZstdWindows` | Only as far as the sample; zstd's windows have a budget | Yes |
| A table's columns | `Survey.admits` | 20,000 are noted | Now: [endless keys](bugs/endless-keys-kill-leader.md) |
| CSV headers | `FirstLines.add` | Each distinct header of the examined files | Partly: uncounted |
| Commits of Databricks | `DatabricksCommits` | H/16 at once, and H/6 each | Now: [large commits](bugs/databricks-commits-kill-leader.md) |
| Iceberg metadata | `StoreIo.readVersion`, `JsonSize` | Counted in `HeapBudget` before it is read, and before it is parsed | Yes |
| Manifests and their lists | `StoreIo.newInputFile`, `AvroFile.of`, `TableWork` | The same, unpacked in a stream first; 8 threads a table | Yes |
| Delete files | `SnapshotReader.heapBytesOf` | Never opened; each pair with a data file is counted | Yes |
| A version hint | `VersionHint.read` | 1 KiB, by its listed size | Yes |
| Catalog replies | `CatalogHttp.whole`, `execute` | Counted in `HeapBudget` beyond 1 MiB; an error is cut at 1 MiB; 100 connections; 30 s of silence | Yes |
| A commit's files | `TableCommit.requireFiles`, `NextVersion.after` | 32,768 partitions; their listing is counted in `HeapBudget` | Partly: the library's objects for them, and the stored list, are not |
| Planning | `PlanningBudget`, `PlanSize` | 2 s and H/32 beside others; 20 s and H/8 alone; teams alternate; 16 MiB of operators; 2,000 stages | Yes |
| Stored plans | `PlanMemory.hold`, `BlockingCalls.read` | H/3, by their logged sizes, before they are read; 128 running jobs a team | Yes. Jobs that have begun are loaded whatever they take |
| The list of stored plans | `BlockingCalls.jobsWithPlans` | The steps of the jobs that are not swept | Yes |
| Publishing and sweeps | `Publishing`, `BlockingCalls.clean`, `TableSweep`, `CallTurns` | A few calls for a job; 8 abandoned uploads; 10 races | For each job. [Sweeps take turns](bugs/sweeps-depose-leaders.md), 64 at once and 16 of a team, which this review did not check |
| The witness's names | `Witness.namesIn` | Those since a checkpoint: 500, or one for every 8 jobs; 100 takeovers | Yes |
| A generation's base | `Witness.base` | 16 testimonies at once, and the log's state | Now: [all testimonies](bugs/new-generation-holds-all-testimonies.md) |

## What is logged

`Outbox.next` fills a batch to 2 MiB, and a larger proposal goes alone. Ratis takes 4 MiB, after gzip. `JobLog.apply` has no limit that depends
on the heap, so every coordinator reaches the same verdicts. Each needs a heap like the leader's, which admitted the records.

| Entry | Where | Bound | Holds? |
|---|---|---|---|
| `Submitted`, `Requested` and every setting | `Batch.requireLoggable` | 3 MiB, and it is decoded once before it is proposed | Yes |
| Receipts | `Receipts.put`, `Caller.refuse` | 10,000 a team; 500 characters of a refusal | By team |
| `Pinned`, `Stepped` | `BlockingCalls.keep` | 64 KiB, or else a digest; followers never parse them | Yes |
| `UploadOpened`, `UploadDropped`, `Cleaned`, `Barrier`, `PlanningBegun`, `PlanningEnded` | `Commit`, `JobRun`, `Settings.after` | Constant; 100 subjects | Yes |
| `CommitDecided` | `Commit.uploaded`, `listed` | 10,000 ETags, or one digest | Yes |
| `Ended` | `Reports.ending` | 4,000 characters and 256 KiB of profile | Yes |
| `Stripped`, `Removed` | `History.due` | 2,000 ids; the history keeps H/16 of bulk, and 256 MiB of the rest | Yes. The 256 MiB do not shrink with the heap |
| `Entered` | `Recorder.due` | Pieces of 1 MiB; 200 events of 100 jobs; 4,096 workers | Yes |
| `Tallied` | `Pool.tally` | 4,096 meters; the crashes of unfinished jobs; a figure for each team that has ever run | Partly: teams are never dropped. Only an operator makes them, and it would take some 100,000 |
