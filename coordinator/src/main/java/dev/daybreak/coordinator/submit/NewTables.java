package dev.daybreak.coordinator.submit;

import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.IcebergUrl;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Makes the jobs that would create one table agree on its letter case, and so on its folder. Those
 * that lose the race can then commit their files to the winner's table. Thread-safe.
 */
final class NewTables {
  /** The outputs of jobs that may be on their way to the log, by job. */
  private final Map<String, String> lately = new ConcurrentHashMap<>();

  /** The URL that an unfinished job has for this table, or else the given one. */
  synchronized String agreeOn(String url, String job, Leadership leader) {
    String agreed = leader.ask(reports -> rivalOf(url, reports.log())).orElse(url);
    lately.put(job, agreed);
    return agreed;
  }

  /** For a job that has been logged or refused. */
  void forget(String job) {
    lately.remove(job);
  }

  private Optional<String> rivalOf(String url, JobLog log) {
    return Stream.concat(
            log.jobs().values().stream().filter(job -> job.ending() == null).map(LoggedJob::output),
            lately.entrySet().stream()
                .filter(job -> log.find(job.getKey()) == null)
                .map(Map.Entry::getValue))
        .filter(other -> areTwins(nameIn(url), nameIn(other)))
        .findFirst();
  }

  private static String nameIn(String url) {
    return IcebergUrl.catalogName(url) instanceof String name ? name.replace('.', '/') : url;
  }

  private static boolean areTwins(String one, String other) {
    return NameCase.same(one, other)
        && !one.equals(other)
        && one.regionMatches(0, other, 0, one.lastIndexOf('/'));
  }
}
