package dev.daybreak.coordinator.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.witness.Generation;
import dev.daybreak.coordinator.witness.Mark;
import dev.daybreak.coordinator.witness.Testimony;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.StorageImplUtils;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's Raft files, as they can be judged before Ratis starts and lets them vote. */
public final class RaftDisk {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDisk.class);
  private static final SizeInBytes MAX_ENTRY = SizeInBytes.valueOf("32MB");

  private final Path root;

  public RaftDisk(Path dir) {
    this.root = dir.resolve("raft");
  }

  Path folderOf(Generation generation) {
    return root.resolve(generation.number() + "-" + generation.group());
  }

  public boolean isEmpty() {
    return children(root).stream().noneMatch(Files::isDirectory);
  }

  /** Whether the files can be read, and hold all that the witness knows this member had. */
  public boolean bearsOut(Testimony testimony, String member) {
    Mark mark = testimony.marks().get(member);
    try {
      Optional<Mark> last = lastEntry(folderOf(testimony.generation()));
      if (mark == null || last.filter(entry -> entry.compareTo(mark) >= 0).isPresent()) {
        return true;
      }
      LOG.warn(
          "This disk is {}: the witness saw {} on it.", last.isEmpty() ? "empty" : "old", mark);
    } catch (IOException | RuntimeException e) {
      LOG.warn("This disk's Raft files are damaged: {}", e.toString());
    }
    return false;
  }

  private static Optional<Mark> lastEntry(Path folder) throws IOException {
    List<Mark> ends = new ArrayList<>();
    for (Path group : children(folder)) {
      loadSnapshot(group).ifPresent(ends::add);
      long snapshotIndex = ends.stream().mapToLong(Mark::index).max().orElse(-1);
      for (Path file : children(group.resolve("current"))) {
        LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
        if (segment != null) {
          LogSegment.readSegmentFile(
              file.toFile(),
              segment.getStartEnd(),
              MAX_ENTRY,
              RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION,
              null,
              entry -> ends.add(new Mark(entry.getTerm(), entry.getIndex())));
        }
      }
      long after = ends.stream().filter(end -> end.index() > snapshotIndex).count();
      if (ends.stream().anyMatch(end -> end.index() > snapshotIndex + after)) {
        throw new IOException("a snapshot or a segment of the log is missing");
      }
    }
    return ends.stream().max(Comparator.naturalOrder());
  }

  /** Reads the term, the vote and the snapshot that Ratis would start from. */
  private static Optional<Mark> loadSnapshot(Path group) throws IOException {
    try (RaftStorage storage =
        StorageImplUtils.newRaftStorage(
            group.toFile(),
            SizeInBytes.ZERO,
            RaftStorage.StartupOption.RECOVER,
            RaftServerConfigKeys.Log.CorruptionPolicy.EXCEPTION)) {
      storage.initialize();
      var _ = storage.getMetadataFile().getMetadata();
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

  /** Fails unless there is room for a segment of the log, and the disk takes it. */
  public void requireWritable() throws IOException {
    Path probe = Files.createDirectories(root).resolve("probe");
    try {
      Files.write(probe, new byte[RatisSettings.SEGMENT_SIZE.getSizeInt()], CREATE, WRITE, SYNC);
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  /** Deletes the files of all other generations, and Ratis's own list of this one's members. */
  void keepOnly(Generation generation) throws IOException {
    for (Path group : children(folderOf(generation))) {
      // It has no checksum, and would override the witness's list, which never changes.
      Files.deleteIfExists(group.resolve("current/raft-meta.conf"));
    }
    for (Path folder : children(root)) {
      if (!folder.equals(folderOf(generation))) {
        FileUtils.deleteFully(folder);
      }
    }
  }

  private static List<Path> children(Path folder) {
    File[] files = folder.toFile().listFiles();
    return files == null ? List.of() : Arrays.stream(files).map(File::toPath).toList();
  }
}
