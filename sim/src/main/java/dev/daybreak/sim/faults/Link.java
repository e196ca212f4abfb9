package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A worker's connection to a coordinator. Like TCP it delivers in order, stalls behind a cut, and
 * in the end breaks; each end learns of that in its own time, and what was under way is lost.
 */
final class Link {
  private static final long TIMEOUT = 6 * SECOND;
  private static final long RETRANSMIT = 200 * MILLI;

  private final class Pipe {
    private final String from;
    private final String to;
    private final Life receiver;
    private final Deque<Runnable> underWay = new ArrayDeque<>();
    private long stalledFor;

    Pipe(String from, String to, Life receiver) {
      this.from = from;
      this.to = to;
      this.receiver = receiver;
    }

    void send(Runnable delivery) {
      if (!broken) {
        underWay.add(delivery);
        if (underWay.size() == 1) {
          world.time.after(world.latency(), this::deliver);
        }
      }
    }

    private void deliver() {
      if (broken) {
        return;
      }
      if (receiver.alive() && world.network.passes(from, to)) {
        stalledFor = 0;
        // Only some may arrive now, so that a break can fall between any two.
        for (int count = 1 + world.random.nextInt(2 * underWay.size()); count > 0; count--) {
          if (!underWay.isEmpty() && !broken) {
            receiver.run(underWay.removeFirst());
          }
        }
        if (!underWay.isEmpty()) {
          world.time.after(world.between(20, 500), this::deliver);
        }
      } else if (stalledFor >= TIMEOUT) {
        close();
      } else {
        stalledFor += RETRANSMIT;
        world.time.after(RETRANSMIT, this::deliver);
      }
    }
  }

  final long number;
  final SimWorker worker;
  final SimCoordinator coordinator;
  private final World world;
  private final Life workerLife;
  private final Life coordinatorLife;
  private final Pipe down;
  private final Pipe up;
  private boolean broken;

  Link(World world, long number, SimWorker worker, SimCoordinator coordinator) {
    this.world = world;
    this.number = number;
    this.worker = worker;
    this.coordinator = coordinator;
    workerLife = worker.life;
    coordinatorLife = coordinator.life;
    down = new Pipe(coordinator.name, worker.name, workerLife);
    up = new Pipe(worker.name, coordinator.name, coordinatorLife);
    up.send(() -> coordinator.opened(this));
  }

  void toWorker(long epoch, ToWorker message) {
    down.send(() -> worker.received(this, epoch, message));
  }

  void toLeader(ToLeader message) {
    up.send(() -> coordinator.received(this, message));
  }

  /** Breaks the link if the coordinator's process has gone without a word. */
  void probe() {
    if (!coordinatorLife.alive()) {
      close();
    }
  }

  void close() {
    if (!broken) {
      broken = true;
      workerLife.after(world.latency(), () -> worker.closed(this));
      coordinatorLife.after(world.latency(), () -> coordinator.closed(this));
    }
  }
}
