package dev.daybreak.coordinator.leader;

import com.google.common.collect.Maps;
import dev.daybreak.api.Grants;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Settings;
import dev.daybreak.plan.table.PinnedTable;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has a job's pinned files judged again whenever its team may have lost a grant to read. That takes
 * a blocking call, since a local file is judged by where its links lead.
 */
final class ReadCheck {
  private final JobCalls calls;

  /** Null until this leader knows of grants that cover the files. */
  private @Nullable Grants covering;

  private boolean underWay;

  ReadCheck(JobCalls calls) {
    this.calls = calls;
  }

  /** Whether the job may go on. Otherwise a call is out, whose failure is the job's. */
  boolean allows(LoggedJob job, Staging plan, Settings settings) {
    Map<String, PinnedTable> tables =
        Maps.filterEntries(
            plan.query().tables(), each -> job.readsAsTeam(each.getKey(), each.getValue()));
    if (tables.isEmpty() || job.upload().committing()) {
      return true;
    }
    Grants now = settings.grantsOf(job.team());
    if (job.submitted().confined()
        && job.pinnedAt() instanceof Long pinned
        && settings.version() < pinned) {
      covering = now;
    }
    if (covering != null
        && covering.read().stream().allMatch(folder -> Grants.anyHolds(now.read(), folder))) {
      return true;
    }
    if (!underWay) {
      underWay = true;
      calls.run(
          new BlockingCall.JudgeInputs(
              job.id(), List.copyOf(tables.values()), plan.someInputs().toList(), now));
    }
    return false;
  }

  void passed(Grants grants) {
    underWay = false;
    covering = grants;
  }
}
