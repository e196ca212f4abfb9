package dev.daybreak.coordinator.disks;

import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unmarked mount points that jobs have used or globs have searched, in {@code state}. Only
 * {@code /} allows such a use, but releases up to 0.3.0 noted all disks here.
 *
 * <p>Invariant: a note only ever refuses a place, so a wrong one loses nothing.
 */
final class MountNotes {
  record Notes(List<Note> all) {}

  /**
   * A folder that the pool used.
   *
   * @param mountDepth the number of names in the path of its file system's mount point
   */
  record Note(String folder, int mountDepth) {}

  /** Another leader may add a note, and an operator may delete them. */
  private static final long BELIEVED_FOR_NANOS = 1_000_000_000;

  private record Seen(List<Path> mountPoints, long atNanos) {}

  private final ObjectStore store;
  private final StateFolder state;
  private volatile @Nullable Seen cached;

  MountNotes(ObjectStore store, StateFolder state) {
    this.store = store;
    this.state = state;
  }

  private String url() {
    return state.url() + "/disks";
  }

  /** A match is confirmed in the store, since an operator may have deleted the notes. */
  Optional<Path> find(Predicate<Path> wanted) {
    if (cached instanceof Seen seen
        && isFresh(seen)
        && seen.mountPoints.stream().noneMatch(wanted)) {
      return Optional.empty();
    }
    return remember(read()).stream().filter(wanted).findFirst();
  }

  /** Notes a mount point, unless it has a note. */
  void add(Path mountPoint) {
    if (cached instanceof Seen seen && isFresh(seen) && seen.mountPoints.contains(mountPoint)) {
      return;
    }
    for (ObjectContent last = read(); !remember(last).contains(mountPoint); last = read()) {
      List<Note> all =
          Stream.concat(remember(last).stream(), Stream.of(mountPoint))
              .map(folder -> new Note(folder.toString(), folder.getNameCount()))
              .toList();
      Condition unchanged = last == null ? Condition.IF_ABSENT : new Condition.IfMatch(last.etag());
      try {
        var _ = state.call(() -> store.put(url(), Stored.encode(new Notes(all)), unchanged));
      } catch (StoreException e) {
        if (e.kind() != StoreException.Kind.CONDITION_FAILED) {
          // No doubt about this write may pass for one about a job's output.
          throw new StoreException(
              StoreException.Kind.TRY_AGAIN, String.valueOf(e.getMessage()), e);
        }
      }
    }
  }

  private static boolean isFresh(Seen seen) {
    return System.nanoTime() - seen.atNanos < BELIEVED_FOR_NANOS;
  }

  private @Nullable ObjectContent read() {
    return state.call(() -> store.get(url())).orElse(null);
  }

  private List<Path> remember(@Nullable ObjectContent content) {
    List<Path> read = content == null ? List.of() : mountPoints(content);
    cached = new Seen(read, System.nanoTime());
    return read;
  }

  private List<Path> mountPoints(ObjectContent content) {
    try {
      return Stored.decode(content.bytes(), Notes.class).all().stream()
          .filter(note -> Path.of(note.folder()).getNameCount() == note.mountDepth())
          .map(note -> Path.of(note.folder()))
          .toList();
    } catch (RuntimeException e) {
      throw new StoreException(
          StoreException.Kind.TRY_AGAIN,
          "'disks' in the pool's state is damaged. An operator can delete it.",
          e);
    }
  }
}
