package dev.daybreak.coordinator.disks;

import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The mount points that releases up to 0.3.0 noted in {@code state}. Nothing writes them now. They
 * are read because a disk that is unmounted during the upgrade gets no marker.
 */
final class OldDiskNotes {
  record Notes(List<Note> all) {}

  /**
   * A folder that the pool used.
   *
   * @param mountDepth the number of names in the path of its file system's mount point
   */
  record Note(String folder, int mountDepth) {}

  private final ObjectStore store;
  private final StateFolder state;
  private volatile @Nullable List<Path> cached;

  OldDiskNotes(ObjectStore store, StateFolder state) {
    this.store = store;
    this.state = state;
  }

  private String url() {
    return state.url() + "/disks";
  }

  /** A match is confirmed in the store, since an operator may have deleted the notes. */
  Optional<Path> find(Predicate<Path> wanted) {
    if (cached instanceof List<Path> known && known.stream().noneMatch(wanted)) {
      return Optional.empty();
    }
    List<Path> read = state.call(() -> store.get(url())).map(this::mountPoints).orElse(List.of());
    cached = read;
    return read.stream().filter(wanted).findFirst();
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
