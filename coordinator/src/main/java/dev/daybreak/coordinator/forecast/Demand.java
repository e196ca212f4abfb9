package dev.daybreak.coordinator.forecast;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a job has left to do.
 *
 * @param workS the slot time that it takes from other jobs
 * @param stages inputs first. Their work can add up to more, since jobs share stages
 */
public record Demand(double workS, List<Stage> stages) {
  public static final Demand NONE = new Demand(0, List.of());

  /**
   * One of the job's stages.
   *
   * @param leastS the time that it takes with any number of slots
   */
  public record Stage(int id, List<Integer> inputs, double workS, double leastS) {}

  /** Of a job whose stages are not told apart. */
  public static Demand of(double workS, double leastS) {
    return new Demand(workS, List.of(new Stage(0, List.of(), workS, leastS)));
  }

  /** The same, taking so many times as long. No stage's least time shrinks. */
  Demand stretched(double factor) {
    double longer = Math.max(1, factor);
    return new Demand(
        factor * workS,
        stages.stream()
            .map(s -> new Stage(s.id(), s.inputs(), factor * s.workS(), longer * s.leastS()))
            .toList());
  }

  /** The time of its longest chain of stages, with these slots to itself. */
  public double chainS(int slots) {
    Map<Integer, Double> ends = new HashMap<>();
    double longest = 0;
    for (Stage stage : stages) {
      double start = 0;
      for (int input : stage.inputs()) {
        start = Math.max(start, ends.getOrDefault(input, 0.0));
      }
      double end = start + Math.max(stage.leastS(), stage.workS() / slots);
      ends.put(stage.id(), end);
      longest = Math.max(longest, end);
    }
    return longest;
  }
}
