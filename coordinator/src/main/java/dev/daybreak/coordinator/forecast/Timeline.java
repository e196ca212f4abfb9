package dev.daybreak.coordinator.forecast;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Says how long a past night went on after it had only so much work left. That includes what no sum
 * of slot time shows: barriers, fetches, and the tail in which few jobs remain.
 */
final class Timeline {
  private static final double INSTANT_S = 1e-3;

  /** Some work, which is taken to have been spread evenly. Times count from the night's start. */
  record Span(double fromS, double toS, double workS) {}

  /** By the work that was left, the slot time that then passed in the pool, busy or not. */
  private final NavigableMap<Double, Double> poolTime = new TreeMap<>(Map.of(0.0, 0.0));

  /**
   * @param slotsUntil the pool's slots up to each time. The last is the night's end
   */
  Timeline(List<Span> spans, NavigableMap<Double, Integer> slotsUntil) {
    double endS = slotsUntil.lastKey();
    NavigableMap<Double, Double> rateChanges = new TreeMap<>();
    slotsUntil.keySet().forEach(at -> rateChanges.put(at, 0.0));
    for (Span span : spans) {
      double toS = Math.min(span.toS(), endS);
      double fromS = Math.min(span.fromS(), toS - INSTANT_S);
      rateChanges.merge(toS, span.workS() / (toS - fromS), Double::sum);
      rateChanges.merge(fromS, -span.workS() / (toS - fromS), Double::sum);
    }
    double laterS = endS;
    double rate = 0;
    double workS = 0;
    double poolS = 0;
    int slots = 0;
    for (var change : rateChanges.descendingMap().entrySet()) {
      workS += Math.max(0, rate) * (laterS - change.getKey());
      poolS += slots * (laterS - change.getKey());
      poolTime.put(workS, poolS);
      laterS = change.getKey();
      rate += change.getValue();
      slots = slotsUntil.getOrDefault(laterS, slots);
    }
  }

  double poolTimeFor(double workS) {
    var less = poolTime.floorEntry(workS);
    var more = poolTime.higherEntry(workS);
    if (less == null || more == null) {
      return less == null ? 0 : less.getValue();
    }
    double part = (workS - less.getKey()) / (more.getKey() - less.getKey());
    return less.getValue() + part * (more.getValue() - less.getValue());
  }
}
