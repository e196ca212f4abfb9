package dev.daybreak.storage.iceberg.warehouse;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.DropNote;
import dev.daybreak.storage.iceberg.Races;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.TableNeeds;
import dev.daybreak.storage.iceberg.commit.NextVersion;
import dev.daybreak.storage.iceberg.commit.Targets;
import dev.daybreak.storage.iceberg.expiry.DeadFiles;
import dev.daybreak.storage.iceberg.expiry.SparedFiles;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.ObjectInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Drops a table that has no catalog, and deletes its files. Any number of leaders may be at it.
 *
 * <p>A last version, the tombstone, drops the table, as a commit that races with its writers. It is
 * deleted last, so whoever finds it can finish the work. See {@link DropMarks} for late requests.
 *
 * @param use asked once the table is gone, so that no job can pin it any more. Null for a statement
 *     that only finds a drop unfinished: it leaves all data files to the sweep of the one that
 *     drops
 */
public record FolderDrop(StoreIo io, String root, String uuid, @Nullable Supplier<TableNeeds> use) {
  private FolderDrop(StoreIo io, String root, String uuid) {
    this(io, root, uuid, null);
  }

  private SparedFiles spared() {
    return new SparedFiles(io, root, uuid);
  }

  void run(Attempt attempt) {
    Races.until(root, () -> io.briefly(root, () -> isGone(attempt)));
    List<ObjectInfo> left = io.metadataFiles(root);
    if (spared().existAmong(left)) {
      attempt.askForSweep();
    }
    // The mark decides, since a refusal may have answered a second copy of the tombstone.
    DropMarks marks = DropMarks.among(left);
    if (marks.numbers().get(uuid) instanceof Integer number
        && DropNote.at(io, root + "/metadata/" + DropMarks.nameFor(number, uuid)).orElse(null)
            instanceof DropNote note
        && !note.job().isEmpty()) {
      if (!note.job().equals(attempt.job())) {
        throw Attempt.conflict(root);
      }
      attempt.accepted();
    }
  }

  /**
   * Stops every creation of a table that is under way, by creating one that is already dropped.
   *
   * @return false if there is a table, or there has just been one
   */
  static boolean useUpNumber(StoreIo io, String root, String job) {
    TableMetadata last =
        TableMetadata.newTableMetadata(
            new Schema(),
            PartitionSpec.unpartitioned(),
            root,
            Map.of(DropMarks.TOMBSTONE_KEY, job, NextVersion.CREATOR_KEY, job));
    return io.briefly(
        root,
        () -> {
          var home = new TableFolder(io, root);
          if (home.settled().isPresent()) {
            return false;
          }
          if (home.tombstone() instanceof TableHome.Version unfinished) {
            var _ =
                new FolderDrop(io, root, unfinished.metadata().uuid())
                    .isGone(new Attempt(job, false));
            return false;
          }
          var _ = home.commit(null, new TableHome.Next(last, last.changes()));
          // The number may have been free only since its table has moved on, and cleaned it up.
          return new FolderDrop(io, root, last.uuid()).isGone(new Attempt(job, false))
              && home.current().isEmpty();
        });
  }

  /**
   * Finishes a {@link #useUpNumber} that broke off, if the last look at the folder has found one.
   */
  static void finishUsingUp(TableFolder seen, StoreIo io, String root, String job) {
    if (seen.tombstone() instanceof TableHome.Version left
        && left.metadata().schema().columns().isEmpty()) {
      var drop = new FolderDrop(io, root, left.metadata().uuid());
      var _ = io.briefly(root, () -> drop.isGone(new Attempt(job, false)));
    }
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
      attempt.confirm();
      var _ = home.commit(current, new TableHome.Next(last, last.changes()));
      attempt.accepted();
      return false;
    }
    // A deposed leader does not know the next one's jobs.
    attempt.confirm();
    finish(home);
    return true;
  }

  /**
   * For a job that has ended, whose tombstone may have landed since, or landed again. Returns
   * whether files are left that a job needs.
   */
  public boolean sweep() {
    var _ =
        io.briefly(
            root,
            () -> {
              var home = new TableFolder(io, root);
              var _ = home.settled();
              finish(home);
              return true;
            });
    return spared().sweep(new TableFolder(io, root), requireNonNull(use));
  }

  private void finish(TableFolder home) {
    if (home.tombstoneOf(uuid).orElse(null) instanceof TableHome.Version tombstone) {
      home.mark(tombstone);
      home.deleteVersions(tombstone, false);
      TableMetadata table = tombstone.metadata();
      var files = new DeadFiles(io, root, table);
      var _ = files.delete(table.snapshots(), List.of(), this::neededAmong, spared());
      files.deleteStatistics(null);
      home.deleteVersions(tombstone, true);
      home.deleteStaleHint();
    }
  }

  /** All, if that cannot be told just now. */
  private Set<String> neededAmong(Set<String> files) {
    try {
      return use == null ? files : use.get().among(files);
    } catch (JobException _) {
      return files;
    }
  }
}
