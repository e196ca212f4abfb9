package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Footprint;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides how much of the past the log keeps.
 *
 * <p>Invariant: a job's bulk never costs it, or any other job, its key. Bulk has a budget of its
 * own, and beyond either budget the team that holds most gives up its oldest.
 */
final class History {
  static final Duration KEPT_FOR = Duration.ofDays(35);

  /** Spared whatever their age, so that a clock that jumps ahead erases no recent job or key. */
  static final int MIN_JOBS = 10_000;

  static final long MAX_BYTES = 256 << 20;
  private static final int MAX_JOBS_AT_ONCE = 2000;

  /** What the log's indexes take for each job. */
  private static final int BYTES_OF_INDEXES = 200;

  private record Kept(String job, String team, long order, long bytes) {}

  /** One part of some ended jobs, in the order of their ends. */
  private static final class Shelf {
    final Map<String, Kept> all = new LinkedHashMap<>();
    final Map<String, SequencedSet<Kept>> byTeam = new TreeMap<>();
    final Map<String, Long> bytesByTeam = new TreeMap<>();
    long bytes;

    void add(Kept kept) {
      all.put(kept.job(), kept);
      byTeam.computeIfAbsent(kept.team(), _ -> new LinkedHashSet<>()).add(kept);
      bytesByTeam.merge(kept.team(), kept.bytes(), Long::sum);
      bytes += kept.bytes();
    }

    void remove(String job) {
      if (all.remove(job) instanceof Kept kept) {
        requireNonNull(byTeam.get(kept.team())).remove(kept);
        bytesByTeam.merge(kept.team(), -kept.bytes(), Long::sum);
        bytes -= kept.bytes();
      }
    }

    SequencedSet<Kept> ofLargestTeam() {
      String team = Collections.max(bytesByTeam.entrySet(), Map.Entry.comparingByValue()).getKey();
      return requireNonNull(byTeam.get(team));
    }
  }

  private final JobLog log;
  private final long maxBulkBytes;
  private final long maxBareBytes;
  private final Shelf bulk = new Shelf();
  private final Shelf bare = new Shelf();
  private long ends;

  /** The log's version after the last removal; the greatest while one is on its way there. */
  private long removalVersion;

  History(JobLog log, long maxBulkBytes, long maxBareBytes) {
    this.log = log;
    this.maxBulkBytes = maxBulkBytes;
    this.maxBareBytes = maxBareBytes;
    inOrderOfEnds(log).forEach(this::ended);
  }

  /** Whatever a clock said, no job ended before those with lower numbers were submitted. */
  private static List<LoggedJob> inOrderOfEnds(JobLog log) {
    Map<Instant, List<LoggedJob>> byEnd = new TreeMap<>();
    Instant earliest = Instant.MIN;
    for (LoggedJob job : log.jobs().values()) {
      earliest = Collections.max(List.of(earliest, job.submitted().at()));
      if (job.ending() != null) {
        Instant end = Collections.max(List.of(earliest, endOf(job)));
        byEnd.computeIfAbsent(end, _ -> new ArrayList<>()).add(job);
      }
    }
    return byEnd.values().stream().flatMap(List::stream).toList();
  }

  void ended(LoggedJob job) {
    long kept = Footprint.of(job.withoutBulk(0)) - Footprint.of(job.steps());
    long plans = Footprint.of(job.query());
    bare.add(new Kept(job.id(), job.team(), ++ends, BYTES_OF_INDEXES + kept - plans));
    long bytes = job.bulkBytes();
    if (bytes > 0) {
      bulk.add(new Kept(job.id(), job.team(), ends, bytes));
    }
  }

  /** The changes that trim it now, if any. They must be logged. */
  List<Change> due(Instant now, long witnessed) {
    List<Change> changes = new ArrayList<>();
    List<String> removed = removalVersion <= witnessed ? toRemove(now) : List.of();
    if (!removed.isEmpty()) {
      removalVersion = Long.MAX_VALUE;
      changes.add(new Change.Removed(removed));
    }
    List<String> stripped = new ArrayList<>();
    while (bulk.bytes > maxBulkBytes && stripped.size() < MAX_JOBS_AT_ONCE) {
      stripped.add(bulk.ofLargestTeam().getFirst().job());
      bulk.remove(stripped.getLast());
    }
    if (!stripped.isEmpty()) {
      changes.add(new Change.Stripped(stripped));
    }
    return changes;
  }

  private List<String> toRemove(Instant now) {
    Instant expiry = now.minus(KEPT_FOR);
    List<String> jobs =
        bare.all.values().stream()
            .takeWhile(kept -> isOld(kept) && isFromBefore(kept, expiry))
            .map(Kept::job)
            .filter(this::mayGo)
            .limit(MAX_JOBS_AT_ONCE)
            .collect(Collectors.toCollection(ArrayList::new));
    jobs.forEach(this::drop);
    while (bare.bytes > maxBareBytes && jobs.size() < MAX_JOBS_AT_ONCE) {
      Optional<String> oldest =
          bare.ofLargestTeam().stream()
              .takeWhile(this::isOld)
              .map(Kept::job)
              .filter(this::mayGo)
              .findFirst();
      if (oldest.isEmpty()) {
        break;
      }
      jobs.add(oldest.get());
      drop(oldest.get());
    }
    return jobs;
  }

  private boolean isOld(Kept kept) {
    return kept.order() <= ends - MIN_JOBS;
  }

  // A job that an earlier version's record had marked leaves the log as soon as it is swept.
  private boolean isFromBefore(Kept kept, Instant time) {
    return !(log.find(kept.job()) instanceof LoggedJob job) || endOf(job).isBefore(time);
  }

  private boolean mayGo(String job) {
    return log.find(job) == null || log.mayRemove(job);
  }

  private void drop(String job) {
    bare.remove(job);
    bulk.remove(job);
  }

  /** The removal has been applied. A job that another had come to wait for is still there. */
  void applied(Change.Removed removal) {
    removalVersion = log.position().version();
    removal.jobs().stream().flatMap(id -> Stream.ofNullable(log.find(id))).forEach(this::ended);
  }

  private static Instant endOf(LoggedJob job) {
    return requireNonNull(job.ending()).at();
  }
}
