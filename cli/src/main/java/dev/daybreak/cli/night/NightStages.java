package dev.daybreak.cli.night;

import dev.daybreak.api.Account;
import dev.daybreak.api.JobDetail;
import dev.daybreak.api.StageProfile;
import dev.daybreak.api.client.Client;
import dev.daybreak.api.client.RefusedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the accounts of a night's stages, once its jobs have ended. */
final class NightStages {
  private NightStages() {}

  static List<NightReport.Stage> of(List<NightReport.Job> jobs, Client client) {
    List<NightReport.Stage> stages = new ArrayList<>();
    Set<String> listed = new HashSet<>();
    for (NightReport.Job job : jobs) {
      for (StageProfile stage : profile(job, client)) {
        if (stage.account() instanceof Account account
            && (stage.shared() == null || listed.add(stage.shared()))) {
          stages.add(
              new NightReport.Stage(
                  job.name(),
                  stage.id(),
                  stage.label(),
                  stage.shared() != null,
                  tookS(stage),
                  account,
                  stage.floor()));
        }
      }
    }
    return stages;
  }

  private static List<StageProfile> profile(NightReport.Job job, Client client) {
    try {
      return job.id() == null ? List.of() : stagesOf(job.id(), client);
    } catch (RefusedException forgotten) {
      return List.of();
    }
  }

  /** A script has those of its statements. */
  private static List<StageProfile> stagesOf(String id, Client client) {
    JobDetail job = client.detail(id);
    List<StageProfile> stages = new ArrayList<>(job.profile().stages());
    job.statements()
        .forEach(
            statement ->
                statement.jobs().forEach(part -> stages.addAll(stagesOf(part.id(), client))));
    return stages;
  }

  private static @Nullable Double tookS(StageProfile stage) {
    return stage.startedAt() == null || stage.finishedAt() == null
        ? null
        : Duration.between(stage.startedAt(), stage.finishedAt()).toMillis() / 1e3;
  }
}
