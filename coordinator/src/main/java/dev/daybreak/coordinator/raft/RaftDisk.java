package dev.daybreak.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.witness.Generation;
import dev.daybreak.coordinator.witness.Mark;
import dev.daybreak.coordinator.witness.Testimony;
import dev.daybreak.storage.store.FolderLock;
import dev.daybreak.wire.NodeCredentials;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's Raft files, as they can be judged before Ratis starts and lets them vote. */
public final class RaftDisk implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RaftDisk.class);
  private static final String UUID_NAME = "\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

  /** The folder of one generation. */
  private record Log(int number, UUID group, Path folder) {
    static Log in(Path folder) {
      String[] parts = nameOf(folder).split("-", 2);
      return new Log(Integer.parseInt(parts[0]), UUID.fromString(parts[1]), folder);
    }
  }

  private final Path root;
  private final Path noteFolder;
  private final Path noteFile;

  private final NodeCredentials credentials;
  private final FolderLock lock;

  /** Takes the folder for this coordinator alone. */
  public RaftDisk(Path dir, NodeCredentials credentials) throws IOException {
    this.root = dir.resolve("raft");
    this.noteFolder = root.resolve("daybreak-note");
    this.noteFile = noteFolder.resolve("note");
    this.credentials = credentials;
    this.lock = FolderLock.take(dir, "coordinator");
  }

  Path folderOf(Generation generation) {
    return root.resolve(generation.number() + "-" + generation.group());
  }

  /** Every message must name the group, so only nodes with the credentials can send one. */
  UUID raftGroup(UUID group) {
    return UUID.nameUUIDFromBytes(credentials.derive("raft group " + group).getBytes(UTF_8));
  }

  private Path filesOf(Generation generation) {
    return folderOf(generation).resolve(raftGroup(generation.group()).toString());
  }

  private List<Log> logs() throws IOException {
    return children(root).stream()
        .filter(path -> nameOf(path).matches("\\d{1,9}-" + UUID_NAME) && Files.isDirectory(path))
        .map(Log::in)
        .toList();
  }

  public boolean isEmpty() throws IOException {
    return logs().isEmpty();
  }

  /** Whether it has a log that was written under other credentials. */
  public boolean isAnotherPools() throws IOException {
    for (Log log : logs()) {
      String own = raftGroup(log.group()).toString();
      if (children(log.folder()).stream()
          .map(RaftDisk::nameOf)
          .anyMatch(name -> name.matches(UUID_NAME) && !name.equals(own))) {
        return true;
      }
    }
    return false;
  }

  /** Whether it has the log of a generation that is neither this one nor an earlier one. */
  public boolean isAheadOf(Generation generation) throws IOException {
    return logs().stream()
        .anyMatch(
            log -> log.number() >= generation.number() && !log.group().equals(generation.group()));
  }

  /** Whether all that it has is another state's first generation, in which it took no entry. */
  public boolean hasOnlyStrayOf(Generation current) throws IOException {
    List<Log> logs = logs();
    for (Log log : logs) {
      if (log.number() > 1 || log.group().equals(current.group()) || !hasOnlyItsBase(log)) {
        return false;
      }
    }
    return !logs.isEmpty();
  }

  private boolean hasOnlyItsBase(Log log) {
    Path files = log.folder().resolve(raftGroup(log.group()).toString());
    try {
      return Files.notExists(files)
          || LogFiles.lastEntry(files).stream()
              .allMatch(last -> last.index() <= LogMachine.BASE_ENTRY.getIndex());
    } catch (IOException | RuntimeException _) {
      return false;
    }
  }

  /** Makes it as an empty one. */
  public void clear() throws IOException {
    Files.deleteIfExists(noteFile);
    for (Log log : logs()) {
      FileUtils.deleteFully(log.folder());
    }
  }

  public boolean hasRunIn(Generation generation) {
    return Files.isDirectory(folderOf(generation));
  }

  /** Whether this member has ever taken an entry in the generation. */
  public boolean hasEntriesOf(Generation generation) throws IOException {
    return !LogFiles.segments(filesOf(generation)).isEmpty();
  }

  /** Whether the files can be read, and hold all that the witness knows this member had. */
  public boolean bearsOut(Testimony testimony, String member) {
    Mark mark = testimony.marks().get(member);
    Path files = filesOf(testimony.generation());
    try {
      Optional<Mark> last = Files.notExists(files) ? Optional.empty() : LogFiles.lastEntry(files);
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

  /** Empty if it has no entry of the generation, or its files are damaged. */
  public Optional<Mark> lastEntryOf(Generation generation) {
    Path files = filesOf(generation);
    try {
      return Files.notExists(files) ? Optional.empty() : LogFiles.lastEntry(files);
    } catch (IOException | RuntimeException _) {
      return Optional.empty();
    }
  }

  /** Empty if there is none, or it is damaged. */
  public Optional<DiskNote> note() throws IOException {
    try {
      return Optional.of(Stored.decode(Files.readAllBytes(noteFile), DiskNote.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (RuntimeException e) {
      LOG.warn("{} is damaged: {}", noteFile, e.toString());
      return Optional.empty();
    }
  }

  public void write(DiskNote note) throws IOException {
    Files.createDirectories(noteFolder);
    try (var out = new AtomicFileOutputStream(noteFile.toFile())) {
      out.write(Stored.encode(note));
    }
  }

  /** Fails unless there is room for a segment of the log, and the disk takes it. */
  public void requireWritable() throws IOException {
    Path probe = Files.createDirectories(noteFolder).resolve("probe");
    // With the option SYNC, each few KiB would be synced by themselves.
    try (var file = FileChannel.open(probe, CREATE, WRITE)) {
      Channels.newOutputStream(file).write(new byte[RatisSettings.SEGMENT_SIZE.getSizeInt()]);
      file.force(true);
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  /** Returns once the disk has taken or refused a small write. */
  public void awaitWrite() {
    try {
      Files.write(noteFolder.resolve("pulse"), new byte[1], CREATE, WRITE, SYNC);
    } catch (IOException _) {
      // It has answered.
    }
  }

  /** Deletes the logs of earlier generations, and Ratis's own list of this one's members. */
  void prepareFor(Generation generation) throws IOException {
    // It has no checksum, and would override the witness's list, which never changes.
    Files.deleteIfExists(filesOf(generation).resolve("current/raft-meta.conf"));
    for (Log log : logs()) {
      if (log.number() < generation.number()) {
        FileUtils.deleteFully(log.folder());
      }
    }
  }

  static List<Path> children(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    } catch (NoSuchFileException | NotDirectoryException _) {
      return List.of();
    }
  }

  private static String nameOf(Path path) {
    return String.valueOf(path.getFileName());
  }

  @Override
  public void close() {
    lock.close();
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
