package dev.daybreak.sim.faults;

import dev.daybreak.sim.Timeline;
import java.util.ArrayDeque;
import java.util.Deque;

/** One process, from its start to its death. A paused one does everything later, in order. */
final class Life {
  private final Timeline time;
  private final Deque<Runnable> backlog = new ArrayDeque<>();
  private boolean alive = true;
  private boolean paused;

  Life(Timeline time) {
    this.time = time;
  }

  boolean alive() {
    return alive;
  }

  boolean running() {
    return alive && !paused;
  }

  void run(Runnable action) {
    if (running()) {
      action.run();
    } else if (alive) {
      backlog.add(action);
    }
  }

  void after(long micros, Runnable action) {
    time.after(micros, () -> run(action));
  }

  void every(long micros, Runnable action) {
    after(
        micros,
        () -> {
          action.run();
          every(micros, action);
        });
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    while (running() && !backlog.isEmpty()) {
      backlog.removeFirst().run();
    }
  }

  void end() {
    alive = false;
    backlog.clear();
  }
}
