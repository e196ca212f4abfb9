package dev.daybreak.coordinator.forecast;

import dev.daybreak.api.StageTail;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An earlier night, as a guide to one that repeats it. Tonight is taken to go on as that night did
 * from the point at which it had as much work left: journal/forecast-playback.md.
 *
 * <p>Times are seconds from a night's first submission.
 */
public final class PastNight {
  /** Fewer jobs than this may come in the same order by chance. */
  public static final int LEAST_JOBS = 3;

  /** The part of its jobs that must have come again before the others are expected. */
  private static final double LEAST_PART = 0.1;

  /**
   * By this part of its length a job may be early or late, and this part of its work may differ.
   */
  private static final double TOLERANCE = 0.2;

  /** A job whose input has grown or shrunk by this factor is another job. */
  private static final double MOST_GROWTH = 2;

  /** A job is no longer expected after twice the time at which it came, and this. */
  private static final double OVERDUE_S = 2;

  /**
   * One of its jobs.
   *
   * @param kind equal in all runs of the same job
   * @param slots of the pool as it ended
   * @param stages inputs first, by keys that hold in other runs too
   */
  public record Job(
      Object kind,
      Instant submittedAt,
      Instant endedAt,
      int slots,
      SequencedMap<String, StageWork> stages) {}

  /**
   * One of tonight's jobs.
   *
   * @param growth of its input, since it last ran
   * @param unplacedS slot time that it has used in stages which a new leader has yet to read
   */
  public record Rerun(
      String id,
      Object kind,
      double submittedS,
      boolean ended,
      double growth,
      Map<String, StageWork> stages,
      double unplacedS) {}

  /**
   * What tonight has left of it.
   *
   * @param seconds on a pool of the size that it had
   * @param slots that size, on average
   * @param jobs tonight's, that are part of it
   * @param comingPart of that work, which is in jobs that have yet to be submitted
   */
  public record Rest(double seconds, int slots, Set<String> jobs, double comingPart) {}

  private final List<Job> jobs;
  private final Instant start;
  private final Timeline timeline;
  private final double lengthS;
  private final double workS;
  private final int slots;

  /** Takes at least one job, in the order of submission. */
  public PastNight(List<Job> jobs) {
    this.jobs = jobs;
    start = jobs.getFirst().submittedAt();
    NavigableMap<Double, Integer> slotsUntil = new TreeMap<>();
    List<Timeline.Span> spans = new ArrayList<>();
    Set<String> shared = new HashSet<>();
    for (Job job : jobs) {
      slotsUntil.put(secondsTo(job.endedAt()), job.slots());
      for (StageWork stage : job.stages().values()) {
        if (stage.shared() == null || shared.add(stage.shared())) {
          addSpans(stage, spans);
        }
      }
    }
    timeline = new Timeline(spans, slotsUntil);
    lengthS = slotsUntil.lastKey();
    workS = spans.stream().mapToDouble(Timeline.Span::workS).sum();
    slots = (int) Math.round(jobs.stream().mapToInt(Job::slots).average().orElseThrow());
  }

  /** Most of a stage's splits are done long before its last. */
  private void addSpans(StageWork stage, List<Timeline.Span> spans) {
    if (stage.startedAt() instanceof Instant from && stage.finishedAt() instanceof Instant to) {
      double atS = secondsTo(from);
      double doneS = 0;
      for (StageTail.Done milestone : stage.milestones()) {
        double nextS = Math.min(secondsTo(from) + milestone.atS(), secondsTo(to));
        double moreS = stage.slotS() * milestone.percent() / 100 - doneS;
        spans.add(new Timeline.Span(atS, nextS, moreS));
        atS = nextS;
        doneS += moreS;
      }
      spans.add(new Timeline.Span(atS, secondsTo(to), stage.slotS() - doneS));
    }
  }

  private double secondsTo(Instant time) {
    return Duration.between(start, time).toMillis() / 1e3;
  }

  /** Null unless tonight's jobs, which are in the order of submission, so far repeat this night. */
  public @Nullable Rest restFor(List<Rerun> tonight, double nowS) {
    Map<Object, Deque<Rerun>> byKind = new HashMap<>();
    tonight.forEach(run -> byKind.computeIfAbsent(run.kind(), _ -> new ArrayDeque<>()).add(run));
    var progress = new NightProgress();
    Set<String> repeated = new HashSet<>();
    for (Job job : jobs) {
      double dueS = secondsTo(job.submittedAt());
      Rerun run = byKind.get(job.kind()) instanceof Deque<Rerun> runs ? runs.poll() : null;
      if (run != null && isAlike(run, dueS)) {
        repeated.add(run.id());
        progress.add(job, run);
      } else if (run == null && nowS - dueS < Math.min(dueS + OVERDUE_S, TOLERANCE * lengthS)) {
        progress.expect(job);
      }
    }
    if (repeated.size() < Math.max(LEAST_JOBS, LEAST_PART * jobs.size())
        || progress.wholeS() - progress.foreignS() <= (1 - TOLERANCE) * workS) {
      return null;
    }
    double busyPart = Math.min(1, workS / timeline.poolTimeFor(workS));
    double seconds = timeline.poolTimeFor(progress.leftS()) / slots * progress.scale(busyPart);
    return new Rest(seconds, slots, repeated, progress.comingPart());
  }

  private boolean isAlike(Rerun run, double dueS) {
    return Math.abs(run.submittedS() - dueS) <= TOLERANCE * lengthS
        && Math.max(run.growth(), 1 / run.growth()) <= MOST_GROWTH;
  }
}
