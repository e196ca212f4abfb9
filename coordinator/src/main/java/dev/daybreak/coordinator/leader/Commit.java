package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Upload;
import dev.daybreak.plan.ErrorCode;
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
 */
final class Commit {
  /** What the protocol can do. */
  interface Context {
    void run(Errand errand);

    /** Runs the errand after a pause that grows with the number of failures. */
    void runAfterFailures(Errand errand, int failures);

    void log(Change change);

    void succeed();

    void fail(ErrorCode code, String message);
  }

  /** One refusal can be a passing fault, or a race with a deposed leader's call. */
  private static final int MAX_REFUSALS = 3;

  private final String job;
  private final String url;
  private final Context context;

  /** The logged state that has been acted on. Nothing more is done until the log moves on. */
  private @Nullable Upload handled;

  private int refusals;

  Commit(String job, String url, Context context) {
    this.job = job;
    this.url = url;
    this.context = context;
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
      context.run(new Errand.Publish(job, url, upload));
    }
  }

  void opened(Upload upload, String uploadId) {
    context.log(new Change.UploadOpened(job, upload.attempt(), uploadId));
  }

  /** Workers have uploaded every part of the current attempt. */
  void uploaded(Upload upload, List<String> etags) {
    if (!upload.equals(handled) && !upload.publishable()) {
      handled = upload;
      context.log(new Change.CommitDecided(job, upload.attempt(), etags));
    }
  }

  /** A worker has found that the current attempt's upload is no longer open. */
  void gone(Upload upload) {
    if (!upload.equals(handled) && !upload.publishable()) {
      handled = upload;
      context.run(new Errand.Settle(job, url, requireNonNull(upload.id())));
    }
  }

  void published() {
    context.succeed();
  }

  void unpublished(Upload upload, Errand.Unpublished result) {
    String etagAtKey = result.etag();
    context.log(new Change.UploadDropped(job, upload.attempt(), etagAtKey == null));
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
