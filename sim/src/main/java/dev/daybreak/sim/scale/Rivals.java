package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.MINUTE;
import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.scheduler.Policy;
import java.util.List;
import java.util.function.LongFunction;

/** Sets the named rivals against each other in one scene, without losses and with them. */
final class Rivals {
  private record Result(Night clean, Night losing) {}

  private Rivals() {}

  static void run(int seeds, String scene, List<String> rivals) {
    var table =
        new Table<Result>(scene, seeds)
            .column("Clean / packed", "%.3f", r -> r.clean.overPacked())
            .column("With losses / packed", "%.3f", r -> r.losing.overPacked())
            .column("Redone, %", "%.1f", r -> r.losing.percentRedone())
            .column(
                "Parked, %", "%.1f", r -> r.clean.percentOfSlotTime(r.clean.tally().parkedMicros))
            .column("Network", "%.2f", r -> r.clean.networkPerByteWritten())
            .column("Runs and copies", "%.2f", r -> stored(r.clean));
    LongFunction<Scenario> scenario = seed -> scenario(scene, seed);
    double lossesPerHour = scene.equals("long") ? 0.01 : 0.1;
    for (String rival : rivals) {
      Policy policy =
          Character.isDigit(rival.charAt(0))
              ? Policy.DEFAULT.withSeal(Long.parseLong(rival) * SECOND)
              : Policy.rival(rival);
      table.row(
          rival,
          seed ->
              new Result(
                  Night.run(scenario.apply(seed).with(policy)),
                  Night.run(scenario.apply(seed).with(policy).losing(lossesPerHour))));
    }
  }

  private static Scenario scenario(String scene, long seed) {
    List<JobSpec> night = Workloads.night(seed, 0.1, MINUTE);
    return switch (scene) {
      case "long" -> Scenario.of(seed, 600, 8, List.of(Workloads.fiveHourJob()));
      case "night" -> Scenario.of(seed, 60, 8, night);
      case "slow-night" -> Scenario.of(seed, 60, 8, night).withNetwork(50e6, false);
      case "lone" -> Scenario.of(seed, 60, 8, night.subList(0, 1));
      case "slow-lone" -> Scenario.of(seed, 60, 8, night.subList(0, 1)).withNetwork(25e6, false);
      default -> throw new IllegalArgumentException("No scene is named " + scene);
    };
  }

  private static double stored(Night night) {
    Tally tally = night.tally();
    return night.networkPerByteWritten()
        * (tally.writtenBytes + tally.copiedBytes)
        / tally.networkBytes;
  }
}
