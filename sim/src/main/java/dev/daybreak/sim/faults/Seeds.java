package dev.daybreak.sim.faults;

import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The command {@code Seeds FIRST COUNT [tables|scripts|restores]}, which runs many seeds, or traces
 * one if COUNT is 1.
 */
public final class Seeds {
  private Seeds() {}

  public static void main(String[] arguments) {
    long first = Long.parseLong(arguments[0]);
    long count = Long.parseLong(arguments[1]);
    BiFunction<Long, @Nullable Consumer<String>, Simulation.Outcome> simulation =
        switch (arguments.length > 2 ? arguments[2] : "") {
          case "tables" -> Simulation::runTables;
          case "scripts" -> Simulation::runScripts;
          case "restores" -> Simulation::runRestores;
          default -> Simulation::run;
        };
    if (count == 1) {
      System.out.println(simulation.apply(first, System.out::println));
      return;
    }
    LongAdder events = new LongAdder();
    LongAdder faults = new LongAdder();
    LongAdder outputs = new LongAdder();
    LongAdder sharing = new LongAdder();
    LongAdder wide = new LongAdder();
    LongAdder folding = new LongAdder();
    LongAdder restores = new LongAdder();
    LongAdder stuck = new LongAdder();
    LongAdder failed = new LongAdder();
    LongStream.range(first, first + count)
        .parallel()
        .forEach(
            seed -> {
              try {
                Simulation.Outcome outcome = simulation.apply(seed, null);
                events.add(outcome.events());
                faults.add(outcome.faults());
                outputs.add(outcome.jobsSucceeded());
                sharing.add(Long.signum(outcome.sharedRuns()));
                wide.add(Long.signum(outcome.wideRuns()));
                folding.add(Long.signum(outcome.folds()));
                restores.add(outcome.restores());
                stuck.add(outcome.neededOperator() ? 1 : 0);
              } catch (RuntimeException | AssertionError e) {
                failed.increment();
                System.out.println("seed " + seed + ": " + e);
              }
            });
    System.out.printf(
        "%d of %d seeds failed. The rest had %d events, %d faults and %d right outputs.%n",
        failed.sum(), count, events.sum(), faults.sum(), outputs.sum());
    System.out.printf(
        "%d of those ran shared stages, %d wide tasks, and %d folds.%n",
        sharing.sum(), wide.sum(), folding.sum());
    if (restores.sum() > 0) {
      System.out.printf(
          "They had %d restores, and %d waited for the operator.%n", restores.sum(), stuck.sum());
    }
    System.exit(failed.sum() == 0 ? 0 : 1);
  }
}
