package dev.daybreak.sim.scale;

import dev.daybreak.sim.Timeline;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** A machine's cores, shared evenly by all that it is doing. No piece of work can use two. */
final class ModelCores {
  /** Ends when every piece under way has been {@link #served} this much. */
  record Work(double endsAt, long order, Runnable then) {}

  private final Timeline time;
  private final Hardware.Cpu cpu;
  private final NavigableSet<Work> underWay =
      new TreeSet<>(Comparator.comparingDouble(Work::endsAt).thenComparingLong(Work::order));
  private double share = 1;
  private double served;
  private long servedUntil;
  private long begun;
  private long nextLook = Long.MAX_VALUE;

  ModelCores(Timeline time, Hardware.Cpu cpu) {
    this.time = time;
    this.cpu = cpu;
  }

  Work spend(double micros, Runnable then) {
    catchUp();
    Work work = new Work(served + micros, begun++, then);
    underWay.add(work);
    lookAgain();
    return work;
  }

  /** Returns how much of the work was left. */
  double stop(Work work) {
    catchUp();
    underWay.remove(work);
    lookAgain();
    return Math.max(0, work.endsAt - served);
  }

  /** From now on, the machine runs for only this part of the time. */
  void runFor(double part) {
    catchUp();
    share = part;
    lookAgain();
  }

  private double speed() {
    return share * cpu.speed() * Math.min(1, (double) cpu.cores() / Math.max(1, underWay.size()));
  }

  private void catchUp() {
    served += (double) (time.now() - servedUntil) * speed();
    servedUntil = time.now();
  }

  private void lookAgain() {
    if (underWay.isEmpty()) {
      return;
    }
    long wait = (long) Math.ceil(Math.max(0, underWay.first().endsAt - served) / speed());
    if (time.now() + wait < nextLook) {
      nextLook = time.now() + wait;
      time.after(wait, this::look);
    }
  }

  private void look() {
    if (time.now() < nextLook) {
      return;
    }
    catchUp();
    while (!underWay.isEmpty() && underWay.first().endsAt <= served) {
      underWay.removeFirst().then.run();
    }
    nextLook = Long.MAX_VALUE;
    lookAgain();
  }
}
