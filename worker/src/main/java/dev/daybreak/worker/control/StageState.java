package dev.daybreak.worker.control;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.ToWorker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the worker keeps of one stage, as its producer and as its consumer. */
final class StageState {
  final JobState job;
  final StageId id;
  final NavigableMap<Range, Blob> runs = new TreeMap<>();
  final Map<String, Holder> holders = new LinkedHashMap<>();
  final List<Need> needs = new ArrayList<>();

  /** By the number of each owner that this worker is. */
  final Map<Integer, Intake> intakes = new TreeMap<>();

  ToWorker.@Nullable DefineStage definition;

  /** Grows whenever a task that lacks some of this stage has reason to say so again. */
  long news;

  private final Deque<Holder> maybeUnheard = new ArrayDeque<>();

  StageState(JobState job, StageId id) {
    this.job = job;
    this.id = id;
  }

  /** Its runs that start among these splits, each before those nested in it. */
  NavigableMap<Range, Blob> runsFrom(Range splits) {
    Range first = new Range(splits.start(), Integer.MAX_VALUE);
    return runs.subMap(first, true, new Range(splits.end() - 1, splits.end()), true);
  }

  /** See {@link WorkerControl#soleRuns}. */
  List<Range> soleRuns(Range splits) {
    List<Range> found = new ArrayList<>();
    runsFrom(splits)
        .forEach(
            (run, blob) -> {
              if (blob.sole
                  && splits.contains(run)
                  && (found.isEmpty() || !found.getLast().overlaps(run))) {
                found.add(run);
              }
            });
    return found;
  }

  void add(Holder holder) {
    holders.put(holder.peer.name(), holder);
    maybeUnheard.add(holder);
  }

  /** It is asked after every reply, so it must not look at every holder. */
  boolean allHoldersHeard() {
    while (maybeUnheard.peek() instanceof Holder first && (first.isHeard() || !isCurrent(first))) {
      maybeUnheard.remove();
    }
    return maybeUnheard.isEmpty();
  }

  /** Whether the leader has neither named the holder's peer again nor given it up. */
  boolean isCurrent(Holder holder) {
    return holder.equals(holders.get(holder.peer.name()));
  }

  List<String> unreachableHolders() {
    return holders.values().stream()
        .filter(holder -> holder.state == Holder.State.UNREACHABLE)
        .map(holder -> holder.peer.name())
        .toList();
  }
}
