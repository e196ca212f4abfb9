package dev.daybreak.storage.iceberg;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import org.apache.iceberg.TableMetadata;

/**
 * Drops a table that has no catalog, and deletes its files. Any number of leaders may be at it.
 *
 * <p>A last version, the tombstone, drops the table, as a commit that races with its writers. It is
 * deleted last, so whoever finds it can finish the work. See {@link DropMarks} for late requests.
 */
record FolderDrop(StoreIo io, String root, String uuid) {
  void run(Attempt attempt) {
    Races.until(root, () -> io.briefly(root, () -> isGone(attempt)));
  }

  private boolean isGone(Attempt attempt) {
    var home = new TableFolder(io, root);
    TableHome.Version current = home.settled().orElse(null);
    if (current != null && uuid.equals(String.valueOf(current.metadata().uuid()))) {
      if (!current.writable()) {
        throw requireNonNull(Targets.obstacle(current, root));
      }
      TableMetadata last =
          TableMetadata.buildFrom(current.metadata())
              .setProperties(Map.of(DropMarks.TOMBSTONE_KEY, attempt.job()))
              .build();
      var _ = home.commit(current, new TableHome.Next(last, last.changes()));
      attempt.accepted();
      return false;
    }
    if (home.tombstone() instanceof TableHome.Version tombstone
        && uuid.equals(String.valueOf(tombstone.metadata().uuid()))) {
      home.mark(tombstone);
      home.deleteVersions(tombstone, false);
      TableMetadata table = tombstone.metadata();
      new DeadFiles(io, root, table).delete(table.snapshots(), List.of());
      home.deleteVersions(tombstone, true);
    }
    return true;
  }
}
