package dev.daybreak.storage.iceberg.commit;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.storage.iceberg.DropNote;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether a job has committed, from a table that does not name it.
 *
 * @param base the table from before any commit of the job; null if there was none
 * @param table the one that has its name now, if any
 */
record CommitEvidence(
    TableHome home,
    JobTrace trace,
    TargetTable.@Nullable Version base,
    @Nullable TableMetadata table) {

  /** What the evidence comes to. */
  enum Finding {
    /** This table, or one of another name, has the job's files. */
    COMMITTED,
    /** The job's table has never had them. */
    UNCOMMITTED,
    /** There was no table, and none has had a commit since. */
    NO_TABLE,
    /** The job's table has left its name without them, and no try can reach it. */
    GONE,
    /** The job's table is gone, or has lost a part of its history that matters. */
    LOST,
    /**
     * The table is younger than the job, and may have been made from the rows of one that the job
     * created. Its whole history then proves nothing.
     */
    MAY_BE_REBUILT
  }

  /** Whether the table's metadata alone shows that the job has made no commit to it. */
  boolean rulesOutCommit() {
    return base != null && table != null && !isReplaced() && JobTrace.isWholeSince(base, table);
  }

  /**
   * It may read manifests, and the catalog's other tables.
   *
   * @param inDoubt whether a try may have committed
   * @param sent whether one was sent, even if it was declined
   * @param sentElsewhere whether a job that found no table may have reached another than this one
   */
  Finding weigh(boolean inDoubt, boolean sent, BooleanSupplier sentElsewhere) {
    if (base != null && isReplaced()) {
      return sent || inDoubt ? follow(base, inDoubt) : Finding.GONE;
    }
    if (base == null
        && (home.dropped().contains(NextVersion.uuidOf(trace.job()).toString())
            || ((sent || inDoubt)
                && home.dropped().stream()
                    .flatMap(uuid -> lastReceipts(uuid).stream())
                    .anyMatch(last -> last.has(trace.job())))
            || (inDoubt
                && sentElsewhere.getAsBoolean()
                && findRenamed(this::hasTakenFiles).isPresent()))) {
      return Finding.COMMITTED;
    }
    if (table == null) {
      return Finding.NO_TABLE;
    }
    boolean whole = JobTrace.isWholeSince(base, table);
    // A table that was renamed to a free name has the folder of its old one.
    if ((base != null || trace.sharesFolderWith(table))
        && (trace.hasManifestIn(table) || (!whole && trace.hasLiveFileIn(table)))) {
      return Finding.COMMITTED;
    }
    if (inDoubt && (!whole || (base == null && home.showsCreationBy(trace)))) {
      return Finding.LOST;
    }
    if (base == null && table.snapshots().isEmpty()) {
      return Finding.NO_TABLE;
    }
    return base == null && inDoubt ? Finding.MAY_BE_REBUILT : Finding.UNCOMMITTED;
  }

  private boolean isReplaced() {
    return base != null && (table == null || !base.uuid().equals(String.valueOf(table.uuid())));
  }

  /** Asks the table of that UUID, wherever it is now, or what its drop has left of it. */
  private Finding follow(TargetTable.Version base, boolean inDoubt) {
    Optional<Receipts> last = lastReceipts(base.uuid());
    if (last.filter(receipts -> receipts.has(trace.job())).isPresent()) {
      return Finding.COMMITTED;
    }
    Predicate<TableMetadata> sought =
        other -> base.uuid().equals(other.uuid()) || hasTakenFiles(other);
    Optional<TableMetadata> moved;
    try {
      // A rename may carry it past one search.
      moved =
          findRenamed(sought).or(() -> last.isPresent() ? Optional.empty() : findRenamed(sought));
    } catch (JobException incomplete) {
      // That its table has gone excuses an unknown outcome, so a job in doubt waits for no search.
      if (!inDoubt) {
        throw incomplete;
      }
      return Finding.LOST;
    }
    if (moved.orElse(null) instanceof TableMetadata other) {
      if (hasTakenFiles(other)) {
        return Finding.COMMITTED;
      }
      // A try that is under way would land if the table got its name back.
      return !inDoubt && JobTrace.isWholeSince(base, other) ? Finding.GONE : Finding.LOST;
    }
    Receipts receipts = last.or(() -> lastReceipts(base.uuid())).orElse(null);
    if (receipts != null && receipts.has(trace.job())) {
      return Finding.COMMITTED;
    }
    return receipts != null && receipts.goBackTo(base.receipt()) ? Finding.GONE : Finding.LOST;
  }

  private Optional<Receipts> lastReceipts(String uuid) {
    return home.dropNote(trace, uuid).map(DropNote::receipts);
  }

  /** The job's own manifests may have expired, but a table that has its commit has left some. */
  private Optional<TableMetadata> findRenamed(Predicate<TableMetadata> test) {
    return trace.io().metadataFiles(trace.root()).isEmpty()
        ? Optional.empty()
        : home.findRenamed(test);
  }

  private boolean hasTakenFiles(TableMetadata other) {
    return trace.isNamedIn(other)
        || (trace.sharesFolderWith(other)
            && StoreIo.about(trace.root(), () -> trace.hasLiveFileIn(other)));
  }
}
