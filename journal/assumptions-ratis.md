# What the coordinator assumes of Ratis

Each assumption was read against `apache/ratis` at commit `37932bf60` (3.3.0-SNAPSHOT, July 2026). The
build uses the 3.3.0 release, whose tag that copy lacked. So each mismatch was also shown on the real
jars, before its fix.

## Mismatches

| Assumed | The source says | Consequence | Fix and test |
|---|---|---|---|
| Ratis shuts itself down when its disk fails | After an `IOException`, `SegmentedRaftLogWorker.run` stays up and fails every later task. It only calls `notifyLogFailed` | One failed write made a member useless until its process restarted, while it still voted and looked healthy. Two stopped the cluster | The member closes Ratis and joins again. `membersWhoseLogsFailedOnceComeBack` |
| Ratis starts from the newest snapshot | `SimpleStateMachineStorage.findLatestSnapshot` takes the newest that has an `.md5` file, and `loadLatestSnapshot` gives null after any read error | The folder was synced before that file was written. Without it, a disk passed our check, and Ratis started from a snapshot that the purged log no longer followed | The check asks Ratis which snapshot it would load, and the sync comes last. The end of `theLogIsCompactedAndALaggingMemberGetsASnapshot` |
| A batch stays under the limit of an entry | `RaftLogBase.appendImpl` refuses an entry over the appender's buffer, 4 MiB | The estimate left out the names of columns and parameters, and upstream ids, so 16 large submissions made one batch. The leader resigns when a batch is refused | Every text counts, and a batch closes at 512 Ki characters. `OutboxTest` |
| Ratis notices damage to its files | `RaftStorageImpl.readRaftConfiguration` has no checksum, and what it reads overrides the group that it is given | One flipped bit stopped a member at every start. The fault check found this | The file is deleted before each start. `aDamagedListOfMembersIsIgnored` |

Restarting Ratis after a failed write raised a question of its own. A member with a full or broken
disk would have found it damaged at each try, and begun a new generation each time. It now first
proves that the disk takes a segment (`aMemberThatCannotWriteToItsDiskLeavesTheOthersInPeace`).

## Confirmed

| Assumption | Where |
|---|---|
| An entry is synced before it counts: `unsafe-flush` and `async-flush` are off by default | `RaftServerConfigKeys.Log`, `SegmentedRaftLogWorker.flushIfNecessary` |
| A follower acknowledges entries only after their append completes, and a heartbeat carries no match index. So the witness's marks never run ahead of a disk | `RaftServerImpl.appendEntriesAsync` |
| A leader commits nothing beyond its own synced index, yet heartbeats keep it in office. So a stalled disk needs our own 6 s limit | `RaftLogBase.updateCommitIndex`, `LeaderStateImpl.checkLeadership`; `aLeaderWhoseLogStallsHandsOver` |
| `submitClientRequest` has no timeout, and never retries | `RaftServerImpl.waitForReply` |
| A leader is ready only when its term's first entry is applied, and entries are applied in order on one thread | `LeaderStateImpl.isReady`, `StateMachineUpdater.applyLog` |
| Followers' match indices and their names come from one list, in one order | `LeaderStateImpl.getFollowerMatchIndices`, `RoleInfo.buildRoleInfoProto` |
| A transfer to nobody is a step down | `RaftServerImpl.transferLeadershipAsync` |
| A leader with no majority steps down after the longest election timeout; pre-vote is on | `LeaderStateImpl.checkLeadership`, `RaftServerConfigKeys.LeaderElection` |
| The vote of a member with an empty log is not counted | `LeaderElection.nonEmptyLog` |
| A pause of 60 s closes the server, unless the threshold is raised | `RaftServerProxy.handleJvmPause` |
| `takeSnapshot` may return a negative index, purges nothing then, and is called again. That is after the next commit, so an idle log is purged late | `StateMachineUpdater.takeSnapshot`, `waitForCommit` |
| A snapshot from the leader is loaded only by a paused state machine, and an older one never replaces it | `StateMachineUpdater.reload`, `SimpleStateMachineStorage.updateLatestSnapshot` |
| Snapshots travel in chunks of 16 MB, under gRPC's limit of 64 MB | `RaftServerConfigKeys.Log.Appender`, `GrpcConfigKeys` |
| One TLS setting covers servers and clients, and with `mTlsEnabled` a client must show a certificate | `GrpcFactory`, `GrpcUtil.buildSslContextForServer` |

## Weaker than Raft needs, and left to the witness

`AtomicFileOutputStream` renames its file into place and does not sync the folder. After a power
loss, a member may therefore have forgotten its vote. That is one more kind of old disk: of two
leaders in one term, the second finds the first's testimony and ends the generation
(`WitnessTest.aSecondLeaderOfOneTermDoesNotStart`).

## Not checked

How a follower writes a snapshot that it receives, and gRPC's own back-off. Both are only exercised,
by `FailoverTest`.
