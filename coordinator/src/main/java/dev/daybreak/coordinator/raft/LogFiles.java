package dev.daybreak.coordinator.raft;

import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.witness.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.StorageImplUtils;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.SizeInBytes;

/** Reads the files of one Raft group, as Ratis would. */
final class LogFiles {
  private static final SizeInBytes MAX_ENTRY = SizeInBytes.valueOf("32MB");

  private LogFiles() {}

  /** Fails if they are damaged, or are of different times, as when a backup is unpacked on them. */
  static Optional<Mark> lastEntry(Path group) throws IOException {
    try (RaftStorage storage =
        StorageImplUtils.newRaftStorage(
            group.toFile(),
            SizeInBytes.ZERO,
            RaftStorage.StartupOption.RECOVER,
            RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION)) {
      storage.initialize();
      long term = storage.getMetadataFile().getMetadata().getTerm();
      Optional<Mark> snapshot = snapshot(storage);
      List<Mark> entries = entries(group);
      long snapshotIndex = snapshot.map(Mark::index).orElse(-1L);
      long after = entries.stream().filter(entry -> entry.index() > snapshotIndex).count();
      if (entries.stream().anyMatch(entry -> entry.index() > snapshotIndex + after)) {
        throw new IOException("a snapshot or a segment of the log is missing");
      }
      if (entries.stream().map(Mark::index).distinct().count() < entries.size()) {
        throw new IOException("segments of the log overlap");
      }
      if (entries.stream().anyMatch(entry -> entry.term() > term)) {
        throw new IOException("its term and vote are older than its log");
      }
      return Stream.concat(snapshot.stream(), entries.stream()).max(Comparator.naturalOrder());
    }
  }

  static List<LogSegmentPath> segments(Path group) throws IOException {
    return RaftDisk.children(group.resolve("current")).stream()
        .map(LogSegmentPath::matchLogSegment)
        .filter(Objects::nonNull)
        .toList();
  }

  private static List<Mark> entries(Path group) throws IOException {
    List<Mark> entries = new ArrayList<>();
    for (LogSegmentPath segment : segments(group)) {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          MAX_ENTRY,
          RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
          null,
          entry -> entries.add(new Mark(entry.getTerm(), entry.getIndex())));
    }
    return entries;
  }

  private static Optional<Mark> snapshot(RaftStorage storage) throws IOException {
    var snapshots = new SimpleStateMachineStorage();
    snapshots.init(storage);
    SingleFileSnapshotInfo latest = snapshots.loadLatestSnapshot();
    if (latest == null) {
      return Optional.empty();
    }
    var _ = Stored.decode(Files.readAllBytes(latest.getFile().getPath()), Snapshot.class);
    return Optional.of(new Mark(latest.getTerm(), latest.getIndex()));
  }
}
