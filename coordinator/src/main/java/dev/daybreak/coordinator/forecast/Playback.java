package dev.daybreak.coordinator.forecast;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Works out when jobs end if they share a pool. Times are seconds from now.
 *
 * <p>The pool is taken for one fast machine that does one job's work at a time, which is nearly how
 * the scheduler uses it. A job ends once its work is done and its longest chain of stages has had
 * its time. So a job that cannot fill the pool delays others only by the slot time that it uses.
 */
public final class Playback {
  /** As in the scheduler, a deadline that is this far out of reach earns no place. */
  private static final double OUT_OF_REACH = 2;

  private static final double MOST_STRETCH = 4;

  /**
   * An unfinished job.
   *
   * @param after the positions of the jobs that it waits for
   * @param dueS infinite if it has no deadline
   * @param notBeforeS a time before which it is known not to end on today's pool
   * @param statement whether it is a script's, and so is not counted by itself
   */
  public record Job(
      Demand demand, List<Integer> after, double dueS, double notBeforeS, boolean statement) {
    Job(Demand demand, List<Integer> after, double dueS, double notBeforeS) {
      this(demand, after, dueS, notBeforeS, false);
    }

    private Job needing(Demand other) {
      return new Job(other, after, dueS, notBeforeS, statement);
    }
  }

  private final List<Job> jobs;
  private final List<List<Integer>> dependents = new ArrayList<>();
  private final int slotsToday;

  public Playback(List<Job> jobs, int slotsToday) {
    this.jobs = jobs;
    this.slotsToday = slotsToday;
    jobs.forEach(_ -> dependents.add(new ArrayList<>()));
    for (int i = 0; i < jobs.size(); i++) {
      for (int upstream : jobs.get(i).after()) {
        dependents.get(upstream).add(i);
      }
    }
  }

  List<Job> jobs() {
    return jobs;
  }

  /**
   * Stretches some of the jobs alike, so that by themselves they take a time that is known from
   * elsewhere. The others, and a pool of another size, then change that as they would any time.
   *
   * @param chosen by position
   */
  public Playback fitted(IntPredicate chosen, int slots, double seconds) {
    var alone =
        with(
            i ->
                new Job(
                    chosen.test(i) ? jobs.get(i).demand() : Demand.NONE,
                    jobs.get(i).after(),
                    Double.POSITIVE_INFINITY,
                    0));
    double playedS = Arrays.stream(alone.endsOn(slots)).max().orElse(0);
    if (playedS == 0) {
      return this;
    }
    double factor = Math.clamp(seconds / playedS, 1 / MOST_STRETCH, MOST_STRETCH);
    return with(
        i -> jobs.get(i).needing(jobs.get(i).demand().stretched(chosen.test(i) ? factor : 1)));
  }

  private Playback with(IntFunction<Job> changed) {
    return new Playback(IntStream.range(0, jobs.size()).mapToObj(changed).toList(), slotsToday);
  }

  /** Each job's end. Those with least left go first, unless that makes any miss its deadline. */
  public double[] endsOn(int slots) {
    double[] chains = jobs.stream().mapToDouble(job -> job.demand().chainS(slots)).toArray();
    double[] bySize = play(slots, chains, new double[jobs.size()]);
    if (IntStream.range(0, bySize.length).allMatch(i -> bySize[i] <= jobs.get(i).dueS())) {
      return bySize;
    }
    double[] dues = new double[jobs.size()];
    for (int i = 0; i < dues.length; i++) {
      double due = jobs.get(i).dueS();
      dues[i] = chains[i] <= OUT_OF_REACH * due ? due : Double.POSITIVE_INFINITY;
    }
    return play(slots, chains, dues);
  }

  private double[] play(int slots, double[] chains, double[] urgency) {
    double[] left = jobs.stream().mapToDouble(job -> job.demand().workS() / slots).toArray();
    int[] awaited = jobs.stream().mapToInt(job -> job.after().size()).toArray();
    double[] ends = chains.clone();
    var ready =
        new PriorityQueue<>(
            Comparator.<Integer>comparingDouble(i -> urgency[i])
                .thenComparingDouble(i -> left[i])
                .thenComparingInt(i -> i));
    var ending = new PriorityQueue<>(Comparator.<Integer>comparingDouble(i -> ends[i]));
    IntStream.range(0, left.length).filter(i -> awaited[i] == 0).forEach(ready::add);
    double now = 0;
    while (!ready.isEmpty() || !ending.isEmpty()) {
      double nextEnd = ending.isEmpty() ? Double.POSITIVE_INFINITY : ends[ending.element()];
      if (!ready.isEmpty() && now + left[ready.element()] < nextEnd) {
        int done = ready.remove();
        now += left[done];
        double notBefore = slots <= slotsToday ? jobs.get(done).notBeforeS() : 0;
        ends[done] = Math.max(Math.max(ends[done], now), notBefore);
        ending.add(done);
        continue;
      }
      if (!ready.isEmpty()) {
        // The first job only gains on the others, so the queue stays in order.
        left[ready.element()] -= nextEnd - now;
      }
      now = nextEnd;
      for (int dependent : dependents.get(ending.remove())) {
        if (--awaited[dependent] == 0) {
          ends[dependent] += now;
          ready.add(dependent);
        }
      }
    }
    return ends;
  }
}
