package dev.daybreak.coordinator.log;

import dev.daybreak.api.PoolEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What leaders have seen, for the next one to show: events, workers and the figures of unfinished
 * jobs' stages. Only teams' limits rest on it. An entry is logged, and witnessed, only when it
 * changes.
 */
public final class Ledger {
  public static final int MAX_EVENTS = 200;
  public static final int MAX_WORKERS = 4096;

  /** An entry, with the log's version when it was written. */
  public record Line(long version, Entry entry) {}

  private record StageKey(String job, int stage) {}

  private record RanKey(String job) {}

  private record StandingKey(String job) {}

  private record HoldersKey(String job) {}

  /** By what each is about, the least recently written first. */
  private final SequencedMap<Object, Line> lines = new LinkedHashMap<>();

  private final SequencedMap<Entry.Event, PoolEvent> events = new LinkedHashMap<>();
  private final SequencedMap<String, Entry.Worker> workers = new LinkedHashMap<>();
  private final Map<String, Map<Integer, Entry.Stage>> stages = new HashMap<>();
  private final Predicate<String> isUnfinished;

  Ledger(Predicate<String> isUnfinished) {
    this.isUnfinished = isUnfinished;
  }

  void put(Line line) {
    switch (line.entry()) {
      case Entry.Event event -> {
        lines.putLast(event, line);
        events.putLast(event, event.event());
        if (events.size() > MAX_EVENTS) {
          lines.remove(events.sequencedKeySet().removeFirst());
        }
      }
      case Entry.Worker worker -> {
        lines.putLast(worker.name(), line);
        workers.putLast(worker.name(), worker);
        if (workers.size() > MAX_WORKERS) {
          lines.remove(workers.sequencedKeySet().removeFirst());
        }
      }
      case Entry.Stage stage when isUnfinished.test(stage.job()) -> {
        lines.putLast(new StageKey(stage.job(), stage.id()), line);
        stages.computeIfAbsent(stage.job(), _ -> new TreeMap<>()).put(stage.id(), stage);
      }
      case Entry.Ran ran when isUnfinished.test(ran.job()) -> {
        lines.putLast(new RanKey(ran.job()), line);
        stages.computeIfAbsent(ran.job(), _ -> new TreeMap<>());
      }
      case Entry.Standing standing when isUnfinished.test(standing.job()) -> {
        lines.putLast(new StandingKey(standing.job()), line);
        stages.computeIfAbsent(standing.job(), _ -> new TreeMap<>());
      }
      case Entry.Holders holders when isUnfinished.test(holders.job()) -> {
        lines.putLast(new HoldersKey(holders.job()), line);
        stages.computeIfAbsent(holders.job(), _ -> new TreeMap<>());
      }
      case Entry.Stage _, Entry.Ran _, Entry.Standing _, Entry.Holders _ -> {}
    }
  }

  /** Drops the stages of the jobs that have ended, since their endings have the final figures. */
  void dropEnded() {
    List.copyOf(stages.keySet()).stream().filter(isUnfinished.negate()).forEach(this::drop);
  }

  void drop(String job) {
    stagesOf(job).keySet().forEach(stage -> lines.remove(new StageKey(job, stage)));
    lines.remove(new RanKey(job));
    lines.remove(new StandingKey(job));
    lines.remove(new HoldersKey(job));
    stages.remove(job);
  }

  List<Line> since(long version) {
    return lines.reversed().values().stream()
        .takeWhile(line -> line.version() > version)
        .toList()
        .reversed();
  }

  /** Oldest first. */
  public List<PoolEvent> events() {
    return new ArrayList<>(events.values());
  }

  public List<Entry.Worker> workers() {
    return List.copyOf(workers.values());
  }

  public double secondsRun(String job) {
    return lines.get(new RanKey(job)) instanceof Line(_, Entry.Ran ran) ? ran.seconds() : 0;
  }

  public Entry.@Nullable Standing standingOf(String job) {
    return lines.get(new StandingKey(job)) instanceof Line(_, Entry.Standing standing)
        ? standing
        : null;
  }

  public Map<String, Long> holdersOf(String job) {
    return lines.get(new HoldersKey(job)) instanceof Line(_, Entry.Holders holders)
        ? holders.workers()
        : Map.of();
  }

  /** By id. */
  public Map<Integer, Entry.Stage> stagesOf(String job) {
    return new TreeMap<>(stages.getOrDefault(job, Map.of()));
  }
}
