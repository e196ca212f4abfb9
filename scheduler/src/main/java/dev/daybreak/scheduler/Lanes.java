package dev.daybreak.scheduler;

import dev.daybreak.plan.stage.Slice;
import dev.daybreak.protocol.Range;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Chooses which pending split of a stage a worker gets next.
 *
 * <p>Costly splits go first, so that none is left for the tail. Then come those that read little
 * but the worker's own runs, and then its lane: the i-th of n workers starts i/n of the way through
 * the stage. Jobs that scan one table therefore send its pieces to the same workers, and a bucket
 * has a home before its consumer exists. A worker whose lane is done helps from the ends of others.
 */
final class Lanes {
  static final int NONE = -1;

  private final Splits splits;
  private final Deque<Integer> costly = new ArrayDeque<>();
  private final Map<Worker, Deque<Integer>> local = new HashMap<>();
  private final Map<Integer, Worker> homes = new HashMap<>();
  private int helped;

  Lanes(StageState stage) {
    splits = stage.splits;
    IntStream.range(0, splits.count())
        .filter(split -> splits.cost(split) > 2 * stage.meanSplitCost())
        .boxed()
        .sorted(Comparator.<Integer>comparingLong(splits::cost).reversed())
        .forEach(costly::add);
    for (int split = 0; !stage.inputs.isEmpty() && split < splits.count(); split++) {
      Optional<Worker> home = holderOfMost(stage, split);
      if (home.isPresent()) {
        homes.put(split, home.get());
        local.computeIfAbsent(home.get(), _ -> new ArrayDeque<>()).add(split);
      }
    }
  }

  /** The worker that has most of a split's input, if that comes from only a few splits. */
  private static Optional<Worker> holderOfMost(StageState stage, int split) {
    List<Slice> slices = stage.plan.splits().get(split).slices();
    if (slices.isEmpty()) {
      return Optional.empty();
    }
    Slice largest = Collections.max(slices, Comparator.comparingLong(Slice::bytes));
    int width = largest.toSplit() - largest.fromSplit();
    StageState input = stage.job.stage(largest.stage());
    if (width > 2 * input.plan.maxRange() || 2 * width > input.splits.count()) {
      return Optional.empty();
    }
    int middle = largest.fromSplit() + width / 2;
    return input.runsOverlapping(new Range(middle, middle + 1)).stream()
        .findFirst()
        .map(run -> run.holders.getFirst());
  }

  /**
   * The split to build the worker's next range round, or {@link #NONE}.
   *
   * @param owners those among whom the stage is divided, in order of name
   * @param idle whether a slot would be empty without it, which is worth moving bytes for
   */
  int next(Worker worker, List<Worker> owners, boolean idle) {
    int split = firstPending(costly);
    if (split == NONE && local.containsKey(worker)) {
      split = firstPending(local.get(worker));
    }
    if (split != NONE) {
      return split;
    }
    split = ownLane(splits, worker, owners);
    if (split == NONE) {
      split = endOfAnotherLane(Math.max(1, owners.size()));
    }
    Worker home = homes.get(split);
    return idle || home == null || home == worker || !home.usable() ? split : NONE;
  }

  private int firstPending(Deque<Integer> queue) {
    while (!queue.isEmpty() && !splits.pending(queue.getFirst())) {
      queue.removeFirst();
    }
    return queue.isEmpty() ? NONE : queue.getFirst();
  }

  static int ownLane(Splits splits, Worker worker, List<Worker> owners) {
    int lane = Collections.binarySearch(owners, worker, Worker.BY_NAME);
    if (lane < 0) {
      return NONE;
    }
    int split = splits.nextPending(splits.boundary(lane, owners.size()));
    return split < splits.boundary(lane + 1, owners.size()) ? split : NONE;
  }

  private int endOfAnotherLane(int lanes) {
    int lane = helped++ % lanes;
    int split = splits.previousPending(splits.boundary(lane + 1, lanes) - 1);
    return split != NONE ? split : splits.previousPending(splits.count() - 1);
  }
}
