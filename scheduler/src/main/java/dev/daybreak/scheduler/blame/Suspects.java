package dev.daybreak.scheduler.blame;

import dev.daybreak.protocol.Range;
import dev.daybreak.scheduler.Tuning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The splits of one stage that were present when a task or a worker crashed. */
public final class Suspects {

  private final NavigableMap<Integer, Integer> crashes = new TreeMap<>();
  private final NavigableSet<Integer> isolated = new TreeSet<>();
  private final NavigableMap<Integer, List<String>> failedAloneOn = new TreeMap<>();
  private final NavigableSet<Integer> isolatedView = Collections.unmodifiableNavigableSet(isolated);
  private boolean onTrial;

  /** How long one of them may keep all other jobs waiting. */
  long leaseMicros = Tuning.STALE_MICROS;

  /** How long any task of the stage may keep a split that must run alone waiting. */
  long graceMicros = Tuning.PATIENCE_MICROS;

  void presentAtCrash(Range range) {
    for (int split = range.start(); split < range.end(); split++) {
      int count = crashes.getOrDefault(split, 0) + 1;
      crashes.put(split, count);
      if (count >= Tuning.CRASHES_BEFORE_ALONE) {
        isolated.add(split);
      }
    }
  }

  /** These run alone from now on, because a worker that ran them has reported its own crash. */
  void isolate(Range range) {
    onTrial = true;
    for (int split = range.start(); split < range.end(); split++) {
      crashes.merge(split, Tuning.CRASHES_BEFORE_ALONE, Math::max);
      isolated.add(split);
    }
  }

  /**
   * Whether no split has succeeded since the last reported crash. They may all be deadly, so the
   * suspects run one at a time, and nothing else of the stage does.
   */
  public boolean onTrial() {
    return onTrial;
  }

  int deathsSinceIsolation(int split) {
    return Math.max(0, crashes.getOrDefault(split, 0) - Tuning.CRASHES_BEFORE_ALONE);
  }

  /** Takes back {@link #presentAtCrash}, because the worker had not crashed after all. */
  void absolve(Range range) {
    for (int split = range.start(); split < range.end(); split++) {
      Integer left = crashes.computeIfPresent(split, (_, count) -> count > 1 ? count - 1 : null);
      if (left == null || left < Tuning.CRASHES_BEFORE_ALONE) {
        isolated.remove(split);
      }
    }
  }

  /** Returns how often the split has now failed alone. */
  int failedAlone(int split, String worker) {
    List<String> workers = failedAloneOn.computeIfAbsent(split, _ -> new ArrayList<>());
    workers.add(worker);
    return workers.size();
  }

  void succeeded(Range range) {
    onTrial = false;
    if (!crashes.isEmpty()) {
      crashes.subMap(range.start(), range.end()).clear();
      isolated.subSet(range.start(), range.end()).clear();
      failedAloneOn.subMap(range.start(), range.end()).clear();
    }
  }

  /** The splits that must run alone. */
  public NavigableSet<Integer> isolated() {
    return isolatedView;
  }

  public boolean anyIsolated(Range range) {
    Integer next = isolated.ceiling(range.start());
    return next != null && next < range.end();
  }

  public List<String> failedAloneOn(int split) {
    return List.copyOf(failedAloneOn.getOrDefault(split, List.of()));
  }
}
