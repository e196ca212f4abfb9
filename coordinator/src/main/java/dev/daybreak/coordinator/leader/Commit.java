package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Upload;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.FolderOutput;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.storage.iceberg.commit.WrittenFiles;
import dev.daybreak.storage.iceberg.rest.LateRequests;
import dev.daybreak.storage.store.ObjectStores;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commit protocol of one job, under one leader. Each move is chosen from the logged {@link
 * Upload} alone, so a new leader carries on from wherever the last one stopped.
 *
 * <pre>
 * open -> log the id -> workers upload -> log the decision -> publish -> log success
 *   ^                         | upload gone                      | any failure
 *   +---- log the drop <------+--- ask what became of the upload -+
 * </pre>
 *
 * <p>Invariant: the witness holds the submission before anything is written, the id before workers
 * hear of it, and the decision before anything is published. Otherwise an old disk could forget an
 * upload, or let a job be cancelled with its output in place.
 *
 * <p>Invariant: a decided upload is dropped only if it surely was not published, and no call can
 * still publish it. Until then the same upload is completed again, which publishes at most once.
 */
final class Commit {
  /** What the protocol can do. */
  interface Context {
    Moment now();

    void log(Change change);

    void fail(ErrorCode code, String message);

    /** Ends the job though its output may have been published. */
    void failInDoubt(String message);
  }

  /** One refusal can be a passing fault, or a race with a deposed leader's call. */
  private static final int MAX_REFUSALS = 3;

  /** So long after it was first turned down, a commit can be given up between its tries. */
  private static final long STUCK_MICROS = 20_000_000;

  /** A store may end an upload a little before it shows the object. These take about 6 s. */
  private static final int LOOKS_FOR_A_VANISHED_UPLOAD = 8;

  static final long LATE_CALL_MICROS = LateRequests.LONGEST.toNanos() / 1_000;

  private static final BlockingCall.Failed TAKES_NO_PARTS =
      new BlockingCall.Failed(ErrorCode.UPLOAD_GONE, "The upload takes no more parts.");

  /** The log does not say why an earlier leader dropped an upload. */
  private static final BlockingCall.Failed WAS_DROPPED =
      new BlockingCall.Failed(ErrorCode.UPLOAD_GONE, "The store did not complete its upload.");

  private final String job;
  private final String url;
  private final JobCalls calls;
  private final Context context;
  private final boolean listsFiles;

  /** The log's version when this leader last changed the upload, or took the submission. */
  private long uploadVersion;

  /** The log's version when it was first decided to commit; the greatest until then. */
  private long decisionVersion = Long.MAX_VALUE;

  /** The job of this pool that won the race to create this one's table, once that is known. */
  private @Nullable String rival;

  /** The logged state that has been acted on. Nothing more is done until the log moves on. */
  private @Nullable Upload handled;

  private int refusals;

  private int vanishings;

  /** The uploads that were dropped, or found no room, and the cause of the last. */
  private int setbacks;

  private BlockingCall.Failed lastSetback = WAS_DROPPED;

  /** When it was first known of a decided upload that it was not published. */
  private @Nullable Long turnedDownMicros;

  /** Since when a call to complete the current attempt's upload may have had its effect. */
  private @Nullable Long doubtFromMicros;

  /** Whether a table has declined a commit, and could not be read after that. */
  private boolean declined;

  private boolean replyLost;

  /** Until then such a call may be under way. */
  private long quietFromMicros;

  Commit(LoggedJob logged, JobCalls calls, Context context) {
    this.calls = calls;
    this.job = logged.id();
    this.url = logged.output();
    this.context = context;

    listsFiles = logged.action().listsFiles();
    uploadChanged(logged);
    if (logged.upload().publishable()) {
      note(BlockingCall.Doubt.LIVE);
    } else if (logged.upload().committing()) {
      turnedDownMicros = context.now().micros();
    }
  }

  void uploadChanged(LoggedJob logged) {
    uploadVersion = logged.version();
    if (logged.upload().committing()) {
      decisionVersion = Math.min(decisionVersion, uploadVersion);
    }
  }

  long uploadVersion() {
    return uploadVersion;
  }

  boolean uploadStands(long witnessed) {
    return uploadVersion <= witnessed;
  }

  boolean decisionStands(long witnessed) {
    return decisionVersion <= witnessed;
  }

  /** Whether the call is one of those that find out what becomes of an upload. */
  static boolean settles(BlockingCall call) {
    return call instanceof BlockingCall.Publish
        || call instanceof BlockingCall.Inquire
        || call instanceof BlockingCall.Abort;
  }

  /**
   * Whether the next move is an opening that writes nothing, and so need not wait for the witness.
   * A table in a bucket needs no folder, and its upload's id is the job's.
   */
  boolean opensNothing(Upload upload) {
    return upload.id() == null
        && IcebergUrl.is(url)
        && !ObjectStores.isLocal(IcebergUrl.place(url));
  }

  /** Makes the next move, if it is the leader's, from a state that the witness holds. */
  void advance(Upload upload) {
    if (upload.equals(handled)) {
      return;
    }
    if (upload.id() == null) {
      handled = upload;
      calls.runAfterFailures(
          new BlockingCall.Open(job, url, upload.replaces() != null), upload.attempt());
    } else if (upload.publishable()) {
      handled = upload;
      calls.run(publish(upload));
    }
  }

  /** No commit can be sent without it, so the table is only asked whether one has landed. */
  void listLost(LoggedJob logged) {
    calls.run(recall(logged));
  }

  void opened(Upload upload, String uploadId, boolean afterDoubt) {
    context.log(new Change.UploadOpened(job, upload.attempt(), uploadId, afterDoubt));
  }

  /** Workers have uploaded every part of the current attempt. */
  void uploaded(Upload upload, List<String> etags) {
    if (!upload.equals(handled) && !upload.publishable()) {
      handled = upload;
      context.log(new Change.CommitDecided(job, upload.attempt(), etags));
    }
  }

  /** Workers have written every file of a table. */
  void written(LoggedJob logged, Query query, WrittenFiles files) {
    Upload upload = logged.upload();
    list(
        upload,
        new BlockingCall.ListFiles(
            job, url, upload.attempt(), files, requestOf(logged, query, files)));
  }

  /** The same for a folder. */
  void written(Upload upload, FolderOutput output, List<String> splits) {
    list(upload, new BlockingCall.ListFolder(job, url, upload.attempt(), output, splits));
  }

  private void list(Upload upload, BlockingCall call) {
    if (!upload.equals(handled) && !upload.publishable()) {
      handled = upload;
      calls.run(call);
    }
  }

  private static @Nullable String requestOf(LoggedJob logged, Query query, WrittenFiles files) {
    if (logged.submitted().part() instanceof Change.Submitted.Part part) {
      return part.request();
    }
    Submission job = logged.submission();
    // A table that it reads may be its own, by another name or behind a function.
    boolean accumulates =
        files.table().mode() == TableWrite.Mode.APPEND
            || job.tables().values().stream().anyMatch(input -> IcebergUrl.is(input.path()))
            || query.tables().values().stream().anyMatch(input -> input.read() != null);
    return job.key() != null && accumulates
        ? String.join(" ", logged.team(), logged.submitted().fingerprint(), job.key())
        : null;
  }

  void listed(BlockingCall.FilesListed list) {
    context.log(new Change.CommitDecided(job, list.attempt(), List.of(list.digest())));
  }

  /** Workers have found that the current attempt's upload takes no parts. */
  void gone(Upload upload) {
    if (!upload.equals(handled) && !upload.publishable()) {
      handled = upload;
      calls.runAfter(
          ToWorker.PARTS_STOP_MICROS,
          new BlockingCall.Inquire(job, url, upload, TAKES_NO_PARTS, BlockingCall.Doubt.NONE));
    }
  }

  /** What to do next about an upload that could be neither published nor dropped. */
  BlockingCall afterUnsettled(Upload upload, BlockingCall call, BlockingCall.Unsettled result) {
    note(result.call());
    if (call instanceof BlockingCall.Abort || !upload.publishable()) {
      return call;
    }
    // Each unanswered call puts off the quiet, so in the end none is made if only this upload
    // fails.
    boolean waitsForQuiet =
        result.storeAnswers()
            && doubtFromMicros != null
            && quietFromMicros - doubtFromMicros > 2 * LATE_CALL_MICROS;
    return waitsForQuiet
        ? new BlockingCall.Inquire(job, url, upload, result.cause(), doubt())
        : publish(upload);
  }

  void mustAbort(BlockingCall.MustAbort result) {
    note(result.call());
    calls.run(result.abort());
  }

  /** A repeated call may yet tell: S3 and local folders answer it with the first one's success. */
  void vanished(Upload upload) {
    note(BlockingCall.Doubt.LIVE);
    if (++vanishings < LOOKS_FOR_A_VANISHED_UPLOAD) {
      calls.runAfterFailures(publish(upload), vanishings);
    } else {
      giveUpInDoubt();
    }
  }

  /** A refusal may pass, and a deposed leader may have been moving the same files. */
  void stuck(Upload upload, String whatIsVisible) {
    note(BlockingCall.Doubt.LIVE);
    if (++vanishings < LOOKS_FOR_A_VANISHED_UPLOAD) {
      calls.runAfterFailures(publish(upload), vanishings);
    } else {
      context.failInDoubt(whatIsVisible);
    }
  }

  void giveUpInDoubt() {
    context.failInDoubt(
        listsFiles
            ? """
              The rows may have been committed to %s: the store's reply was lost, and the table has \
            since been dropped, made by another writer, become unreadable or had snapshots expired. \
            Look for the rows before you submit the job again."""
                .formatted(url)
            : """
              The output may have been published at %s, and then removed or replaced: the store's \
            reply was lost, and the store keeps no trace. Find out whether it was read \
            before you submit the job again. A bucket with versioning can always tell."""
                .formatted(url));
  }

  private BlockingCall recall(LoggedJob logged) {
    return new BlockingCall.Recall(job, url, requireNonNull(logged.query()), rival);
  }

  /** Makes the call again, now that the table's first writer is known to have rebuilt nothing. */
  void lostRaceTo(String winner, LoggedJob logged, BlockingCall call) {
    rival = winner;
    note(call instanceof BlockingCall.Publish ? BlockingCall.Doubt.PAST : BlockingCall.Doubt.NONE);
    calls.run(call instanceof BlockingCall.Recall ? recall(logged) : publish(logged.upload()));
  }

  private BlockingCall publish(Upload upload) {
    return new BlockingCall.Publish(job, url, upload, doubt(), rival);
  }

  private void note(BlockingCall.Doubt call) {
    long now = context.now().micros();
    if (call == BlockingCall.Doubt.DECLINED) {
      declined = true;
    } else if (call != BlockingCall.Doubt.NONE && doubtFromMicros == null) {
      doubtFromMicros = now;
      quietFromMicros = now;
    }
    replyLost |= call.compareTo(BlockingCall.Doubt.PAST) >= 0;
    if (call == BlockingCall.Doubt.LIVE) {
      quietFromMicros = now + LATE_CALL_MICROS;
    }
  }

  private BlockingCall.Doubt doubt() {
    if (doubtFromMicros == null) {
      return declined ? BlockingCall.Doubt.DECLINED : BlockingCall.Doubt.NONE;
    }
    // A job must end even if its table stays unreadable.
    if (!replyLost && context.now().micros() < doubtFromMicros + LATE_CALL_MICROS) {
      return BlockingCall.Doubt.ANSWERED;
    }
    return context.now().micros() < quietFromMicros
        ? BlockingCall.Doubt.LIVE
        : BlockingCall.Doubt.PAST;
  }

  /** Takes whether a cancellation waits, for which the upload is dropped in any case. */
  void unpublished(Upload upload, BlockingCall.Unpublished result, boolean cancelling) {
    String etagAtKey = result.etag();
    doubtFromMicros = null;
    declined = false;
    replyLost = false;
    vanishings = 0;

    ErrorCode code = result.cause().code();
    setbacks++;
    lastSetback =
        new BlockingCall.Failed(
            code, result.cause().message() + (listsFiles ? "" : adviceOn(code)));
    if (upload.committing() && turnedDownMicros == null) {
      turnedDownMicros = context.now().micros();
    }
    if (code == ErrorCode.DISK_FULL && result.leftOpen() && !cancelling) {
      // The same upload is tried again, since a second one would need yet more room.
      calls.runAfterFailures(publish(upload), setbacks);
      return;
    }
    context.log(
        new Change.UploadDropped(job, upload.attempt(), etagAtKey == null, result.leftOpen()));
    if (etagAtKey != null && !etagAtKey.equals(upload.replaces())) {
      context.fail(
          ErrorCode.OUTPUT_EXISTS,
          """
          Cannot write %s: another writer put an object there while the job ran. \
          Choose another output, or submit again with --overwrite."""
              .formatted(url));
    } else if (isHopeless(code)) {
      context.fail(code, result.cause().message());
    }
  }

  /** Counts the cause of a drop. One that may pass is waited for however long it takes. */
  private boolean isHopeless(ErrorCode code) {
    return switch (code) {
      case UPLOAD_GONE, STORE_UNAVAILABLE, DISK_FULL -> false;
      case ACCESS_DENIED -> !outlivesRefusal();
      default -> listsFiles || !outlivesRefusal();
    };
  }

  /** Whether a cancellation makes the job fail whenever nothing can be published. */
  boolean isStuck() {
    return turnedDownMicros != null && context.now().micros() - turnedDownMicros >= STUCK_MICROS;
  }

  /** Whether the next try, unless it publishes, will show that nothing can be published. */
  boolean isStuckWithoutDoubt() {
    return isStuck() && doubtFromMicros == null;
  }

  BlockingCall.Failed lastSetback() {
    return lastSetback;
  }

  /** What keeps setting it back, if anything does. */
  @Nullable String trouble() {
    return setbacks < MAX_REFUSALS ? null : lastSetback.message();
  }

  private static String adviceOn(ErrorCode code) {
    return switch (code) {
      case DISK_FULL -> " A local output needs twice its size while it is published.";
      case UPLOAD_GONE -> " Check what aborts uploads in its bucket.";
      default -> "";
    };
  }

  /** Counts a refusal at a time when nothing can be published, and says whether to try again. */
  boolean outlivesRefusal() {
    return ++refusals < MAX_REFUSALS;
  }
}
