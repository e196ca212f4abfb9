package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.HOUR;
import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.MINUTE;
import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.scheduler.Tuning;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The command {@code Contests NAME SEEDS}, which runs one contest and prints its table. */
public final class Contests {
  private static final int WORKERS = 600;
  private static final int SLOTS = 8;
  private static final double LOSSES_PER_HOUR = 0.01;

  private static final double RACK_LOST_AT = 0.85;

  private Contests() {}

  public static void main(String[] arguments) {
    int seeds = Integer.parseInt(arguments[1]);
    switch (arguments[0]) {
      case "losses" -> losses(seeds);
      case "deep" -> DeepContest.run(seeds);
      case "steady" -> FaultContests.steady(seeds);
      case "grey" -> FaultContests.grey(seeds);
      case "stores" -> FaultContests.slowStores(seeds);
      case "crews" -> crews(seeds);
      case "small" -> smallPool(seeds);
      case "sharing" -> sharing(seeds);
      case "night" ->
          fullNight(seeds, arguments.length > 2 ? Integer.parseInt(arguments[2]) : WORKERS);
      case "growth" ->
          GrowthContest.run(
              seeds,
              arguments.length > 2
                  ? Stream.of(arguments).skip(2).map(Integer::valueOf).toList()
                  : List.of(30, 220, 600));
      case "load" -> LoadContest.run(seeds);
      case "rate" -> rate(seeds);
      case "predict" -> Predictions.run(seeds);
      default ->
          throw new IllegalArgumentException(
              "The contests are losses, deep, steady, grey, stores, crews, small, sharing, night, growth, load, rate and predict.");
    }
  }

  private static Scenario night(long seed, int workers, long arrivalMicros) {
    return Scenario.of(seed, workers, SLOTS, Workloads.night(seed, 1, arrivalMicros))
        .losing(LOSSES_PER_HOUR);
  }

  private static void losses(int seeds) {
    record Result(double longerPercent, double rackPercent, double network, double aborted) {}
    LongFunction<Scenario> clean =
        seed -> Scenario.of(seed, WORKERS, SLOTS, List.of(Workloads.fiveHourJob()));
    UnaryOperator<Scenario> steady = scenario -> scenario.losing(LOSSES_PER_HOUR);
    UnaryOperator<Scenario> rack =
        scenario -> steady.apply(scenario).losingRack(270 * MINUTE, Scenario.RACK_SIZE);
    // No design is faster than one with no losses and no copies.
    double fastest =
        ModelPool.run(clean.apply(1).with(Tuning.DEFAULT.withLossRate(0))).makespanMicros;
    ToDoubleFunction<Long> longer = micros -> 100 * (micros / fastest - 1);
    var table =
        new Table<Result>("A five-hour job on 600 workers that fail at 1% an hour", seeds)
            .column("Longer by, %", "%.1f", Result::longerPercent)
            .column("With a late rack of 30 too, %", "%.1f", Result::rackPercent)
            .column("Network bytes per byte written", "%.2f", Result::network)
            .column("Aborted", "%.0f", Result::aborted);
    table.row(
        "Daybreak",
        seed -> {
          Night night = Night.run(steady.apply(clean.apply(seed)));
          return new Result(
              longer.applyAsDouble(night.tally().makespanMicros),
              longer.applyAsDouble(ModelPool.run(rack.apply(clean.apply(seed))).makespanMicros),
              night.networkPerByteWritten(),
              0);
        });
    table.row(
        "Spark's policy",
        seed -> {
          SparkModel.Result spark = SparkModel.run(steady.apply(clean.apply(seed)));
          return new Result(
              longer.applyAsDouble(spark.makespanMicros()),
              longer.applyAsDouble(SparkModel.run(rack.apply(clean.apply(seed))).makespanMicros()),
              Double.NaN,
              spark.aborted() ? 1 : 0);
        });
  }

  private static Table<Night> nights(String title, int seeds) {
    return new Table<Night>(title, seeds)
        .column("Makespan / packed", "%.3f", Night::overPacked)
        .column("Redone, %", "%.2f", Night::percentRedone)
        .column(
            "Idle with work ready, %", "%.2f", n -> n.percentOfSlotTime(n.tally().starvedMicros))
        .column("Network per byte written", "%.2f", Night::networkPerByteWritten);
  }

  private static void crews(int seeds) {
    var table =
        nights("Crews, on the full night", seeds)
            .column("Jobs touched by a loss", "%.1f", Night::jobsTouchedByLoss)
            .column("Small jobs' slowdown", "%.1f", Night::smallJobSlowdown);
    table.row("Arrivals over half an hour", seed -> Night.run(night(seed, WORKERS, HOUR / 2)));
  }

  private static void smallPool(int seeds) {
    var table =
        nights("The benchmark night's shape, on 8 workers of 2 slots", seeds)
            .column("Splits in a task", "%.1f", n -> (double) n.tally().splits / n.tally().tasks)
            .column("Latest on its share, % of the night", "%.1f", Night::percentLateOnShare)
            .column("Small jobs' slowdown", "%.1f", Night::smallJobSlowdown);
    LongFunction<Scenario> burst =
        seed -> Scenario.of(seed, 8, 2, Workloads.benchmarkNight(seed, 170 * SECOND, 4 * SECOND));
    UnaryOperator<Scenario> losing =
        scenario ->
            scenario.withFaults(
                Stream.of(50, 70, 85)
                    .map(
                        at ->
                            new Scenario.Loss(
                                ((long) scenario.packedMicros()) * at / 100,
                                at % 8,
                                false,
                                2 * SECOND))
                    .toList(),
                List.of());
    table.row("Clean", seed -> Night.run(burst.apply(seed)));
    table.row("Three losses", seed -> Night.run(losing.apply(burst.apply(seed))));
    table.row("Weights of 3 and 1", seed -> Night.run(Sharing.weights(seed)));
    table.row(
        "Two minutes long, arrivals spread",
        seed ->
            Night.run(
                Scenario.of(
                    seed, 8, 2, Workloads.benchmarkNight(seed, 1900 * SECOND, 100 * SECOND))));
  }

  private static void sharing(int seeds) {
    new Table<Night>("Deadlines that can all be met with 15% to spare, on 60 workers", seeds)
        .column("Deadlines missed", "%.0f", Night::deadlinesMissed)
        .column("Makespan / packed", "%.3f", Night::overPacked)
        .column("Forecast's error half-way, %", "%.1f", Night::halfWayForecastErrorPercent)
        .row("Half of the jobs have one", seed -> Night.run(Sharing.deadlines(seed)));
    new Table<Night>("Small jobs that arrive through a night of hours", seeds)
        .column("Slowdown of the slowest 5%", "%.1f", Night::smallJobSlowdown)
        .row("On 60 workers", seed -> Night.run(Sharing.trickle(seed)));
    var table =
        new Table<Double>("One team's job beside another team's flood", seeds)
            .column(
                "The job's share of the slots until it ends, % (50 is fair)",
                "%.1f", share -> 100 * share);
    table.row("Small jobs", seed -> Sharing.shareUnderFlood(seed, false));
    table.row("Small jobs with early deadlines", seed -> Sharing.shareUnderFlood(seed, true));
  }

  private static void rate(int seeds) {
    var table =
        new Table<Night>("The scheduler's own cost, on 1,000 workers", seeds)
            .column(
                "Splits a CPU-second",
                "%.0f",
                n -> n.tally().splits * 1e9 / n.tally().schedulerNanos)
            .column(
                "Tasks a CPU-second", "%.0f", n -> n.tally().tasks * 1e9 / n.tally().schedulerNanos)
            .column(
                "Jobs a CPU-second",
                "%.0f",
                n -> n.scenario().jobs().size() * 1e9 / n.tally().schedulerNanos)
            .column("Longest step, ms", "%.0f", n -> n.tally().longestStepNanos / 1e6);
    table.row(
        "80 jobs, one split a task",
        seed ->
            Night.run(
                Scenario.of(seed, 1000, SLOTS, Workloads.equalJobs(seed, 80, 5000, 400 * MILLI))));
    table.row(
        "80 jobs, short splits",
        seed ->
            Night.run(Scenario.of(seed, 1000, SLOTS, Workloads.equalJobs(seed, 80, 20_000, 2500))));
    table.row(
        "5,000 tiny jobs at once",
        seed ->
            Night.run(
                Scenario.of(seed, 1000, SLOTS, Workloads.equalJobs(seed, 5000, 3, 20 * MILLI))));
  }

  private static void fullNight(int seeds, int workers) {
    var table =
        new Table<Night>(
                "The full night, losing 1% of workers an hour, a rack and the leader", seeds)
            .column("Minutes", "%.1f", n -> n.seconds() / 60)
            .column("Makespan / floor", "%.3f", Night::overFloor)
            .column("Redone, %", "%.2f", Night::percentRedone)
            .column(
                "Idle with work ready, %",
                "%.1f", n -> n.percentOfSlotTime(n.tally().starvedMicros))
            .column("Network per byte written", "%.2f", Night::networkPerByteWritten)
            .column("Disks, TB", "%.0f", n -> n.tally().diskBytes / 1e12)
            .column("Forecast's error half-way, %", "%+.1f", n -> n.forecastErrorPercent(0.5))
            .column(
                "Failover, s", "%.1f", n -> (double) n.tally().failoverMicros.getFirst() / SECOND)
            .column("Scheduler busy, %", "%.2f", Night::percentLeaderBusy)
            .column("Longest step, ms", "%.0f", n -> n.tally().longestStepNanos / 1e6);
    table.row(
        workers + " workers",
        seed -> {
          Scenario night =
              Scenario.of(seed, workers, SLOTS, Workloads.fullNight(seed, MINUTE))
                  .on(Hardware.cloud(workers));
          double floor = Floors.of(night).micros();
          return Night.run(
              night
                  .withFaults(List.of(), List.of((long) floor / 3))
                  .losing(LOSSES_PER_HOUR)
                  .losingRack((long) (RACK_LOST_AT * floor), Scenario.RACK_SIZE));
        });
  }
}
