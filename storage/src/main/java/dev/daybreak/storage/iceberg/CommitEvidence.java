package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TargetTable;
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
   */
  Finding weigh(boolean inDoubt, boolean sent) {
    if (isReplaced()) {
      return (sent || inDoubt) && isReplacedByRenaming(inDoubt) ? Finding.COMMITTED : Finding.LOST;
    }
    if (base == null
        && (home.hasDropped(NextVersion.uuidOf(trace.job()).toString())
            || (inDoubt && isRenamed()))) {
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

  /** That its table has gone excuses an unknown outcome, so a job in doubt waits for no search. */
  private boolean isReplacedByRenaming(boolean inDoubt) {
    try {
      return isRenamed();
    } catch (JobException incomplete) {
      if (!inDoubt) {
        throw incomplete;
      }
      return false;
    }
  }

  /**
   * Whether a table of another name has the commit. The job's own manifests may have expired, but
   * that table has left some.
   */
  private boolean isRenamed() {
    return !trace.io().metadataFiles(trace.root()).isEmpty()
        && home.hasRenamed(this::hasTakenFiles);
  }

  private boolean hasTakenFiles(TableMetadata other) {
    return trace.isNamedIn(other)
        || (trace.sharesFolderWith(other)
            && StoreIo.about(trace.root(), () -> trace.hasLiveFileIn(other)));
  }
}
