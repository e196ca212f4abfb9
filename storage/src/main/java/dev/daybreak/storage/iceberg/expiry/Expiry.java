package dev.daybreak.storage.iceberg.expiry;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.Races;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.TableNeeds;
import dev.daybreak.storage.iceberg.commit.JobTrace;
import dev.daybreak.storage.iceberg.commit.NextVersion;
import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.iceberg.commit.Targets;
import dev.daybreak.storage.iceberg.metadata.Draft;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.rest.CatalogEntry;
import dev.daybreak.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Expires a table's snapshots. Which ones is decided first, and logged, so that a second try
 * removes no others, and can finish deleting the files of those that the first has removed.
 *
 * <p>Invariant: a file is deleted only after a look has shown the table without its snapshot. An
 * old look lacks it too, so a folder's must have this job's receipt. In a catalog a racing commit
 * can erase that, so there an earlier version must have the snapshot. A snapshot stays if an
 * unfinished job has pinned a file that would go with it, or if it is not older than the base of an
 * unfinished commit, which needs it to judge conflicts and its own outcome.
 */
public final class Expiry {
  /** A snapshot, and the list that leads to its files. */
  public record Expired(long id, @Nullable String manifestList) {}

  /** What is null is as the table's properties say. */
  public record Rule(
      @Nullable Long olderThanMillis, @Nullable Integer retainLast, List<Long> snapshots) {}

  private final StoreIo io;
  private final String root;
  private final String uuid;
  private TableHome home;

  /** The version from which this call has removed snapshots. */
  private @Nullable DeadFiles before;

  public Expiry(
      Catalog catalog, ObjectStore store, Consumer<String> check, String url, String uuid) {
    root = IcebergUrl.place(url);
    io = StoreIo.below(root, store, check);
    this.uuid = uuid;
    home = catalog.homeOf(url, io);
  }

  private Optional<TableHome.Version> own(Optional<TableHome.Version> found) {
    return found.filter(version -> uuid.equals(String.valueOf(version.metadata().uuid())));
  }

  /** The snapshots that the rule expires, by the library's reading of it. No tag or branch goes. */
  public List<Expired> choose(Rule rule) {
    return io.briefly(
        root,
        () ->
            own(home.current()).stream().flatMap(found -> choose(rule, found.metadata())).toList());
  }

  private Stream<Expired> choose(Rule rule, TableMetadata table) {
    try {
      ExpireSnapshots expiry = new Draft(io, table).table().expireSnapshots();
      if (rule.olderThanMillis != null) {
        expiry.expireOlderThan(rule.olderThanMillis);
      }
      if (rule.retainLast != null) {
        expiry.retainLast(rule.retainLast);
      }
      rule.snapshots.forEach(expiry::expireSnapshotId);
      return expiry.apply().stream()
          .map(each -> new Expired(each.snapshotId(), each.manifestListLocation()));
    } catch (IllegalArgumentException | ValidationException e) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, e.getMessage() + ".");
    }
  }

  /**
   * Removes those of the snapshots that nothing needs, and deletes their files.
   *
   * @param use asked before the commit, and again before any file is deleted
   */
  public void run(List<Expired> chosen, Supplier<TableNeeds> use, Attempt attempt) {
    boolean again = attempt.mayHaveActed();
    Races.until(root, () -> io.briefly(root, () -> isDone(chosen, use, attempt, again)));
  }

  private boolean isDone(
      List<Expired> chosen, Supplier<TableNeeds> use, Attempt attempt, boolean again) {
    TableHome.Version current = own(home.settled()).orElse(null);
    if (current == null) {
      if (attempt.mayHaveActed() && followRename(attempt)) {
        return false;
      }
      var _ = Races.refusalOf(() -> home.deleteSeenStraysOf(new JobTrace(io, root, attempt.job())));
      // Its snapshots have gone with it.
      return true;
    }
    if (Targets.obstacle(current, root) instanceof JobException obstacle) {
      throw obstacle;
    }
    TableMetadata table = current.metadata();
    var files = new DeadFiles(io, root, table);
    TableNeeds needed = use.get();
    List<Snapshot> removable = removable(chosen, table, needed, files);
    if (again
        && chosen.stream().filter(each -> table.snapshot(each.id) != null).count()
            > removable.size()) {
      // An earlier try's request would still remove what has been tagged or pinned since.
      home.stopEarlierTries(current);
    }
    if (!removable.isEmpty()) {
      TableMetadata next =
          TableMetadata.buildFrom(table)
              .removeSnapshots(removable)
              .setProperties(Map.of(Receipts.KEY, Receipts.of(table).with(attempt.job())))
              .build();
      var change = new TableHome.Next(next, next.changes());
      if (home instanceof CatalogEntry && files.mayDelete()) {
        RacingTags.noteRemoval(io, root, table, removable);
      }
      home.prepare(
          current,
          change,
          new JobTrace(io, root, attempt.job()),
          NextVersion.uuidOf(attempt.job()),
          attempt);
      attempt.confirm();
      before = files;
      var _ = home.commit(current, change);
      attempt.accepted();
      return false;
    }
    return isCleared(chosen, current, needed, attempt);
  }

  /** Its racing tags must be put back, whatever its name is by now. False if it is not found. */
  private boolean followRename(Attempt attempt) {
    if (!(home instanceof CatalogEntry entry)
        || entry.dropNote(new JobTrace(io, root, attempt.job()), uuid).isPresent()) {
      return false;
    }
    try {
      // A rename may carry it past one search.
      Optional<CatalogEntry> moved = entry.movedTo(uuid).or(() -> entry.movedTo(uuid));
      home = moved.orElse(entry);
      return moved.isPresent();
    } catch (JobException _) {
      // Another table's trouble must not hold the statement up.
      return false;
    }
  }

  /**
   * For a statement that has ended: removes no snapshot. Returns whether a job still keeps files.
   */
  public boolean sweep(List<Expired> chosen, Supplier<TableNeeds> use, String job) {
    var attempt = new Attempt(job, true);
    Races.until(
        root,
        () ->
            io.briefly(
                root,
                () ->
                    own(home.settled())
                        .map(current -> isCleared(chosen, current, use.get(), attempt))
                        .orElse(true)));
    return new SparedFiles(io, root, job).sweep(home, use);
  }

  /** Deletes the files of those that are gone. False if the table must be looked at again. */
  private boolean isCleared(
      List<Expired> chosen, TableHome.Version current, TableNeeds needed, Attempt attempt) {
    home.announce(current);
    TableMetadata table = current.metadata();
    List<Snapshot> gone =
        chosen.stream()
            .filter(each -> table.snapshot(each.id) == null && each.manifestList != null)
            .map(each -> snapshotOf(each.id, each.manifestList))
            .toList();
    if (!(home instanceof CatalogEntry entry)) {
      if (Receipts.of(table).has(attempt.job())) {
        delete(gone, List.of(), table, needed, attempt);
      }
      return true;
    }
    var tags = new RacingTags(io, root, table);
    gone = gone.stream().filter(tags::hasFiles).toList();
    Set<String> unseen = tags.search(gone, entry.aroundExpiries());
    if (tags.restored(home.nowMillis()) instanceof TableHome.Next restored) {
      attempt.confirm();
      var _ = home.commit(current, restored);
      return false;
    }
    if (Collections.disjoint(unseen, DeadFiles.listsOf(gone))) {
      delete(
          gone,
          tags.whole(unseen.stream().map(list -> snapshotOf(0, list))),
          table,
          needed,
          attempt);
      tags.deleteSpentNotes();
    }
    return true;
  }

  private void delete(
      List<Snapshot> gone,
      List<Snapshot> mayReturn,
      TableMetadata table,
      TableNeeds needed,
      Attempt attempt) {
    attempt.confirm();
    // A job that was being planned during the commit has since pinned its files.
    if (new DeadFiles(io, root, table)
        .delete(
            gone,
            Nodes.concat(table.snapshots(), mayReturn),
            needed::among,
            new SparedFiles(io, root, attempt.job()))) {
      attempt.askForSweep();
    }
    if (before != null) {
      before.deleteStatistics(table);
    }
  }

  private List<Snapshot> removable(
      List<Expired> chosen, TableMetadata table, TableNeeds use, DeadFiles files) {
    if (use.allSnapshots()) {
      return List.of();
    }
    Set<Long> ids = chosen.stream().map(Expired::id).collect(Collectors.toCollection(HashSet::new));
    table.refs().values().stream().map(SnapshotRef::snapshotId).forEach(ids::remove);
    for (TargetTable.Version base : use.bases()) {
      if (base.uuid().equals(uuid)) {
        // Version 1 of the format numbers no snapshot, so there all stay.
        table.snapshots().stream()
            .filter(
                each ->
                    each.sequenceNumber() >= base.sequence()
                        || Objects.equals(each.snapshotId(), base.snapshot()))
            .forEach(each -> ids.remove(each.snapshotId()));
      }
    }
    Map<Boolean, List<Snapshot>> goes =
        table.snapshots().stream()
            .collect(Collectors.partitioningBy(each -> ids.contains(each.snapshotId())));
    List<Snapshot> removable = new ArrayList<>(requireNonNull(goes.get(true)));
    removable.removeAll(files.holding(use.files(), removable, requireNonNull(goes.get(false))));
    return removable;
  }

  private static Snapshot snapshotOf(long id, @Nullable String manifestList) {
    return SnapshotParser.fromJson(
        JsonUtil.mapper()
            .createObjectNode()
            .put("snapshot-id", id)
            .put("timestamp-ms", 0)
            .put("manifest-list", manifestList)
            .toString());
  }
}
