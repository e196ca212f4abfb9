package dev.daybreak.scheduler.lineage;

import dev.daybreak.plan.stage.Slice;
import dev.daybreak.protocol.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Works out which splits of a job are required, through as many stages as a loss reaches.
 *
 * <ol>
 *   <li>Every split of a wanted stage is required.
 *   <li>A required split that has no run requires the splits that it reads, unless it is running: a
 *       running task has all its inputs.
 *   <li>A task that has yet to start requires the splits that it reads, unless none of its own is
 *       missing. Then it is of no use.
 * </ol>
 */
public final class Lineage {
  private Lineage() {}

  /** Sets the required splits of each stage, and returns the attempts that are of no use. */
  public static List<Attempt> replan(Job job, SharedStages shared) {
    List<Attempt> useless = new ArrayList<>();
    Map<Integer, Set<Range>> read = new HashMap<>();
    // A stage's id is above those of its inputs, so all its readers have been seen before it.
    for (StageState stage : job.stages.descendingMap().values()) {
      BitSet required = new BitSet();
      if (stage.wanted) {
        required.set(0, stage.splits.count());
      } else if (!stage.failed) {
        read.getOrDefault(stage.plan.id(), Set.of())
            .forEach(range -> required.set(range.start(), range.end()));
      }
      stage.splits.require(required);
      BitSet reading = splitsThatMustRead(stage, useless);
      if (!stage.inputs.isEmpty()) {
        reading.stream().forEach(split -> addReads(stage, split, read));
      }
    }
    shared.require(job, read.keySet());
    job.hasLineage = true;
    return useless;
  }

  private static BitSet splitsThatMustRead(StageState stage, List<Attempt> useless) {
    BitSet reading = stage.splits.copyOfMissing();
    BitSet unstarted = new BitSet();
    for (Attempt attempt : stage.attempts) {
      Range range = attempt.range;
      if (attempt.cancelled) {
        continue;
      }
      if (!stage.splits.anyMissing(range)) {
        useless.add(attempt);
      } else if (!attempt.started) {
        unstarted.set(range.start(), range.end());
      } else if (!attempt.writtenOff) {
        reading.clear(range.start(), range.end());
      }
    }
    reading.or(unstarted);
    return reading;
  }

  private static void addReads(StageState stage, int split, Map<Integer, Set<Range>> read) {
    for (Slice slice : stage.plan.splits().get(split).slices()) {
      if (slice.fromSplit() < slice.toSplit()) {
        read.computeIfAbsent(slice.stage(), _ -> new HashSet<>())
            .add(new Range(slice.fromSplit(), slice.toSplit()));
      }
    }
  }
}
