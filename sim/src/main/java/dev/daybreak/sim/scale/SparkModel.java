package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.sim.Timeline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Spark's default recovery policy, for one job alone on the pool. It is a model of documented
 * behaviour, with no scheduling or network costs, and not Spark's code.
 *
 * <ul>
 *   <li>A silent machine is given up after 120 s.
 *   <li>A task fetches as it runs, so one that reads a lost output hangs until then, and fails.
 *   <li>Outputs have one copy. Those that are missing are made again, stage after stage.
 *   <li>A stage that fails four times in a row ends the job. Here it is only counted.
 * </ul>
 */
final class SparkModel {
  private static final long SILENCE = 120 * SECOND;
  private static final int ATTEMPTS_ALLOWED = 4;

  /**
   * How a job went.
   *
   * @param aborted whether Spark would have given it up
   */
  record Result(long makespanMicros, boolean aborted) {}

  private record Task(long number, int stage, int split, Machine machine) {}

  private static final class Machine {
    final Set<Task> outputs = new LinkedHashSet<>();
    boolean alive = true;
  }

  private final Scenario scenario;
  private final JobSpec job;
  private final Timeline time = new Timeline();
  private final List<Machine> places = new ArrayList<>();
  private final Deque<Machine> freeSlots = new ArrayDeque<>();
  private final Set<Task> running = new LinkedHashSet<>();
  private final List<BitSet> missing = new ArrayList<>();
  private final List<BitSet> pending = new ArrayList<>();
  private final int[] failures;

  /** By stage, the dead machines with its outputs that have not been given up yet. */
  private final int[] unnoticed;

  private long launched;
  private int front;
  private boolean aborted;

  private SparkModel(Scenario scenario) {
    this.scenario = scenario;
    job = scenario.jobs().getFirst();
    failures = new int[job.stages().size()];
    unnoticed = new int[job.stages().size()];
  }

  static Result run(Scenario scenario) {
    return new SparkModel(scenario).run();
  }

  private Result run() {
    for (JobSpec.StageSpec stage : job.stages()) {
      BitSet all = new BitSet();
      all.set(0, stage.splits());
      missing.add(all);
      pending.add((BitSet) all.clone());
    }
    IntStream.range(0, scenario.workers()).forEach(_ -> places.add(newMachine()));
    scenario.losses().forEach(loss -> time.after(loss.micros(), () -> lose(loss)));
    dispatch();
    time.runUntil(Long.MAX_VALUE, () -> missing.getLast().isEmpty());
    return new Result(time.now(), aborted);
  }

  private Machine newMachine() {
    Machine machine = new Machine();
    freeSlots.addAll(Collections.nCopies(scenario.slots(), machine));
    return machine;
  }

  private void dispatch() {
    while (front + 1 < missing.size() && missing.get(front).isEmpty()) {
      front++;
    }
    int stage = front;
    while (stage > 0 && !missing.get(stage - 1).isEmpty()) {
      stage--;
    }
    BitSet splits = pending.get(stage);
    while (!freeSlots.isEmpty() && !splits.isEmpty()) {
      Task task = new Task(++launched, stage, splits.length() - 1, freeSlots.removeFirst());
      splits.clear(task.split);
      running.add(task);
      double luck = scenario.luck(job.id(), stage, task.split);
      time.after((long) (job.stages().get(stage).micros(task.split) * luck), () -> finish(task));
    }
  }

  private void finish(Task task) {
    boolean hangs = !task.machine.alive || (task.stage > 0 && unnoticed[task.stage - 1] > 0);
    if (!hangs && running.remove(task)) {
      missing.get(task.stage).clear(task.split);
      if (task.stage + 1 < missing.size()) {
        task.machine.outputs.add(task);
      }
      freeSlots.add(task.machine);
      dispatch();
    }
  }

  private void lose(Scenario.Loss loss) {
    Machine machine = places.get(loss.place());
    if (!machine.alive) {
      return;
    }
    machine.alive = false;
    int[] held = machine.outputs.stream().mapToInt(Task::stage).distinct().toArray();
    Arrays.stream(held).forEach(stage -> unnoticed[stage]++);
    time.after(SILENCE, () -> giveUp(machine, held));
    time.after(
        loss.replacedAfterMicros(),
        () -> {
          places.set(loss.place(), newMachine());
          dispatch();
        });
  }

  private void giveUp(Machine machine, int[] held) {
    Set<Integer> failed = new TreeSet<>();
    for (Task task : List.copyOf(running)) {
      boolean fetchFails = Arrays.stream(held).anyMatch(stage -> stage == task.stage - 1);
      if (fetchFails || task.machine == machine) {
        running.remove(task);
        pending.get(task.stage).set(task.split);
        freeSlots.add(task.machine);
      }
      if (fetchFails) {
        failed.add(task.stage);
      }
    }
    freeSlots.removeIf(slot -> slot == machine);
    // Only the stage at the front has gone without a success since its last failure.
    aborted |= failed.contains(front) && ++failures[front] >= ATTEMPTS_ALLOWED;
    Arrays.stream(held).forEach(stage -> unnoticed[stage]--);
    for (Task output : machine.outputs) {
      missing.get(output.stage).set(output.split);
      pending.get(output.stage).set(output.split);
    }
    dispatch();
  }
}
