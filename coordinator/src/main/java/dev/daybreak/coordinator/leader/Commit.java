package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Upload;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.protocol.ToWorker;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commit protocol of one job, under one leader. Each move is chosen from the logged {@link
 * Upload} alone, so a new leader carries on from wherever the last one stopped.
 *
 * <pre>
 * open -> log the id -> workers upload -> log the decision -> publish -> log success
 *   ^                         | upload gone                      | any failure
 *   +---- log the drop <------+-- abort, then look at the key <--+
 * </pre>
 *
 * <p>Invariant: the witness holds the submission before an upload is opened, the id before workers
 * hear of it, and the decision before anything is published. Otherwise an old disk could forget an
 * upload, or let a job be cancelled with its output in place.
 *
 * <p>Invariant: a decided upload is dropped only once nothing can complete it: it is aborted, or no
 * call to complete it is under way. The condition on the key is not enough, for the key is free
 * again when the next upload's output has been consumed.
 */
final class Commit {
  /** What the protocol can do. */
  interface Context {
    Moment now();

    void run(Errand errand);

    void runAfter(long pauseMicros, Errand errand);

    /** Runs the errand after a pause that grows with the number of failures. */
    void runAfterFailures(Errand errand, int failures);

    void log(Change change);

    void succeed();

    void fail(ErrorCode code, String message);
  }

  /** One refusal can be a passing fault, or a race with a deposed leader's call. */
  private static final int MAX_REFUSALS = 3;

  /** A store that damages every upload is waited for, and not filled with them. */
  private static final int MAX_ABANDONED = 8;

  /** How long after a call was given up, or its leader fell, it is taken to have had its effect. */
  static final long LATE_CALL_MICROS = 15 * 60_000_000L;

  private static final Errand.Failed TAKES_NO_PARTS =
      new Errand.Failed(ErrorCode.UPLOAD_GONE, "The upload takes no more parts.");

  private final String job;
  private final String url;
  private final Context context;

  /** The logged state that has been acted on. Nothing more is done until the log moves on. */
  private @Nullable Upload handled;

  private int refusals;

  /** Until then a call to complete the current attempt's upload may be under way. */
  private long quietFromMicros = Long.MIN_VALUE;

  Commit(String job, String url, Upload logged, Context context) {
    this.job = job;
    this.url = url;
    this.context = context;
    if (logged.publishable()) {
      expectLateCall();
    }
  }

  /** Makes the next move, if it is the leader's, from a state that the witness holds. */
  void advance(Upload upload) {
    if (upload.equals(handled)) {
      return;
    }
    if (upload.id() == null) {
      handled = upload;
      context.runAfterFailures(new Errand.Open(job, url), upload.attempt());
    } else if (upload.publishable()) {
      handled = upload;
      context.run(new Errand.Publish(job, url, upload, mayAbandon(upload)));
    }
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

  /** Workers have found that the current attempt's upload takes no parts. */
  void gone(Upload upload) {
    if (!upload.equals(handled) && !upload.publishable()) {
      handled = upload;
      context.runAfter(
          ToWorker.PARTS_STOP_MICROS,
          new Errand.Settle(
              job, url, requireNonNull(upload.id()), TAKES_NO_PARTS, mayAbandon(upload)));
    }
  }

  void published() {
    context.succeed();
  }

  /** What to do next about an upload that could be neither published nor dropped. */
  Errand afterUnsettled(Upload upload, Errand errand, Errand.Unsettled result) {
    if (result.callIsOut()) {
      expectLateCall();
    }
    // Each call to complete it could put off the quiet, so none is made if only this upload fails.
    if (errand instanceof Errand.Publish && !result.storeAnswers()) {
      return new Errand.Publish(job, url, upload, mayAbandon(upload));
    }
    Errand.Failed cause = errand instanceof Errand.Settle settle ? settle.cause() : result.cause();
    return new Errand.Settle(job, url, requireNonNull(upload.id()), cause, mayAbandon(upload));
  }

  private void expectLateCall() {
    quietFromMicros = context.now().micros() + LATE_CALL_MICROS;
  }

  private boolean mayAbandon(Upload upload) {
    return context.now().micros() >= quietFromMicros && upload.abandoned().size() < MAX_ABANDONED;
  }

  void unpublished(Upload upload, Errand.Unpublished result) {
    String etagAtKey = result.etag();
    quietFromMicros = Long.MIN_VALUE;
    context.log(
        new Change.UploadDropped(job, upload.attempt(), etagAtKey == null, result.leftOpen()));
    if (etagAtKey != null && !etagAtKey.equals(upload.replaces())) {
      context.fail(
          ErrorCode.OUTPUT_EXISTS,
          """
          Cannot write %s: another writer put an object there while the job ran. \
          Choose another output, or submit again with --overwrite."""
              .formatted(url));
    } else if (result.cause().code() == ErrorCode.ACCESS_DENIED && !outlivesRefusal()) {
      context.fail(result.cause().code(), result.cause().message());
    }
  }

  /** Counts a refusal at a time when nothing can be published, and says whether to try again. */
  boolean outlivesRefusal() {
    return ++refusals < MAX_REFUSALS;
  }
}
