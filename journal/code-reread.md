# Rereading the code that changed after 0.2.0

**The problem.** Many fixes by many hands can write one rule twice, or leave code behind. A model that wrote none of
them read the changes from `adbea711` to `693e6030` for that, and changed no behaviour.

## What was read

The added lines of every module's `src/main` and of the Python client: about 24,600 in 529 files, once and quickly,
with one line of context. No module was left out. The removed lines, the unchanged code around the changes, the tests
and all later commits were not read. So a comment that a fix outdated from afar may have been missed, and this was no
search for bugs.

| Check by script | Found |
|---|---|
| Names that occur only where they are declared, and parameters that a body never names | Nothing to remove in the changed files |
| Methods of the changed classes that no class file calls, by signature | Three, now removed |
| Runs of six like lines: the first 60 of 96 pairs | Tests, constructors and boilerplate. None was merged |
| Prints, debugging marks, and words of a diary in added lines | None left over |
| `@link` and `@param` that name nothing | None |
| Names of classes and tests in backquotes in `docs/`, the README, the changelog and `CONTRIBUTING.md` | All exist. `bench/coordinators.py` is gone, and is cited as of an old commit or as replaced |
| The Test line of the 482 files in `journal/bugs` | Each named test exists. One names lines of `foreign.txt`. Two name none, since only the manual changed |

The last two checks show that a name exists, and not that the test shows what is claimed.

## Removed

| Was | Now |
|---|---|
| `Codec.decode` of a part of an array, `Footer.Group.storedBytes`, `JoinTable.rowCount()` | Gone: nothing called them |
| `EQUAL` or `NOT_DISTINCT`, in five places | `Exprs.equates` |
| A sort key copied to another column, five times; an ascending one spelt out, four times | `SortKey.on`, `SortKey.ascending` |
| A job's own and shared stages, in `Waits` and `Forecast` | `Job.allStages` |
| The folder that a table's metadata names, three times | `StoreIo.folderOf` |
| A URL's folder, in `Publishing` | `Partitions.folderOf` |

The tests of `engine`, `scheduler`, `sql`, `storage` and `wire` passed afterwards, as did some of `coordinator` and
`reference`: those of commits, staging, Iceberg, join keys and the SQL cases.

## Left

- `Links` and `Decorrelator` still spell out `Exprs.equates`. They were being changed at the time.
- Small twins: `isAscii` in `NameCase` and `Footprint`; MD5 in `S3Store` and `RewriteGuard`; a UUID's pattern in
  `RaftDisk`, `TableFolder` and `TableLogs`; the charset of file names in `Libc` and `RunningNodes`; a URL's last name,
  in several places. Sharing most of them would need a new public class.
- Alike, with other rules: the doubling waits of `Succession` and `OutageHandOver`; teams' turns in `Questions` and
  `CallTurns`; `TableCommit.hasTakenFiles` and `TableSweep.mayBeRenamed`; `BlockingCall.Doubt` and `TableCommit.Doubt`,
  which are matched by name.
- The Python client repeats the Java client's error codes and rules for retries.
- Some constructors and accessors serve only tests, such as the short ones of `Sighting` and `DataFolder`, and
  `RaftNode.electionWait`.
- Files that have grown past one job, whose split would be a redesign:

| File | Lines in 0.2.0, and now | What could leave it |
|---|---|---|
| `JobRun` | 502, 734 | The look after a restore, and the cancellations that wait for it |
| `S3Store` | 462, 612 | Multipart uploads |
| `KnownDisks` | 0, 486 | The watcher of mounts |
| `JoinOrder` | 228, 462 | The guards of keys that may fail |
| `Witness` | 269, 456 | The notes of owner, former members and restores |
