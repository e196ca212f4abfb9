package dev.daybreak.scheduler;

import dev.daybreak.plan.stage.Slice;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets pulled buckets stand in for lost runs. A lane's home pulls its buckets from every producer,
 * and its buddies pull those that the home made itself. After a loss nothing is remade: each
 * consumer runs where its buckets are. If one lacks any even there, the runs are remade after all.
 */
final class Buddies {
  /** A lost lane is shared by this part of the crew, so that it leaves no tail. */
  private static final int LANES_PER_BUDDY = 8;

  private final List<Worker> homes;
  private final int[] laneOfSplit;
  private final List<List<Integer>> splitsOfLane = new ArrayList<>();

  private Buddies(StageState consumer, StageState input) {
    homes = input.pulledBy;
    laneOfSplit = new int[consumer.splits.count()];
    homes.forEach(_ -> splitsOfLane.add(new ArrayList<>()));
    for (int split = 0; split < laneOfSplit.length; split++) {
      for (Slice slice : consumer.plan.splits().get(split).slices()) {
        if (slice.stage() == input.plan.id()) {
          laneOfSplit[split] = laneOf(input, slice.fromBucket());
        }
      }
      splitsOfLane.get(laneOfSplit[split]).add(split);
    }
  }

  /** Has a lane's home and buddies pull these buckets. */
  static void pull(State state, StageState stage, int lane, int from, int to) {
    Worker home = stage.pulledBy.get(lane);
    var holders = stage.holders.keySet().stream().map(holder -> holder.peer).toList();
    state.outbox.send(home, new ToWorker.Shelter(stage.id, from, to, holders, false));
    for (Worker buddy : buddiesOf(stage.pulledBy, lane)) {
      state.outbox.send(buddy, new ToWorker.Shelter(stage.id, from, to, List.of(home.peer), true));
    }
  }

  /** A consumer's split may reach into the next lane. Its own lane then pulls the rest. */
  static void coverEdges(State state, StageState consumer) {
    for (var split : consumer.plan.splits()) {
      for (Slice slice : split.slices()) {
        StageState input = consumer.job.stage(slice.stage());
        if (slice.whole()) {
          input.sheltered = false;
        } else if (input.sheltered) {
          int lane = laneOf(input, slice.fromBucket());
          int end = EarlyPull.firstBucket(input, lane + 1);
          if (slice.toBucket() > end) {
            pull(state, input, lane, end, slice.toBucket());
          }
        }
      }
    }
  }

  /** Null unless the stage's splits must run where their buckets were pulled. */
  static @Nullable Buddies of(StageState consumer) {
    for (StageState input : consumer.inputs) {
      if (input.sheltered && input.splits.coveredCount() < input.splits.count()) {
        if (consumer.buddies == null) {
          consumer.buddies = new Buddies(consumer, input);
        }
        return consumer.buddies;
      }
    }
    return null;
  }

  /** A pending split that the worker has the buckets of, or {@link Lanes#NONE}. */
  int next(StageState consumer, Worker worker) {
    int own = homes.indexOf(worker);
    for (int lane = 0; lane < homes.size(); lane++) {
      if ((lane == own || !homes.get(lane).usable()) && keeps(worker, lane)) {
        for (int split : splitsOfLane.get(lane)) {
          if (consumer.splits.pending(split)) {
            return split;
          }
        }
      }
    }
    return Lanes.NONE;
  }

  boolean keeps(Worker worker, Range range) {
    return IntStream.range(range.start(), range.end())
        .allMatch(split -> keeps(worker, laneOfSplit[split]));
  }

  private boolean keeps(Worker worker, int lane) {
    if (homes.get(lane).usable()) {
      return homes.get(lane) == worker;
    }
    List<Worker> buddies = buddiesOf(homes, lane);
    return buddies.contains(worker) || buddies.stream().noneMatch(Worker::usable);
  }

  private static List<Worker> buddiesOf(List<Worker> homes, int lane) {
    return IntStream.rangeClosed(1, Math.max(1, homes.size() / LANES_PER_BUDDY))
        .mapToObj(step -> homes.get((lane + step) % homes.size()))
        .toList();
  }

  private static int laneOf(StageState input, int bucket) {
    int buckets = input.plan.program().sink().buckets();
    return (int) (((bucket + 1L) * input.pulledBy.size() - 1) / buckets);
  }
}
