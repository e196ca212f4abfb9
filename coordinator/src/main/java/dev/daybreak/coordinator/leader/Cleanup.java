package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.leader.BlockingCall.Doubt;
import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Upload;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.storage.store.ObjectStores;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out what one job may leave in the store, and sweeps until nothing more can appear. */
final class Cleanup {
  static final long SECOND_SWEEP_MICROS = 30_000_000;

  /** A sweep is never given up, so those that keep failing must cost little. */
  private static final int EAGER_SWEEPS = 100;

  private static final long PATIENT_SWEEP_MICROS = 300_000_000;

  private final JobCalls calls;
  private final JobRun.Context leader;

  /** Calls to open an upload whose id is not in the log. Earlier leaders count for one. */
  private int unloggedOpens;

  /** When a call was last known that may yet open an upload, if any was. */
  private @Nullable Long doubtMicros;

  private long sweptMicros;
  private int failures;
  private boolean commitUnanswered;

  /** The request that makes a hidden table is no commit, so its lost reply shows only as this. */
  private boolean commitRetried;

  /** A proxy's second copy of an answered creation can make the table's hidden name again. */
  private boolean creationMayRecur;

  private final boolean inherited;
  private @Nullable String onlyLeftover;

  Cleanup(Upload logged, boolean inherited, JobCalls calls, JobRun.Context leader) {

    this.calls = calls;
    this.leader = leader;
    this.inherited = inherited;

    // A leader opens an upload only while the witness holds none, and logs any doubt with the id.
    if (inherited && (logged.id() == null || logged.afterDoubt())) {
      unloggedOpens = 1;
      doubtMicros = leader.now().micros();
    }
  }

  void openReturned(BlockingCall.Result result) {
    unloggedOpens++;
    if (result instanceof BlockingCall.Failed failed
        && failed.code() == ErrorCode.STORE_UNAVAILABLE) {
      doubtMicros = leader.now().micros();
    }
  }

  void publishReturned(BlockingCall.Result result) {
    if (result instanceof BlockingCall.Published published) {
      onlyLeftover = published.onlyLeftover();
    }
    commitRetried |=
        result instanceof BlockingCall.Unsettled || result instanceof BlockingCall.Failed;
    commitUnanswered |=
        result instanceof BlockingCall.Unsettled unsettled && unsettled.call() == Doubt.LIVE;
  }

  void openLogged() {
    unloggedOpens--;
  }

  boolean inDoubt() {
    return doubtMicros != null;
  }

  /** Takes the job's plan, if this leader had loaded it. */
  void begin(LoggedJob ended, @Nullable Staging plan) {
    creationMayRecur =
        IcebergUrl.isInCatalog(ended.output())
            && plan != null
            && plan.query().output() instanceof TableOutput table
            && table.base() == null;
    boolean unanswered = commitUnanswered || (creationMayRecur && commitRetried);
    // A request that got no answer may yet put a file among those that waited for a folder.
    boolean mayHaveLateFiles =
        ended.action() instanceof Action.WriteFolder(String url) && !ObjectStores.isLocal(url);
    // Nothing in the store stops a late worker or an earlier leader from adding files to a table.
    if (ended.action().listsFiles()
        && !ended.steps().isEmpty()
        && (inherited || unanswered || mayHaveLateFiles || ended.state() != JobState.SUCCEEDED)) {
      doubtMicros = leader.now().micros();
    }
    sweepAfter(firstPauseMicros(ended, plan), call(ended));
  }

  void swept(BlockingCall.Clean sweep, BlockingCall.Result result) {
    if (!(result instanceof BlockingCall.Failed failed)) {
      failures = 0;
      if (sweptTooEarly()) {
        sweepAfter(nextPauseMicros(leader.now().micros()), sweep);
      } else if (creationMayRecur && doubtMicros == null) {
        creationMayRecur = false;
        sweepAfter(SECOND_SWEEP_MICROS, sweep);
      } else {
        leader.propose(new Change.Cleaned(sweep.job()));
      }
    } else if (sweep.uploadIds().isEmpty()
        && failed.code().fault() != ErrorCode.Fault.ENVIRONMENT) {
      // The job could never open an upload there, or has published the one that it opened.
      leader.propose(new Change.Cleaned(sweep.job()));
    } else {
      sweepAfter(pauseMicrosAfter(++failures), sweep);
    }
  }

  static long pauseMicrosAfter(int failures) {
    return failures < EAGER_SWEEPS ? JobCalls.pauseMicrosAfter(failures) : PATIENT_SWEEP_MICROS;
  }

  private BlockingCall.Clean call(LoggedJob ended) {
    boolean published = ended.state() == JobState.SUCCEEDED;
    boolean table = ended.action().listsFiles();
    boolean mayBeLive = table && requireNonNull(ended.ending()).code() == ErrorCode.OUTCOME_UNKNOWN;
    boolean hasLargePlans =
        Stream.concat(Stream.ofNullable(ended.query()), ended.steps().stream())
            .anyMatch(blob -> blob.bytes() == null);
    Upload upload = ended.upload();
    // An abandoned upload may have been completed, which leaves the last one open.
    boolean closed = published && (table || upload.abandoned().isEmpty());
    List<String> open =
        Stream.concat(Stream.ofNullable(closed ? null : upload.id()), upload.abandoned().stream())
            .toList();
    return new BlockingCall.Clean(
        ended.id(),
        ended.output(),
        mayBeLive ? List.of() : open,
        published ? upload.id() : null,
        unloggedOpens > 0 && !mayBeLive,
        null,
        !published || table || hasLargePlans,
        published && !inherited && !commitRetried && !hasLargePlans && upload.attempt() == 0
            ? onlyLeftover
            : null);
  }

  private static long firstPauseMicros(LoggedJob ended, @Nullable Staging staging) {
    boolean mayBeUploading =
        ended.state() != JobState.SUCCEEDED
            && !ended.steps().isEmpty()
            && (staging == null || staging.everHadLayout());
    // A part that lands after its upload's abort can stay in the store, so workers stop first.
    return mayBeUploading ? ToWorker.PARTS_STOP_MICROS : 0;
  }

  private void sweepAfter(long pauseMicros, BlockingCall.Clean sweep) {
    sweptMicros = leader.now().micros() + pauseMicros;
    calls.runAfter(pauseMicros, sweep);
  }

  /** Whether an upload may have appeared since the last sweep began, or may yet. */
  private boolean sweptTooEarly() {
    return doubtMicros != null && sweptMicros < doubtMicros + Commit.LATE_CALL_MICROS;
  }

  /** Each pause is as long as all before it, so a late upload lives no longer than it was late. */
  private long nextPauseMicros(long nowMicros) {
    long waited = nowMicros - requireNonNull(doubtMicros);
    return Math.min(
        Math.max(waited, SECOND_SWEEP_MICROS), Math.max(0, Commit.LATE_CALL_MICROS - waited));
  }
}
