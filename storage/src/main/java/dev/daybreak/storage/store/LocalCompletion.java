package dev.daybreak.storage.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.StreamSupport;

/**
 * One call's try at publishing a local upload, in a folder of its own. From that folder a later
 * call can stop it, and then tell whether it published, even if the output has since been taken.
 *
 * <p>Invariant: a try leaves a note just before it names its file, and takes it back if that fails.
 * So a note without the file, which a rename takes away, proves that it was named. Where a link
 * must serve, the file is deleted after it, and until then only the output's inode is proof. A link
 * moves the file's time of last change, but so does much else: that shows only that none was made.
 */
final class LocalCompletion {
  /** What tries have done. */
  enum Outcome {
    UNPUBLISHED,
    UNKNOWN,
    PUBLISHED
  }

  /** Renames a file unless its new name is taken, or says that the file system cannot. */
  interface Renamer {
    Renamer REAL = (from, to) -> HeldFile.ON_LINUX && Libc.renameIfFree(from, to);

    boolean renameIfFree(Path from, Path to) throws IOException;
  }

  private static final String PREFIX = "try-";
  private static final String LIVE = "live";
  private static final String STOPPED = "stopped";
  private static final String WHOLE = "whole";
  private static final String NOTE = "was-";
  private static final String RENAMING = NOTE + "here";
  private static final String LOST = NOTE + "lost";
  private static final long TICK_NANOS = 500_000;

  private final Path upload;
  private final Path own;
  private final Condition condition;

  /** Begins a try, which every later one will see. */
  LocalCompletion(Path upload, Condition condition) throws IOException {
    this.upload = upload;
    this.condition = condition;
    own = Files.createDirectory(upload.resolve(PREFIX + UUID.randomUUID()));
    Files.createDirectory(own.resolve(LIVE));
  }

  /** Where to write the file that will be published. */
  Path file() {
    return own.resolve(LIVE).resolve(WHOLE);
  }

  /** Stops every other try, and says whether one of them has published. */
  Outcome stopOthers(Path target) throws IOException {
    Outcome most = Outcome.UNPUBLISHED;
    for (Path other : entries(upload, PREFIX)) {
      if (!other.equals(own)) {
        Path stopped = halt(other);
        Outcome outcome = outcomeIn(stopped, target);
        if (outcome == Outcome.UNPUBLISHED) {
          clear(stopped);
        }
        most = outcome.compareTo(most) > 0 ? outcome : most;
      }
    }
    return most;
  }

  /** Stops every try that has begun. */
  static void stopAll(Path upload) throws IOException {
    for (Path other : entries(upload, PREFIX)) {
      var _ = halt(other);
    }
  }

  /** Returns where the try's files now are. */
  private static Path halt(Path other) throws IOException {
    Path stopped = other.resolve(STOPPED);
    try {
      Files.move(other.resolve(LIVE), stopped, ATOMIC_MOVE);
    } catch (NoSuchFileException _) {
      // It has been stopped already, or has not begun and will then stop this one.
    }
    return stopped;
  }

  /** The notes go first and are read last, so a file deleted here is not taken for published. */
  private static void clear(Path folder) throws IOException {
    for (Path note : entries(folder, NOTE)) {
      Files.deleteIfExists(note);
    }
    Files.deleteIfExists(folder.resolve(WHOLE));
  }

  private static Outcome outcomeIn(Path folder, Path target) throws IOException {
    Path whole = folder.resolve(WHOLE);
    boolean linked = !entries(folder, NOTE).isEmpty() && LocalFiles.isLinked(whole, target);
    Path unchanged;
    try {
      unchanged = noteOfLink(whole);
    } catch (NoSuchFileException _) {
      unchanged = null;
    }
    List<Path> notes = entries(folder, NOTE);
    if (notes.contains(folder.resolve(LOST))) {
      return Outcome.UNKNOWN;
    }
    if (linked || (unchanged == null && !notes.isEmpty())) {
      return Outcome.PUBLISHED;
    }
    return Arrays.asList(unchanged, folder.resolve(RENAMING)).containsAll(notes)
        ? Outcome.UNPUBLISHED
        : Outcome.UNKNOWN;
  }

  void publish(Path target) throws IOException {
    publish(target, Renamer.REAL);
  }

  /** Any failure but a {@code DOUBTFUL} one has published nothing. */
  void publish(Path target, Renamer renamer) throws IOException {
    try {
      LocalFiles.seal(file());
      Files.createFile(file().resolveSibling(RENAMING));
    } catch (IOException e) {
      withdraw();
      throw e;
    }
    boolean linked;
    try {
      linked = name(target, renamer);
    } catch (IOException e) {
      withdrawUnlessNamed(target, e);
      throw e;
    } catch (StoreException e) {
      withdraw();
      throw e;
    }
    if (linked) {
      try {
        Files.deleteIfExists(file());
      } catch (IOException e) {
        throw LocalFiles.unfinished(target, e);
      }
    }
    LocalFiles.syncName(target);
  }

  /** Says whether it took a link. */
  private boolean name(Path target, Renamer renamer) throws IOException {
    switch (condition) {
      case Condition.Always _ -> Files.move(file(), target, ATOMIC_MOVE);
      case Condition.IfMatch(var expected) -> LocalFiles.replace(file(), target, expected);
      case Condition.IfAbsent _ -> {
        try {
          if (!renamer.renameIfFree(file(), target)) {
            link(target);
            return true;
          }
        } catch (FileAlreadyExistsException _) {
          throw StoreException.conditionFailed(target.toString());
        }
      }
    }
    return false;
  }

  private void link(Path target) throws IOException {
    Path note = Files.createFile(noteOfLink(file()));
    // A file system's clock moves in ticks, and a link within the same one would leave no trace.
    while (changeTimeOf(note) == changeTimeOf(file())) {
      LockSupport.parkNanos(TICK_NANOS);
      Files.setLastModifiedTime(note, FileTime.from(Instant.now()));
    }
    LocalFiles.link(file(), target);
  }

  /** A network file system may fail a call that it has carried out. */
  private void withdrawUnlessNamed(Path target, IOException failure) {
    try {
      if ((Integer) Files.getAttribute(file(), "unix:nlink") == 1) {
        withdraw();
        return;
      }
    } catch (NoSuchFileException _) {
      // Unless this try has been stopped, its file was renamed after all, or someone deleted it.
      try {
        Files.createFile(file().resolveSibling(LOST));
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
    throw LocalFiles.unfinished(target, failure);
  }

  /** Ends a try that has named nothing, and gives back the room that it took. */
  void withdraw() {
    try {
      clear(own.resolve(LIVE));
      Files.delete(own.resolve(LIVE));
      Files.delete(own);
    } catch (IOException _) {
      // It has been stopped, or the next try will clear it.
    }
  }

  private static Path noteOfLink(Path file) throws IOException {
    return file.resolveSibling(NOTE + changeTimeOf(file));
  }

  private static long changeTimeOf(Path file) throws IOException {
    return ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.NANOSECONDS);
  }

  private static List<Path> entries(Path folder, String prefix) throws IOException {
    try (var found = Files.newDirectoryStream(folder, prefix + "*")) {
      return StreamSupport.stream(found.spliterator(), false).toList();
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }
}
