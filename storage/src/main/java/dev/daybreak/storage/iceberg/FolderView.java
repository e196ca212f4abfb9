package dev.daybreak.storage.iceberg;

import dev.daybreak.storage.store.StoreException;
import java.util.Optional;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;

/**
 * A warehouse's view, which lies in the folder that a table of its name would have.
 *
 * <p>Invariant: a folder never has both. No write can be conditional on another file, so the
 * creator of either first spoils the condition of the other's write, which may be under way. A
 * view's uses up the number of the next table's first version. A table's, if it starts above such a
 * number, writes the view's file again.
 */
final class FolderView implements Slot<ViewMetadata> {
  private final StoreIo io;
  private final String root;
  private final SlotFile<ViewMetadata> file;
  private Content<ViewMetadata> seen = new Content<>(Optional.empty(), Receipts.parse(null));

  FolderView(StoreIo io, String folder) {
    this.io = io;
    root = StoreIo.plain(folder);
    file = fileOf(StoredSql.Kind.VIEW, io, folder);
  }

  static SlotFile<ViewMetadata> fileOf(StoredSql.Kind kind, StoreIo io, String folder) {
    return new SlotFile<>(
        io,
        "%s/metadata/%s.json".formatted(folder, kind.word()),
        ViewMetadataParser::fromJson,
        ViewMetadataParser::toJson,
        Optional::empty);
  }

  @Override
  public Content<ViewMetadata> look() {
    seen = file.look();
    return seen;
  }

  @Override
  public void send(Content<ViewMetadata> next, Attempt attempt) {
    if (seen.value().isEmpty()) {
      file.fence(seen);
      if (!file.look().equals(seen) || !FolderDrop.useUpNumber(io, root, attempt.job())) {
        throw new StoreException(
            StoreException.Kind.CONDITION_FAILED, "Another writer has taken %s.".formatted(root));
      }
    }
    file.send(next, attempt);
  }

  /** Fails if there is a view, and stops the creation of one that is under way. */
  void makeWayForTable() {
    if (look().value().isPresent()) {
      throw Directory.isView(root);
    }
    if (file.exists()) {
      file.fence(seen);
    }
  }
}
