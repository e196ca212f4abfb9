package dev.daybreak.storage.iceberg.commit;

import static java.util.Comparator.comparingLong;

import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableRead;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.metadata.Manifests;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;

/** What has become of the rows that a job committed to a table. */
public enum CommittedRows {
  /** The job's commit is the table's latest. */
  LATEST,
  /**
   * Others have committed since, but took none of its rows, and added none to a partition that it
   * replaced.
   */
  INTACT,
  /** Some may be gone, or the table can no longer show that they are not. */
  CHANGED;

  /**
   * Looks at the table now.
   *
   * @param isOwn the other jobs whose later commits do not count, such as those of its script
   * @param check throws for a place that the caller may not use
   */
  public static CommittedRows of(
      String job,
      Predicate<String> isOwn,
      String url,
      ObjectStore store,
      Catalog catalog,
      Consumer<String> check) {
    return look(url, store, catalog, check, (table, io) -> of(job, isOwn, table, io))
        .orElse(CHANGED);
  }

  /** Whether these jobs, and no others, have changed a table since it was read. */
  public static boolean isOnlyChangedBy(
      Predicate<String> isOwn,
      TableRead read,
      ObjectStore store,
      Catalog catalog,
      Consumer<String> check) {
    return look(
            read.url(), store, catalog, check, (table, _) -> isOnlyChangedBy(isOwn, read, table))
        .orElse(false);
  }

  private static boolean isOnlyChangedBy(
      Predicate<String> isOwn, TableRead read, TableMetadata table) {
    Predicate<Snapshot> ofOthers = ofOthers(isOwn);
    // A rollback shows only among the ancestors, and what a replacement has cut off only among all.
    Optional<Snapshot> lastOfOthers =
        ancestorsOf(table)
            .filter(ofOthers.or(each -> Objects.equals(read.snapshot(), each.snapshotId())))
            .findFirst()
            .or(
                () ->
                    table.snapshots().stream()
                        .filter(ofOthers)
                        .max(
                            comparingLong(Snapshot::sequenceNumber)
                                .thenComparingLong(Snapshot::timestampMillis)));
    return read.uuid().equals(String.valueOf(table.uuid()))
        && read.revision() instanceof TableRead.Revision then
        && hasOnlyOwnVersions(isOwn, then, table)
        && Objects.equals(read.snapshot(), lastOfOthers.map(Snapshot::snapshotId).orElse(null));
  }

  /**
   * Whether a table shows that others than these jobs may have changed its rows or columns since it
   * was read.
   */
  public static boolean isAlsoChangedByOthers(
      Predicate<String> isOwn,
      TableRead read,
      ObjectStore store,
      Catalog catalog,
      Consumer<String> check) {
    return look(
            read.url(),
            store,
            catalog,
            check,
            (table, _) -> isAlsoChangedByOthers(isOwn, read, table))
        .orElse(false);
  }

  private static boolean isAlsoChangedByOthers(
      Predicate<String> isOwn, TableRead read, TableMetadata table) {
    return read.uuid().equals(String.valueOf(table.uuid()))
        && read.revision() instanceof TableRead.Revision then
        && !hasOnlyOwnVersions(isOwn, then, table)
        && (!Objects.equals(then.schema(), table.currentSchemaId())
            || ancestorsOf(table)
                .takeWhile(each -> !Objects.equals(read.snapshot(), each.snapshotId()))
                .anyMatch(ofOthers(isOwn)));
  }

  private static Predicate<Snapshot> ofOthers(Predicate<String> isOwn) {
    return each -> !(NextVersion.jobOf(each) instanceof String job && isOwn.test(job));
  }

  /** From the current snapshot back. */
  private static Stream<Snapshot> ancestorsOf(TableMetadata table) {
    return Stream.ofNullable(table.currentSnapshot())
        .flatMap(
            current ->
                StreamSupport.stream(
                    SnapshotUtil.ancestorsOf(current.snapshotId(), table::snapshot).spliterator(),
                    false));
  }

  /** Another engine's change leaves a version, but no receipt. */
  private static boolean hasOnlyOwnVersions(
      Predicate<String> isOwn, TableRead.Revision since, TableMetadata table) {
    List<String> jobs =
        Receipts.of(table).jobs().stream().takeWhile(job -> !job.equals(since.receipt())).toList();
    long between =
        table.previousFiles().reversed().stream()
            .takeWhile(version -> version.timestampMillis() != since.millis())
            .count();
    return between < jobs.size()
        && jobs.stream().allMatch(isOwn)
        && Receipts.of(table).goBackTo(since.receipt());
  }

  private static <T> Optional<T> look(
      String url,
      ObjectStore store,
      Catalog catalog,
      Consumer<String> check,
      BiFunction<TableMetadata, StoreIo, T> question) {
    String root = IcebergUrl.place(url);
    StoreIo io = StoreIo.below(root, store, check);
    return io.briefly(
        root,
        () ->
            catalog
                .homeOf(url, io)
                .current()
                .map(version -> question.apply(version.metadata(), io)));
  }

  private static CommittedRows of(
      String job, Predicate<String> isOwn, TableMetadata table, StoreIo io) {
    Snapshot current = table.currentSnapshot();
    if (current == null) {
      return CHANGED;
    }
    boolean onlyOwnSince = true;
    for (Snapshot commit : SnapshotUtil.ancestorsOf(current.snapshotId(), table::snapshot)) {
      if (job.equals(NextVersion.jobOf(commit))) {
        if (onlyOwnSince) {
          return LATEST;
        }
        return isIntact(job, commit, table, io) ? INTACT : CHANGED;
      }
      onlyOwnSince &= NextVersion.jobOf(commit) instanceof String other && isOwn.test(other);
    }
    return CHANGED;
  }

  private static boolean isIntact(String job, Snapshot commit, TableMetadata table, StoreIo io) {
    List<ManifestFile> later = new ArrayList<>();
    for (ManifestFile manifest : Manifests.of(table, table.currentSnapshot(), io)) {
      if (manifest.content() == ManifestContent.DELETES) {
        if (manifest.sequenceNumber() > commit.sequenceNumber()) {
          return false;
        }
      } else if (manifest.sequenceNumber() >= commit.sequenceNumber()) {
        later.add(manifest);
      }
    }
    List<DataFile> own = new ArrayList<>();
    long live =
        count(
            later,
            table,
            io,
            file ->
                file.location().contains("/data/" + job + "/")
                    && own.add((DataFile) file.copyWithoutStats()));
    if (live != Manifests.stated(commit, SnapshotSummary.ADDED_FILES_PROP)) {
      return false;
    }
    return !commit.summary().containsKey(SnapshotSummary.REPLACE_PARTITIONS_PROP)
        || (own.stream().allMatch(file -> file.specId() == table.defaultSpecId())
            && live == count(later, table, io, new WrittenPartitions(own, table)));
  }

  private static long count(
      List<ManifestFile> manifests,
      TableMetadata table,
      StoreIo io,
      Predicate<ContentFile<?>> test) {
    return manifests.stream()
        .mapToLong(each -> Manifests.liveFiles(each, table, io, test).size())
        .sum();
  }
}
