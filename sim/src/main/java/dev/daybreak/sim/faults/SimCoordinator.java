package dev.daybreak.sim.faults;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A coordinator machine: its process, its workers' links, and its term as leader if it has one. */
final class SimCoordinator {
  final String name;
  Life life;

  /** How far its wall clock is from the truth. */
  Duration clockError = Duration.ZERO;

  /** Only {@link Replicas} use it. */
  RaftFolder folder = RaftFolder.EMPTY;

  /** The highest epoch that a worker has said it obeys in place of this one's. */
  long outrankedBy;

  private final World world;
  private final Map<String, Link> links = new TreeMap<>();
  private @Nullable Leadership leadership;

  SimCoordinator(World world, String name) {
    this.world = world;
    this.name = name;
    life = new Life(world.time);
  }

  void start() {
    if (!life.alive() && (world.restores == null || !world.restores.isUnderWay())) {
      life = new Life(world.time);
    }
  }

  void kill() {
    life.end();
    leadership = null;
    links.values().forEach(Link::close);
    links.clear();
  }

  @Nullable Leadership leadership() {
    return leadership;
  }

  boolean leads(long epoch) {
    return leadership != null && leadership.epoch == epoch;
  }

  void elected(Consensus.Term term) {
    leadership = new Leadership(world, this, term);
    world.trace(name, "is elected in epoch " + leadership.epoch);
    leadership.begin();
  }

  void resign(Leadership old, String why) {
    if (leadership == old) {
      world.trace(name, "resigns: " + why);
      leadership = null;
    }
  }

  /** Itself if it runs, and the others that run and that it can talk with. */
  List<SimCoordinator> reached() {
    return world.coordinators.stream()
        .filter(other -> other.life.running())
        .filter(other -> other == this || world.network.connects(name, other.name))
        .toList();
  }

  Set<String> connectedWorkers() {
    return links.keySet();
  }

  void send(String worker, long epoch, List<ToWorker> messages) {
    Link link = links.get(worker);
    if (link != null) {
      messages.forEach(message -> link.toWorker(epoch, message));
    }
  }

  void opened(Link link) {
    Link old = links.put(link.worker.name, link);
    if (old != null) {
      old.close();
      tell(new Event.WorkerDisconnected(link.worker.name));
    }
    tell(new Event.WorkerConnected(link.worker.name));
  }

  void received(Link link, ToLeader message) {
    if (links.get(link.worker.name) == link) {
      if (message instanceof ToLeader.Outranked(long epoch)) {
        outrankedBy = Math.max(outrankedBy, epoch);
      }
      tell(new Event.Received(link.worker.name, message));
    }
  }

  void closed(Link link) {
    if (links.remove(link.worker.name, link)) {
      tell(new Event.WorkerDisconnected(link.worker.name));
    }
  }

  private void tell(Event event) {
    if (leadership != null) {
      leadership.hear(event);
    }
  }
}
