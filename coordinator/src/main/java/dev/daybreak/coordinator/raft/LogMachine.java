package dev.daybreak.coordinator.raft;

import static java.util.Objects.requireNonNull;

import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.Settings;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.witness.Generation;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Keeps this member's copy of the job log, and its snapshots. */
final class LogMachine extends BaseStateMachine {
  static final Message APPLIED = Message.valueOf("applied");

  /**
   * Every member starts with the generation's base as a snapshot at this entry. Ratis does not
   * count the vote of a member with nothing at all, so a latecomer could not help to replace a
   * leader.
   */
  static final TermIndex BASE_ENTRY = TermIndex.valueOf(1, 1);

  /** What has changed, and the last entry that it reflects. */
  record Applied(Snapshot changes, TermIndex entry) {}

  private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
  private final Generation generation;
  private final Runnable onRoleChange;
  private JobLog log;
  private Fragments fragments = new Fragments();
  private @Nullable FutureTask<SingleFileSnapshotInfo> writing;
  private volatile Settings settings;
  private volatile boolean logFailed;

  LogMachine(Generation generation, Snapshot base, Runnable onRoleChange) {
    this.generation = generation;
    this.onRoleChange = onRoleChange;
    this.log = JobLog.of(base);
    this.settings = log.settings();
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    getLifeCycle()
        .startAndTransition(
            () -> {
              super.initialize(server, group, storage);
              snapshots.init(storage);
              if (snapshots.loadLatestSnapshot() == null) {
                var _ = write(new Applied(log.since(0), BASE_ENTRY));
              }
              load();
            },
            IOException.class);
  }

  /** Ratis pauses a member to which the leader has sent a snapshot, then has it reinitialised. */
  @Override
  public void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::load, IOException.class);
  }

  private synchronized void load() throws IOException {
    SingleFileSnapshotInfo latest = snapshots.loadLatestSnapshot();
    if (latest != null) {
      log =
          JobLog.of(Stored.decode(Files.readAllBytes(latest.getFile().getPath()), Snapshot.class));
      settings = log.settings();
      fragments = new Fragments();
      setLastAppliedTermIndex(latest.getTermIndex());
    }
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    long epoch = generation.epoch(entry.getTerm());
    Fragments.Taken taken = fragments.take(epoch, entry.getStateMachineLogEntry().getLogData());
    Batch batch =
        taken instanceof Fragments.Whole(var bytes)
            ? Stored.decode(bytes.toByteArray(), Batch.class)
            : null;
    // A server that has lost the lead and won it again can append what its former self decided.
    boolean current = batch == null ? taken instanceof Fragments.Kept : batch.epoch() == epoch;
    synchronized (this) {
      if (current && batch != null) {
        log.apply(batch);
        settings = log.settings();
      }
      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    }
    return CompletableFuture.completedFuture(current ? APPLIED : Message.EMPTY);
  }

  /**
   * Ratis applies nothing during this call, and a month of history takes a while to write. So the
   * file is written aside, and Ratis, which keeps asking, hears of it once it is durable.
   */
  @Override
  public long takeSnapshot() throws IOException {
    if (writing == null) {
      if (fragments.isWithinBatch()) {
        // The snapshot would replace the batch's first fragments, and not hold them.
        return RaftLog.INVALID_LOG_INDEX;
      }
      Applied all = since(0);
      writing = new FutureTask<>(() -> write(all));
      Thread.ofPlatform().name("snapshot").daemon().start(writing);
    }
    FutureTask<SingleFileSnapshotInfo> written = writing;
    if (!written.isDone()) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    writing = null;
    if (written.state() != Future.State.SUCCESS) {
      throw new IOException("Cannot write a snapshot", written.exceptionNow());
    }
    // A newer one may have come from the leader meanwhile.
    return snapshots.updateLatestSnapshot(written.resultNow()).getIndex();
  }

  private SingleFileSnapshotInfo write(Applied all) throws IOException {
    File file = snapshots.getSnapshotFile(all.entry().getTerm(), all.entry().getIndex());
    try (var out = new AtomicFileOutputStream(file)) {
      out.write(Stored.encode(all.changes()));
    }
    var info = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
    // Ratis is about to purge the entries that the snapshot replaces, and passes over one that has
    // no digest beside it. So the names of both files must be durable.
    try (var folder = FileChannel.open(requireNonNull(file.toPath().getParent()))) {
      folder.force(true);
    }
    return new SingleFileSnapshotInfo(info, all.entry());
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return snapshots;
  }

  @Override
  public void notifyLeaderReady() {
    onRoleChange.run();
  }

  @Override
  public void notifyLeaderChanged(RaftGroupMemberId member, RaftPeerId leader) {
    onRoleChange.run();
  }

  /** After one failed write Ratis stays up, and refuses every entry until it is started again. */
  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    logFailed = true;
  }

  boolean hasLogFailed() {
    return logFailed;
  }

  synchronized Applied since(long version) {
    return new Applied(log.since(version), getLastAppliedTermIndex());
  }

  synchronized long version() {
    return log.position().version();
  }

  Settings settings() {
    return settings;
  }
}
