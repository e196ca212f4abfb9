package dev.daybreak.sim.scale;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Command;
import dev.daybreak.sim.Timeline;
import java.util.List;

/** The leader's network threads, as one queue that every message to or from a worker passes. */
final class ModelLinks {
  /** A run that a registration names, as a part of a whole message. */
  private static final double RUN = 0.05;

  private final Timeline time;
  private final Hardware.Leader costs;
  private final ModelQueue threads;

  ModelLinks(Timeline time, Hardware.Leader costs) {
    this.time = time;
    this.costs = costs;
    threads = new ModelQueue(time);
  }

  /** Runs the action once the message, which stands for so many bytes of summary, has been read. */
  void read(ToLeader message, long summaryBytes, Runnable then) {
    int runs =
        message instanceof ToLeader.Register register
            ? register.runs().stream().mapToInt(stage -> stage.runs().size()).sum()
            : 0;
    after(
        costs.messageMicros() * (1 + RUN * runs)
            + costs.summaryByteMicros() * (double) summaryBytes,
        then);
  }

  void write(List<Command.Send> sends, Runnable then) {
    after(
        costs.messageMicros() * sends.stream().mapToInt(send -> send.messages().size()).sum(),
        then);
  }

  void poll(Runnable then) {
    after(0, then);
  }

  private void after(double micros, Runnable then) {
    if (costs.messageMicros() == 0) {
      then.run();
    } else {
      time.after(threads.book(micros, false), then);
    }
  }
}
