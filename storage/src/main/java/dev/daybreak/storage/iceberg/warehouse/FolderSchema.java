package dev.daybreak.storage.iceberg.warehouse;

import dev.daybreak.plan.NameCase;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Directory;
import dev.daybreak.storage.iceberg.Slot;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.iceberg.metadata.SideBySide;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.rest.RESTUtil;

/**
 * A warehouse's schema.
 *
 * <p>Invariant: nothing is created in one that has been dropped. A creator leaves a file in its own
 * folder, and then reads the schema's. A dropper marks that as closing, and then stops the
 * creations in every folder. So one sees the other, and a creator that sees the mark removes it,
 * which spoils the condition of the drop.
 *
 * <p>In the same way, the creators of names that differ only in case stop each other.
 */
final class FolderSchema implements Slot<Map<String, String>> {
  private static final String CLOSING = "daybreak.closing";

  private final Warehouse warehouse;
  private final String name;
  private final StoreIo io;
  private final SlotFile<Map<String, String>> file;
  private Content<Map<String, String>> seen = new Content<>(Optional.empty(), Receipts.parse(null));

  FolderSchema(Warehouse warehouse, String name, StoreIo io, SlotFile<Map<String, String>> file) {
    this.warehouse = warehouse;
    this.name = name;
    this.io = io;
    this.file = file;
  }

  @Override
  public Content<Map<String, String>> look() {
    seen = file.look();
    return seen;
  }

  @Override
  public void send(Content<Map<String, String>> next, Attempt attempt) {
    if (next.value().isEmpty()) {
      Map<String, String> closing =
          RESTUtil.merge(seen.value().orElseThrow(), Map.of(CLOSING, "true"));
      var marked = new Content<>(Optional.of(closing), seen.receipts());
      file.send(marked, attempt);
      if (!look().value().equals(marked.value())
          || SideBySide.map(warehouse.names(name), each -> stopAll(folderOf(each), attempt))
              .contains(false)) {
        throw overtaken();
      }
    } else if (seen.value().isEmpty()) {
      claimSpelling();
    }
    file.send(next, attempt);
  }

  /**
   * Of a name's spellings, only the one that was claimed last can be created: a creator first
   * spoils the condition of the last claimant.
   */
  private void claimSpelling() {
    SlotFile<String> claim = warehouse.spellingOf(name);
    Content<String> last = claim.look();
    if (last.value().orElse(name) instanceof String other
        && !other.equals(name)
        && NameCase.same(other, name)) {
      FolderSchema twin = warehouse.schema(other, warehouse.unchecked());
      if (twin.get().isPresent()) {
        throw Attempt.conflict(name);
      }
      twin.file.fence(twin.seen);
    }
    claim.fence(new Content<>(Optional.of(name), last.receipts()));
  }

  /** For a table or a view that is about to be created in this folder, with these grants. */
  void admit(String folder, StoreIo creator, Attempt attempt) {
    keepOpenFor(folder);
    String own = lastOf(folder);
    var granted = new StoreIo(creator.store(), creator.files().check());
    for (String other : warehouse.names(name)) {
      if (NameCase.same(own, other)
          && !ObjectStores.real(folderOf(other)).equals(ObjectStores.real(folder))
          && !stopTableAndView(granted, folderOf(other), attempt)) {
        throw Attempt.conflict(name + "." + other);
      }
    }
  }

  /** The same for a function, whose name is always in lower case. */
  void keepOpenFor(String folder) {
    var properties =
        new HashMap<>(get().orElseThrow(() -> Directory.noSchema(name + "." + lastOf(folder))));
    if (properties.remove(CLOSING) != null) {
      file.fence(new Content<>(Optional.of(properties), seen.receipts()));
    }
  }

  private boolean stopAll(String folder, Attempt attempt) {
    var own = new StoreIo(io.store(), io.files().check());
    return stopTableAndView(own, folder, attempt)
        && FolderView.stopCreations(StoredSql.Kind.FUNCTION, own, folder);
  }

  private static boolean stopTableAndView(StoreIo io, String folder, Attempt attempt) {
    var table = new TableFolder(io, folder);
    if (!FolderView.stopCreations(StoredSql.Kind.VIEW, io, folder)
        || !table.stopCreations(attempt.job())) {
      return false;
    }
    FolderDrop.finishUsingUp(table, io, folder, attempt.job());
    return true;
  }

  private String folderOf(String last) {
    return StoreIo.plain(warehouse.folderOf(name + "." + last));
  }

  private static String lastOf(String folder) {
    return folder.substring(folder.lastIndexOf('/') + 1);
  }

  private StoreException overtaken() {
    return new StoreException(
        StoreException.Kind.CONDITION_FAILED,
        "Another writer is using the schema %s.".formatted(name));
  }
}
