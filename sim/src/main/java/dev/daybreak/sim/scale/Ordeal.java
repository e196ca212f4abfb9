package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.SECOND;

import java.util.function.BiFunction;

/** A scenario that has been run without faults, and then with them. */
record Ordeal(Scenario scenario, Tally clean, Tally tally) {
  /** The faulty run is given up at so many times the clean one. */
  private static final int PATIENCE = 20;

  /** Adds faults to a scenario, given the time that it takes without them. */
  interface Faults extends BiFunction<Scenario, Long, Scenario> {}

  static Ordeal run(Scenario scenario, Faults faults) {
    return run(scenario, ModelPool.run(scenario), faults);
  }

  static Ordeal run(Scenario scenario, Tally clean, Faults faults) {
    Scenario faulty = faults.apply(scenario, clean.makespanMicros);
    return new Ordeal(faulty, clean, ModelPool.attempt(faulty, PATIENCE * clean.makespanMicros));
  }

  /** Infinite if a job failed or did not end. */
  double seconds() {
    return tally.allSucceeded() ? (double) tally.makespanMicros / SECOND : Double.POSITIVE_INFINITY;
  }

  double overClean() {
    return seconds() * SECOND / (double) clean.makespanMicros;
  }

  double overIdeal() {
    return seconds() * SECOND / scenario.idealMicros(clean.makespanMicros);
  }

  double percentDone() {
    return 100.0 * (double) tally.doneMicros / (double) clean.doneMicros;
  }

  double longestStallSeconds() {
    return (double) tally.longestStallMicros / SECOND;
  }

  /** From the first grey fault until the pool's timeline names a worker that it struck. */
  double secondsUntilNamed() {
    GreyFault fault = scenario.greyFaults().getFirst();
    return tally.notices.stream()
        .filter(noticed -> noticed.micros() >= fault.fromMicros())
        .filter(noticed -> names(noticed, fault))
        .mapToDouble(noticed -> (double) (noticed.micros() - fault.fromMicros()) / SECOND)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  /** The notice of a cut names both ends, whichever stands aside. */
  private static boolean names(Tally.Noticed noticed, GreyFault fault) {
    return fault.strikesWorker(noticed.place())
        || (fault.symptom() instanceof GreyFault.OneWayCut(var readers)
            && readers.contains(noticed.place())
            && fault.places().stream()
                .anyMatch(place -> noticed.notice().text().contains(ModelPool.nameAt(place))));
  }
}
