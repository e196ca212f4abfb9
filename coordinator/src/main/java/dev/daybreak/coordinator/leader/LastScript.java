package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.forecast.Demand;
import java.util.ArrayList;
import java.util.List;

/** What each statement of a script took when it last succeeded, less its waits for slots. */
record LastScript(List<Step> steps) {
  /** Today's statements outweigh last time's once they stand for this part of its work. */
  private static final double TELLING_PART = 0.1;

  /**
   * One of a statement's jobs, or the time that it spent outside their tasks.
   *
   * @param slotS as it was used
   * @param poolS with the slots that stood empty beside it
   * @param leastS what it would have taken with any number of slots
   */
  record Step(int statement, double slotS, double poolS, double leastS) {}

  /**
   * What the statements from this one on need, if they differ from last time as those before it do.
   *
   * @param earlierS the slot time that those before it take today
   */
  Demand from(int statement, double earlierS) {
    double priorS = 1 + TELLING_PART * slotSBefore(Integer.MAX_VALUE);
    double scale = (earlierS + priorS) / (slotSBefore(statement) + priorS);
    List<Demand.Stage> chain = new ArrayList<>();
    for (Step step : steps) {
      if (step.statement() >= statement) {
        double leastS = step.slotS() > 0 ? scale * step.leastS() : step.leastS();
        chain.add(
            new Demand.Stage(
                chain.size(), List.of(chain.size() - 1), scale * step.poolS(), leastS));
      }
    }
    return new Demand(chain.stream().mapToDouble(Demand.Stage::workS).sum(), chain);
  }

  private double slotSBefore(int statement) {
    return steps.stream()
        .filter(step -> step.statement() < statement)
        .mapToDouble(Step::slotS)
        .sum();
  }
}
