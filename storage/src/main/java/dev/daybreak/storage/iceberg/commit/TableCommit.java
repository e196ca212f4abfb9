package dev.daybreak.storage.iceberg.commit;

import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * One call to commit a job's files to a table. A commit makes the next version, on condition that
 * the table is still as it was seen.
 *
 * <p>Invariant: version n + 1 is built only on a version n that surely has never had the job's
 * files. So any number of tries, by any number of leaders at once, commit at most once.
 *
 * <p>Invariant: the job has committed only if a table is seen to have its snapshot or its files. It
 * is rejected only if no try had an effect, and none that is under way can have one.
 */
public final class TableCommit {
  /** After so many lost races, the caller pauses. */
  private static final int MAX_RACES = 10;

  /** A conflict that leaves the table as it was is no race. These pauses take about 13 s. */
  private static final int MAX_STANDSTILLS = 8;

  private static final Duration FIRST_PAUSE = Duration.ofMillis(50);

  /** What tries may have done, the least first. */
  public enum Doubt {
    NONE,
    /** One was declined, but that may have answered a proxy's second copy. A look will tell. */
    DECLINED,
    /** One was taken, which does not prove that it became current. No reply was lost. */
    ANSWERED,
    /** One may have committed, but none is under way. */
    PAST,
    /** One may have committed, or may yet. */
    LIVE
  }

  /** How a call ended. */
  public sealed interface Outcome {}

  /** What a look for an earlier commit has found. */
  public sealed interface Recalled {}

  /** The table shows that there was none. */
  public record Uncommitted() implements Recalled {}

  /** The table has, or has had, the job's files. */
  public record Committed() implements Outcome, Recalled {}

  /** It never has, and never will but for a later call. */
  public record Rejected(JobException cause) implements Outcome {}

  /**
   * It may have had them, and no longer shows whether it did.
   *
   * @param firstWriter if the doubt is only that the table may have been rebuilt from the job's
   *     rows, the job that gave it its first
   */
  public record Untraceable(@Nullable String firstWriter) implements Outcome, Recalled {}

  /**
   * A later call may tell.
   *
   * @param own what this call's own tries may have done
   */
  public record Unsettled(JobException cause, Doubt own) implements Outcome {}

  /** What has become of the last commit that was sent. */
  private enum Sent {
    NOTHING,
    /** The table has yet to show. Even a refusal may answer a proxy's second copy of it. */
    UNSEEN,
    SEEN;

    Sent seen() {
      return this == UNSEEN ? SEEN : this;
    }
  }

  /** Why a try surely had no effect, and the version that it built on. */
  private record Decline(StoreException cause, String version) {}

  private final StoreIo io;
  private final String url;
  private final String root;
  private final String job;
  private final TableHome home;
  private final JobTrace trace;
  private final SentCommits sentCommits;
  private Doubt earlier = Doubt.NONE;
  private Doubt own = Doubt.NONE;
  private @Nullable String rival;
  private BooleanSupplier stillLeads = () -> true;

  private Sent sent = Sent.NOTHING;

  /** Whether the last look has shown that no try has committed so far. */
  private boolean uncommitted;

  private @Nullable Decline declined;
  private int standstills;
  private int versionsBuilt;
  private boolean mayHaveCreated;

  /** Takes a check that throws for a place that may not be written. */
  public TableCommit(
      ObjectStore store, Catalog catalog, String url, String job, Consumer<String> check) {
    this.url = url;
    root = IcebergUrl.place(url);
    io = StoreIo.below(root, store, check);
    this.job = job;
    home = catalog.homeOf(url, io);
    trace = new JobTrace(io, root, job);
    sentCommits = new SentCommits(trace);
  }

  /** Takes a job whose first commit to a table is known to be no rebuilding of an earlier one. */
  public TableCommit vouchingFor(@Nullable String firstWriter) {
    rival = firstWriter;
    return this;
  }

  /** Takes a call that proves that no other leader has taken over before it. */
  public TableCommit asLongAs(BooleanSupplier leads) {
    stillLeads = leads;
    return this;
  }

  /**
   * Begins a {@link SentCommits} list, for a job that surely has not committed, and gives its key.
   */
  public String beginList() {
    return sentCommits.begin();
  }

  /**
   * Commits unless that has been done. It is called once.
   *
   * @param files asked after each look at the table, so that one which throws once the job has
   *     ended stops a leader that wakes late
   * @param earlier what the tries of earlier calls may have done
   */
  public Outcome publish(Supplier<WrittenFiles> files, Doubt earlier) {
    this.earlier = earlier;
    sent = earlier == Doubt.DECLINED ? Sent.UNSEEN : Sent.NOTHING;
    for (int races = 0; races <= MAX_RACES; races++) {
      try {
        if (io.<@Nullable Outcome>briefly(root, () -> attempt(files)) instanceof Outcome outcome) {
          return outcome;
        }
      } catch (JobException e) {
        if (e.code().fault() == ErrorCode.Fault.ENVIRONMENT) {
          return unsettled(e);
        }
        // Another writer may have cleaned up the version that was being read.
        if (e.code() != ErrorCode.INPUT_CHANGED || races == MAX_RACES) {
          return stoppedBy(e);
        }
      } catch (StoreException e) {
        if (e.kind() == StoreException.Kind.REFUSED
            && (uncommitted || !(isInDoubt() || sent != Sent.NOTHING))) {
          return rejectedOnceQuiet(e.asJobException());
        }
        if (e.kind() != StoreException.Kind.CONDITION_FAILED) {
          return unsettled(e.asJobException());
        }
      }
    }
    return unsettled(
        new JobException(
            ErrorCode.STORE_UNAVAILABLE,
            "Other writers keep committing first to the table at %s.".formatted(root)));
  }

  /**
   * Whether a {@link #publish} that has committed has left no work for a {@link TableSweep}. On a
   * disk, killed workers may have left some.
   */
  public boolean hasLeftNothing() {
    return earlier == Doubt.NONE
        && versionsBuilt == 1
        && !mayHaveCreated
        && !ObjectStores.isLocal(root);
  }

  /**
   * Only finds out whether a commit whose list of files is lost was made, and fails if the table
   * cannot be read. It is called once, in place of {@link #publish}.
   *
   * @param base a version from before any such commit
   */
  public Recalled recall(Supplier<TargetTable.@Nullable Version> base) {
    try {
      return io.<Recalled>briefly(
          root,
          () -> {
            TableHome.Version current = home.current().orElse(null);
            if (current != null && trace.isNamedIn(current.metadata())) {
              home.announce(current);
              return new Committed();
            }
            TableMetadata table = current == null ? null : current.metadata();
            var evidence = new CommitEvidence(home, trace, base.get(), table);
            CommitEvidence.Finding finding = evidence.weigh(true, false, () -> true);
            // A job that had found no table may have committed to one that has come and gone since.
            if (evidence.base() == null
                && finding != CommitEvidence.Finding.COMMITTED
                && !sentCommits.hasOnly(_ -> true, target -> isHarmless(target, table))) {
              return new Untraceable(null);
            }
            return switch (finding) {
              case COMMITTED -> new Committed();
              case UNCOMMITTED -> new Uncommitted();
              case NO_TABLE ->
                  home.showsCreationBy(trace) ? new Untraceable(null) : new Uncommitted();
              case GONE, LOST -> new Untraceable(null);
              case MAY_BE_REBUILT ->
                  isRivals(table) ? new Uncommitted() : new Untraceable(firstWriterOf(table));
            };
          });
    } catch (JobException e) {
      if (e.code() != ErrorCode.OUTPUT_EXISTS) {
        throw e;
      }
      return new Untraceable(null);
    }
  }

  /** For a cause that is not the environment's. */
  private Outcome stoppedBy(JobException cause) {
    if (uncommitted) {
      return rejectedOnceQuiet(cause);
    }
    boolean replyLost = earlier.compareTo(Doubt.PAST) >= 0 || own.compareTo(Doubt.PAST) >= 0;
    if (!replyLost
        && (isInDoubt() || sent == Sent.UNSEEN)
        && cause.code() != ErrorCode.OUTPUT_EXISTS) {
      // It waits for a table that can be read.
      return unsettled(cause);
    }
    return isInDoubt() ? new Untraceable(null) : new Rejected(cause);
  }

  private Outcome unsettled(JobException cause) {
    return new Unsettled(cause, own == Doubt.NONE && sent == Sent.UNSEEN ? Doubt.DECLINED : own);
  }

  /** Null if the table must be looked at again. */
  private @Nullable Outcome attempt(Supplier<WrittenFiles> files) {
    uncommitted = false;
    TableHome.Version current = home.settled().orElse(null);
    if (current != null && trace.isNamedIn(current.metadata())) {
      return committed(current);
    }
    Optional<String> stray = home.strayOf(job);
    if (stray.isPresent() && current != null) {
      home.hideStrays(current);
    }
    WrittenFiles written = files.get();
    // What is left of a table that a job is dropping may be real, so there the receipts decide.
    if (stray.isPresent() && !home.dropped().contains(stray.get())) {
      return gone(written);
    }
    TableMetadata table = current == null ? null : current.metadata();
    if (table != null && written.table().base() == null && (isInDoubt() || sent != Sent.NOTHING)) {
      home.withdraw(trace);
    }
    var evidence = new CommitEvidence(home, trace, written.table().base(), table);
    uncommitted = evidence.rulesOutCommit();
    Outcome known =
        switch (evidence.weigh(
            isInDoubt(), sent != Sent.NOTHING, () -> !reachedNoOther(table, written))) {
          case COMMITTED -> new Committed();
          case GONE -> gone(written);
          case LOST -> lost();
          case MAY_BE_REBUILT ->
              isRivals(table) || reachedNoOther(table, written)
                  ? null
                  : new Untraceable(firstWriterOf(table));
          case NO_TABLE -> mayHaveReachedAnother() ? new Untraceable(null) : null;
          case UNCOMMITTED -> null;
        };
    if (known != null) {
      return known;
    }
    sent = sent.seen();
    // Of a table that the job has created, the loss of its files may be the only sign.
    // Otherwise a conflict is looked for first, since that needs no wait for a try under way.
    // With no doubt at all, the look at them just before the commit is enough.
    if (!uncommitted || (earlier != Doubt.LIVE && (isInDoubt() || sent != Sent.NOTHING))) {
      requireFiles(written);
    }
    uncommitted = true;
    if (declined instanceof Decline(StoreException cause, String version)
        && version.equals(versionOf(table))
        && isLasting(cause)) {
      return rejectedOnceQuiet(cause.asJobException());
    }
    declined = null;
    try {
      return commit(current, written);
    } catch (StoreException e) {
      boolean full =
          e.kind() == StoreException.Kind.TRY_AGAIN
              && String.valueOf(e.getMessage()).endsWith(JobException.NO_ROOM);
      if (!full
          && e.kind() != StoreException.Kind.REFUSED
          && e.kind() != StoreException.Kind.CONDITION_FAILED) {
        throw e;
      }
      StoreException cause =
          full
              ? new StoreException(StoreException.Kind.FULL, String.valueOf(e.getMessage()), e)
              : e;
      declined = new Decline(cause, versionOf(table));
      if (sent == Sent.UNSEEN && home.hasLostToAnother()) {
        sent = Sent.SEEN;
      }
      return null;
    }
  }

  /** A statement is then bound again. */
  private Outcome gone(WrittenFiles written) {
    return new Rejected(
        new JobException(
            NextVersion.conflictOf(written.table()), String.valueOf(deleted().getMessage())));
  }

  /**
   * A refusal may have answered a second copy, and a search may miss a table. So the files stay.
   */
  private Outcome lost() {
    if (IcebergUrl.isInCatalog(url) && !isInDoubt()) {
      io.files().put(io.urlOf(trace.keepUrl()), new byte[0], Condition.ALWAYS);
    }
    return stoppedBy(deleted());
  }

  /** The job can fail no more, so it waits while its readers cannot be told. */
  private Outcome committed(TableHome.Version version) {
    own = Doubt.PAST;
    try {
      home.announce(version);
      return new Committed();
    } catch (StoreException e) {
      if (e.kind() == StoreException.Kind.CONDITION_FAILED) {
        throw e;
      }
      return unsettled(e.asJobException());
    }
  }

  private boolean isRivals(@Nullable TableMetadata table) {
    return rival != null && rival.equals(firstWriterOf(table));
  }

  /** Whether no other table has had the job's rows, so that this one cannot be a copy of them. */
  private boolean reachedNoOther(@Nullable TableMetadata table, WrittenFiles written) {
    return written.sentKey() instanceof String key
        && sentCommits.hasOnly(key::equals, target -> isHarmless(target, table));
  }

  private boolean isHarmless(String target, @Nullable TableMetadata table) {
    return (table != null && target.equals(table.uuid())) || home.hasKeptBack(trace, target);
  }

  /** A catalog's drop leaves the job's files, so their absence cannot stop a second commit. */
  private boolean mayHaveReachedAnother() {
    return IcebergUrl.isInCatalog(url)
        && isInDoubt()
        && sentCommits.hasAny(
            target ->
                !home.hasKeptBack(trace, target)
                    && home.current()
                        .filter(now -> target.equals(now.metadata().uuid()))
                        .isEmpty());
  }

  private static @Nullable String firstWriterOf(@Nullable TableMetadata table) {
    return table == null ? null : JobTrace.firstWriterOf(table);
  }

  private void requireFiles(WrittenFiles written) {
    String folder = TableOutput.dataFolder(root, job) + "/";
    Map<String, Long> sizes = new HashMap<>();
    for (ObjectInfo file : io.store().list(folder, Integer.MAX_VALUE)) {
      sizes.put(file.url().substring(file.url().lastIndexOf('/') + 1), file.size());
    }
    if (written.files().anyMatch(file -> sizes.getOrDefault(file.name(), -1L) != file.bytes())) {
      throw deleted();
    }
  }

  /**
   * Whether another try on the same version would be declined too. It pauses before one that may
   * be.
   */
  private boolean isLasting(StoreException cause) {
    if (cause.kind() != StoreException.Kind.CONDITION_FAILED || standstills == MAX_STANDSTILLS) {
      return true;
    }
    LockSupport.parkNanos(FIRST_PAUSE.toNanos() << standstills++);
    return false;
  }

  private static String versionOf(@Nullable TableMetadata table) {
    return table == null ? "" : table.lastUpdatedMillis() + " " + table.metadataFileLocation();
  }

  private @Nullable Outcome commit(TableHome.@Nullable Version current, WrittenFiles written) {
    if (current != null && written.table().base() == null && Targets.isAnothers(current, url)) {
      // The job's own table has been withdrawn, so no try is under way unless it went to a winner.
      return mayHaveReachedAnother()
          ? new Untraceable(null)
          : new Rejected(NextVersion.changed(written.table(), root, "which table has its name"));
    }
    if (current != null && Targets.obstacle(current, root) instanceof JobException obstacle) {
      // At a path, a try that is under way built on an earlier version, whose successor exists.
      return IcebergUrl.isInCatalog(url) ? rejectedOnceQuiet(obstacle) : new Rejected(obstacle);
    }
    versionsBuilt++;
    mayHaveCreated |= current == null || written.table().base() == null;
    TableHome.Next next;
    try {
      next =
          StoreIo.about(
              root, () -> new NextVersion(io, url, job, written).after(current, home.nowMillis()));
    } catch (JobException e) {
      if (e.code() == ErrorCode.OUTCOME_UNKNOWN
          && current != null
          && hasGoneOn(current.metadata())) {
        return new Rejected(e);
      }
      // These follow from the rows, columns and partitioning, which every try requires.
      if (e.code() != ErrorCode.OUTPUT_EXISTS
          && e.code() != ErrorCode.WRITE_CONFLICT
          && e.code() != ErrorCode.NOT_SUPPORTED) {
        throw e;
      }
      return new Rejected(e);
    }
    var attempt = new Attempt(job, isInDoubt(), stillLeads);
    try {
      home.prepare(
          current,
          next,
          trace,
          requireNonNullElse(written.creationKey(), NextVersion.uuidOf(job)),
          attempt);
    } catch (JobException e) {
      return switch (e.code()) {
        case OUTPUT_EXISTS, TABLE_NOT_FOUND -> new Rejected(e);
        case WRITE_CONFLICT ->
            new Rejected(NextVersion.changed(written.table(), root, "which table has its name"));
        default -> throw e;
      };
    }
    if (current == null && IcebergUrl.isInCatalog(url)) {
      // The next leader withdraws only a table that was noted before it began.
      attempt.confirm();
    }
    // A worker may have found its file in place, after a write that failed to make it durable.
    io.store().syncFolder(io.urlOf(TableOutput.dataFolder(root, job)));
    Optional<String> table =
        current == null ? home.prepared() : Optional.ofNullable(current.metadata().uuid());
    String target = table.orElse(UUID.randomUUID().toString());
    if (written.table().base() == null) {
      sentCommits.add(target);
    }
    // If the folder is emptied after this, the version's manifests go too, which marks it a stray.
    requireFiles(written);
    Doubt before = own;
    sent = Sent.UNSEEN;
    uncommitted = false;
    own = Doubt.LIVE;
    try {
      boolean proven = home.commit(current, next);
      own = Collections.max(List.of(before, Doubt.ANSWERED));
      return proven ? new Committed() : null;
    } catch (StoreException e) {
      own =
          switch (e.kind()) {
            case DOUBTFUL -> Doubt.LIVE;
            case GIVEN_UP -> Doubt.PAST;
            case CONDITION_FAILED, CHANGED, UPLOAD_GONE, TRY_AGAIN, FULL, REFUSED -> {
              // A table's line may stand for other tries too.
              if (table.isEmpty()) {
                sentCommits.remove(target);
              }
              yield before;
            }
          };
      throw e;
    }
  }

  /**
   * Whether the table's rows come after a commit whose receipt rules the job out. Every try was
   * built before that commit, and requires the snapshot that was current then.
   */
  private boolean hasGoneOn(TableMetadata table) {
    Receipts receipts = Receipts.of(table);
    return table.currentSnapshot() instanceof Snapshot last
        && SnapshotUtil.ancestorIds(last, table::snapshot).stream()
            .anyMatch(id -> receipts.rulesOut(NextVersion.jobOf(table.snapshot(id)), job));
  }

  /** For a cause that need not stop a try which is under way. */
  private Outcome rejectedOnceQuiet(JobException cause) {
    return earlier == Doubt.LIVE ? unsettled(cause) : new Rejected(cause);
  }

  private boolean isInDoubt() {
    return earlier.compareTo(Doubt.ANSWERED) >= 0 || own != Doubt.NONE;
  }

  private JobException deleted() {
    return new JobException(
        ErrorCode.OUTPUT_EXISTS,
        "Cannot commit to the table at %s: it, or the job's files in it, were deleted while the job ran. Submit the job again."
            .formatted(root));
  }
}
