package dev.daybreak.scheduler.lineage;

import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Range;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which splits of a stage have been described, or asked about, and by whom.
 *
 * <p>Invariant: each split counts once, since no two parts share one. An answer stays true when its
 * runs are lost, so a loss costs only the answer that the lost holder still owed.
 */
final class SummaryRound {
  /** One request, and then its answer. The first holder merges what the others say. */
  static final class Part {
    final SummaryRound round;
    final SequencedMap<Worker, List<Run>> shares = new LinkedHashMap<>();
    @Nullable PackedSummary answer;

    private Part(SummaryRound round) {
      this.round = round;
    }

    Worker merger() {
      return shares.sequencedKeySet().getFirst();
    }

    boolean isAwaited() {
      return answer == null && round.parts.contains(this) && !round.stage.job.ended;
    }

    private Stream<Range> ranges() {
      return shares.values().stream().flatMap(List::stream).map(run -> run.range);
    }
  }

  final StageState stage;
  int unsent;

  /** The longest that an answer has taken. */
  long longestPings;

  private final Set<Part> parts = new LinkedHashSet<>();
  private final BitSet claimed = new BitSet();

  /** Those that are asked directly, since asking through a peer has failed. */
  private final Set<Worker> loners = new HashSet<>();

  /** Those that have lost a run of the stage since parts were last made. */
  private final Set<Worker> losers = new HashSet<>();

  private int awaited;

  SummaryRound(StageState stage) {
    this.stage = stage;
  }

  boolean isComplete() {
    return awaited == 0 && !hasGaps();
  }

  /** Those whose answers are awaited through a merger, with the mergers. */
  int holdersBehindMergers() {
    return parts.stream()
        .filter(part -> part.answer == null && part.shares.size() > 1)
        .mapToInt(part -> part.shares.size())
        .sum();
  }

  boolean hasGaps() {
    return claimed.nextClearBit(0) < stage.splits.count();
  }

  StageSummary merged() {
    return PackedSummary.merge(
        parts.stream().map(part -> Objects.requireNonNull(part.answer)).toList());
  }

  /** Makes parts of the splits that have a run and no part: at most so many, but for loners. */
  List<Part> fillGaps(int mostAnswers) {
    Map<Worker, List<Run>> shares = new TreeMap<>(Worker.BY_NAME);
    for (Run run : runsInGaps()) {
      claimed.set(run.range.start(), run.range.end());
      shares.computeIfAbsent(run.holders.getFirst(), _ -> new ArrayList<>()).add(run);
    }
    int groupSize = Math.ceilDiv(shares.size(), mostAnswers);
    List<Part> made = new ArrayList<>();
    Part group = null;
    for (var share : shares.entrySet()) {
      boolean alone = loners.contains(share.getKey());
      Part part =
          alone || group == null || group.shares.size() == groupSize ? new Part(this) : group;
      if (part.shares.isEmpty()) {
        made.add(part);
      }
      part.shares.put(share.getKey(), share.getValue());
      group = alone ? group : part;
    }
    parts.addAll(made);
    awaited += made.size();
    losers.clear();
    return made;
  }

  private List<Run> runsInGaps() {
    List<Run> found = new ArrayList<>();
    int split = claimed.nextClearBit(0);
    while (split < stage.splits.count()) {
      int next = claimed.nextSetBit(split);
      var widest =
          stage.runs.ceilingEntry(new Range(split, next < 0 ? stage.splits.count() : next));
      if (!stage.splits.covered(split)) {
        split = claimed.nextClearBit(split + 1);
      } else if (widest != null && widest.getKey().start() == split) {
        found.add(widest.getValue());
        split = claimed.nextClearBit(widest.getKey().end());
      } else {
        // Only a run that is wider than the gap has this split, so it replaces the parts in its
        // way.
        Range wider = stage.runsOverlapping(new Range(split, split + 1)).getFirst().range;
        parts.stream()
            .filter(part -> part.ranges().anyMatch(wider::overlaps))
            .toList()
            .forEach(this::remove);
        found.clear();
        split = claimed.nextClearBit(0);
      }
    }
    return found;
  }

  void answered(Part part, PackedSummary answer, List<String> without) {
    part.answer = answer;
    awaited--;
    for (Worker holder : List.copyOf(part.shares.keySet())) {
      if (without.contains(holder.name())) {
        loners.add(holder);
        Objects.requireNonNull(part.shares.remove(holder)).forEach(run -> release(run.range));
      }
    }
  }

  /** The worker has lost a run, so what it was asked may never be answered. */
  void lostBy(Worker worker) {
    if (losers.add(worker)) {
      parts.stream().filter(part -> restsOn(part, worker)).toList().forEach(this::remove);
    }
  }

  /** A part of an output that is uploaded again may have another ETag. */
  private boolean restsOn(Part part, Worker worker) {
    return stage.plan.uploads()
        ? part.shares.containsKey(worker)
        : part.answer == null && part.merger() == worker;
  }

  /** Gives a request up. Each of its holders is then asked by itself. */
  void disband(Part part) {
    loners.addAll(part.shares.keySet());
    remove(part);
  }

  private void remove(Part part) {
    parts.remove(part);
    awaited -= part.answer == null ? 1 : 0;
    part.ranges().forEach(this::release);
  }

  private void release(Range range) {
    claimed.clear(range.start(), range.end());
  }
}
