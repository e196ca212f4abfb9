package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.SECOND;
import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A scenario that has been run, and the figures that the contests compare. */
record Night(Scenario scenario, Tally tally) {
  static Night run(Scenario scenario) {
    return new Night(scenario, ModelPool.run(scenario));
  }

  double seconds() {
    return (double) tally.makespanMicros / SECOND;
  }

  /** The makespan over the jobs' work divided by the slots. */
  double overPacked() {
    return tally.makespanMicros / scenario.packedMicros();
  }

  double overFloor() {
    return tally.makespanMicros / Floors.of(scenario).micros();
  }

  double percentOfSlotTime(long micros) {
    return 100.0 * micros / tally.makespanMicros / (scenario.workers() * scenario.slots());
  }

  double percentRedone() {
    return percentOfSlotTime(tally.slotTime.recomputed() + tally.slotTime.discarded());
  }

  /** The bytes that crossed the network, over those that stages wrote for others. */
  double networkPerByteWritten() {
    long written =
        scenario.jobs().stream()
            .flatMap(job -> job.stages().stream())
            .mapToLong(JobSpec.StageSpec::outputBytes)
            .sum();
    return (double) tally.networkBytes / written;
  }

  double jobsTouchedByLoss() {
    return tally.jobsTouched.stream().mapToInt(Integer::intValue).average().orElse(0);
  }

  /**
   * The 95th percentile, over the smaller 70% of jobs, of their time over that on an empty pool.
   */
  double smallJobSlowdown() {
    List<JobSpec> small =
        scenario.jobs().stream()
            .sorted(Comparator.comparingLong(JobSpec::totalMicros))
            .limit(scenario.jobs().size() * 7L / 10)
            .toList();
    double[] slowdowns =
        small.stream()
            .mapToDouble(job -> (double) tally.latency(job) / aloneMicros(job))
            .sorted()
            .toArray();
    return slowdowns[(int) (slowdowns.length * 0.95)];
  }

  private long aloneMicros(JobSpec job) {
    List<JobSpec> alone = List.of(job.submittedAt(0));
    return ModelPool.run(Scenario.of(scenario.seed(), scenario.workers(), scenario.slots(), alone))
        .makespanMicros;
  }

  double halfWayForecastErrorPercent() {
    return Math.abs(forecastErrorPercent(0.5));
  }

  /** Of the forecast that was made when this part of the night had passed. */
  double forecastErrorPercent(double part) {
    long at = (long) (part * (double) tally.makespanMicros);
    long forecast = requireNonNull(tally.forecasts.floorEntry(at)).getValue();
    return 100.0 * (forecast - tally.makespanMicros) / tally.makespanMicros;
  }

  /**
   * The most by which a team ended after it would have if every moment of the night had been shared
   * by weight, as a part of the night. It takes all jobs to be there from the start.
   */
  double percentLateOnShare() {
    Map<String, Double> work = new HashMap<>();
    scenario.jobs().forEach(job -> work.merge(job.team(), (double) job.totalMicros(), Double::sum));
    double all = work.values().stream().mapToDouble(micros -> micros).sum();
    double latest = 0;
    for (JobSpec job : scenario.jobs()) {
      double perWeight = requireNonNull(work.get(job.team())) / weight(job.team());
      double before =
          work.entrySet().stream()
              .mapToDouble(team -> Math.min(team.getValue(), perWeight * weight(team.getKey())))
              .sum();
      latest = Math.max(latest, (double) tally.latency(job) / tally.makespanMicros - before / all);
    }
    return 100 * latest;
  }

  private double weight(String team) {
    return scenario.weights().getOrDefault(team, 1.0);
  }

  long deadlinesMissed() {
    return scenario.jobs().stream()
        .filter(
            job ->
                job.deadlineMicros() instanceof Long due
                    && job.submitMicros() + tally.latency(job) > due)
        .count();
  }

  /** The scheduler's real CPU time, as a part of the simulated night. */
  double percentLeaderBusy() {
    return tally.schedulerNanos / 10.0 / tally.makespanMicros;
  }
}
