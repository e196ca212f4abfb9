package dev.daybreak.coordinator.submit;

import dev.daybreak.api.Comparison;
import dev.daybreak.api.Grants;
import dev.daybreak.api.JobState;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.leader.BlockingCalls;
import dev.daybreak.coordinator.leader.Planning;
import dev.daybreak.coordinator.leader.Seeds;
import dev.daybreak.coordinator.log.InputDigest;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.iceberg.commit.CommittedRows;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.io.File;
import org.jspecify.annotations.Nullable;

/** Tells how a job differs from the one that its request would start now. */
record Comparisons(
    ObjectStore store, Planning planning, BlockingCalls calls, Places places, QueryIntake queries) {
  Comparison compare(Leadership leader, Sender sender, LoggedJob job, Submission request) {
    Submission again = queries.unwritten(leader, sender, request.toExplain());
    if (job.ending() == null && job.query() == null) {
      // It has pinned nothing yet, and will do so when the jobs before it have ended.
      Submission first = job.submission();
      return new Comparison(
          !first.after().equals(request.after()), !first.tables().equals(again.tables()), false);
    }
    // The job's own clock, since a filter on the time may leave files out.
    Query query =
        calls.compile(Seeds.seeded(again, job.id()), job.submitted().at(), sender.grants());
    InputDigest now = InputDigest.of(again, job.output(), query);
    CommittedRows published = published(job, sender.grants());
    boolean sameInput =
        job.input() instanceof InputDigest then
            && then.rest().equals(now.rest())
            && (then.outputTable().equals(now.outputTable()) || published == CommittedRows.LATEST);
    return new Comparison(
        false,
        !sameInput,
        job.state() == JobState.SUCCEEDED && !stands(published, job, request.write()));
  }

  /** A new job that replaces all rows would also remove those that others have added since. */
  static boolean stands(CommittedRows published, LoggedJob job, @Nullable TableWrite write) {
    boolean replacesAll =
        job.submission().overwrite()
            || (write != null && write.mode() == TableWrite.Mode.OVERWRITE);
    return published == CommittedRows.LATEST || (published == CommittedRows.INTACT && !replacesAll);
  }

  CommittedRows published(LoggedJob job, @Nullable Grants grants) {
    return published(job, job.output(), grants);
  }

  /** The same, where its table has since got this URL. */
  CommittedRows published(LoggedJob job, String url, @Nullable Grants grants) {
    var _ = places.writable(job.output(), grants);
    if (IcebergUrl.is(url)) {
      return CommittedRows.of(
          job.id(),
          other -> job.parent() instanceof String script && other.startsWith(script + "-"),
          url,
          store,
          planning.catalog(),
          place -> places.guard().checkWrite(place, grants));
    }
    return store
            .head(url)
            .filter(object -> job.id().equals(object.owner()) && !wasEdited(job))
            .isPresent()
        ? CommittedRows.LATEST
        : CommittedRows.CHANGED;
  }

  /** A local file keeps its owner's mark when it is written in place. */
  private static boolean wasEdited(LoggedJob job) {
    return ObjectStores.isLocal(job.output())
        && job.ending() != null
        && new File(job.output()).lastModified() > job.ending().at().toEpochMilli();
  }
}
