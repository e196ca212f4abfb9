package dev.daybreak.scheduler.placement;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.stage.Replica;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.protocol.Range;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.lineage.Splits;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Divides a shared exchange among the workers that gather it. Every reader then runs where its rows
 * lie, so the fullest or slowest holder sets the pace of them all.
 *
 * <p>A split starts at the worker whose buckets it has, as in every other table, so that joins move
 * nothing. Splits then leave the worker that would end last, for as long as that helps.
 */
final class GatherShares {

  private static final class Share {
    final Worker worker;
    final List<Integer> pending = new ArrayList<>();
    long cost;

    Share(Worker worker) {
      this.worker = worker;
    }

    double timeWith(long moreCost) {
      return (double) (cost + moreCost) * worker.speed.slowness();
    }
  }

  private final Splits splits;
  private final Map<Worker, Share> shares = new LinkedHashMap<>();
  private final Map<Integer, Worker> owners = new HashMap<>();

  GatherShares(StageState stage, List<Worker> usable) {
    splits = stage.splits;
    usable.forEach(worker -> shares.put(worker, new Share(worker)));
    stage.runs.values().forEach(run -> run.holders.forEach(holder -> count(holder, run.range)));
    stage.attempts.forEach(attempt -> count(attempt.worker, attempt.range));
    for (int split = splits.nextPending(0); split >= 0; split = splits.nextPending(split + 1)) {
      int buckets =
          stage
              .job
              .stage(stage.plan.splits().get(split).slices().getFirst().stage())
              .plan
              .buckets();
      Worker inPlace = usable.get(place(stage.plan, split, buckets, usable.size()));
      give(
          requireNonNull(shares.get(requireNonNullElse(OwnerSeats.ownerOf(stage, split), inPlace))),
          split);
    }
    if (replicaOf(stage.plan, usable.size()).count() > 1) {
      // The others belong to other replicas, and each that took a split would widen every reader.
      shares.values().removeIf(share -> share.cost == 0);
    }
    List<Share> givers = new ArrayList<>(shares.values());
    while (!givers.isEmpty()) {
      Share last = Collections.max(givers, Comparator.comparingDouble(share -> share.timeWith(0)));
      if (!tryRelieve(last)) {
        givers.remove(last);
      }
    }
  }

  @Nullable Worker owner(int split) {
    return owners.get(split);
  }

  private static int place(Stage gather, int split, int buckets, int workers) {
    Slice slice = gather.splits().get(split).slices().getFirst();
    Replica replica = replicaOf(gather, workers);
    return replica.place(replica.owner(slice.fromBucket(), slice.toBucket(), buckets), workers);
  }

  private static Replica replicaOf(Stage gather, int workers) {
    return requireNonNullElse(gather.replica(), new Replica(0, 1, workers));
  }

  private void count(Worker worker, Range range) {
    if (shares.get(worker) instanceof Share share) {
      share.cost += splits.cost(range);
    }
  }

  private void give(Share share, int split) {
    share.pending.add(split);
    share.cost += splits.cost(split);
    owners.put(split, share.worker);
  }

  private boolean tryRelieve(Share giver) {
    if (giver.pending.isEmpty()) {
      return false;
    }
    Integer split = Collections.min(giver.pending, Comparator.comparingLong(splits::cost));
    long cost = splits.cost(split);
    Share receiver =
        Collections.min(shares.values(), Comparator.comparingDouble(share -> share.timeWith(cost)));
    // A move that gains next to nothing is not worth what joins lose by it.
    if (receiver.timeWith(cost) >= (1 - Tuning.MINOR / 2) * giver.timeWith(0)) {
      return false;
    }
    giver.pending.remove(split);
    giver.cost -= cost;
    give(receiver, split);
    return true;
  }
}
