package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.Sink;
import dev.daybreak.worker.control.Command;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker fails while it uploads a part. The simulator's own checks judge the outcome. */
class LateWriterTest {
  private int struck;

  /** SPARK-24589: the writer wakes after its part has been uploaded by another, or published. */
  @ParameterizedTest
  @ValueSource(longs = {3_400, 3_600, 3_800, 10_000})
  void aPausedWriterThatWakesChangesNothing(long pauseMillis) {
    strikeUploads(
        Fault.WORKER_PAUSED,
        (world, worker) -> {
          worker.life.pause();
          world.time.after(pauseMillis * MILLI, worker.life::resume);
        });
  }

  /** SPARK-39195. */
  @Test
  void aPartWhoseReportIsLostCountsOnce() {
    strikeUploads(
        Fault.WORKER_WIPED,
        (world, worker) -> {
          Command.Start task = uploadOf(worker).orElseThrow();
          var mute = new Network.Cut(worker.name, Network.ANY);
          world.network.cuts.add(mute);
          once(
              world,
              () -> !worker.running.containsValue(task),
              () -> {
                worker.kill(false);
                worker.disk.clear();
                world.network.cuts.remove(mute);
                world.time.after(SECOND, worker::start);
              });
        });
  }

  private void strikeUploads(Fault kind, BiConsumer<World, SimWorker> fault) {
    for (long seed = 1; seed <= 30; seed++) {
      Simulation.Outcome outcome =
          Simulation.runScripted(
              seed,
              kind,
              world ->
                  once(
                      world,
                      () -> uploader(world).isPresent(),
                      () -> {
                        struck++;
                        fault.accept(world, uploader(world).orElseThrow());
                      }));
      assertThat(outcome.jobsSucceeded()).isPositive();
    }
    assertThat(struck).isEqualTo(30);
  }

  private static void once(World world, BooleanSupplier condition, Runnable action) {
    world.time.every(
        MILLI,
        () -> {
          if (!condition.getAsBoolean()) {
            return true;
          }
          action.run();
          return false;
        });
  }

  private static Optional<SimWorker> uploader(World world) {
    return world.workers.stream().filter(worker -> uploadOf(worker).isPresent()).findFirst();
  }

  private static Optional<Command.Start> uploadOf(SimWorker worker) {
    return worker.running.values().stream()
        .filter(start -> start.work().program().sink() instanceof Sink.Upload)
        .findFirst();
  }
}
