package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.MILLI;
import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.protocol.RunId;
import dev.daybreak.storage.store.Condition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Injects the seed's faults, and heals them. */
final class Nemesis {
  /** Long enough for about seven kills. */
  private static final long HUNT_MICROS = 40 * SECOND;

  private static final int MOST_DAMAGED = 4;

  private final World world;
  private final Clients clients;
  private final Set<Runnable> unhealed = new LinkedHashSet<>();

  /** Faults that are left in place until the jobs have ended, which they must do all the same. */
  private final List<Runnable> lasting = new ArrayList<>();

  Nemesis(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
  }

  void strike() {
    if (world.faults.isEmpty()) {
      return;
    }
    Fault fault = world.pick(List.copyOf(world.faults));
    SimWorker worker = world.pick(world.workers);
    SimCoordinator leader = world.consensus.leader();
    SimCoordinator coordinator =
        leader != null && world.chance(0.8) ? leader : world.pick(world.coordinators);
    world.trace("!!!", fault + " " + worker.name + " " + coordinator.name);
    world.promises.struck(fault, worker);
    switch (fault) {
      case WORKER_KILLED, WORKER_WIPED, WORKER_POWER_LOST -> kill(worker, fault);
      case SPLIT_HUNTED ->
          worker.running.values().stream().findFirst().ifPresent(task -> hunt(task.work().run()));
      case WORKER_PAUSED -> {
        Life life = worker.life;
        life.pause();
        heal(worker, life::resume);
      }
      case WORKER_SLOW -> {
        worker.slowness = (int) world.between(3, 50);
        heal(worker, () -> worker.slowness = 1);
      }
      case WORKER_DRAINED -> {
        clients.drain(worker.name, true);
        heal(worker, () -> clients.drain(worker.name, false));
      }
      case WORKER_ISOLATED -> heal(worker, isolate(worker.name));
      case PAIR_CUT -> heal(worker, cut(worker.name, world.pick(world.workers).name));
      case ONE_WAY_CUT ->
          heal(
              worker,
              world.chance(0.5)
                  ? cut(worker.name, coordinator.name)
                  : cut(coordinator.name, worker.name));
      case LINK_RESET -> List.copyOf(worker.links.values()).forEach(Link::close);
      case RUN_CORRUPTED -> worker.disk.values().forEach(file -> file.corrupt |= world.chance(0.3));
      case RUN_DELETED -> worker.disk.values().removeIf(_ -> world.chance(0.3));
      case DISK_BROKEN, DISK_FILLED -> {
        worker.diskFault = fault == Fault.DISK_BROKEN ? ErrorCode.DISK_FAILED : ErrorCode.DISK_FULL;
        heal(worker, () -> worker.diskFault = null);
      }
      case LEADER_KILLED -> restart(coordinator);
      case ALL_COORDINATORS_KILLED -> world.coordinators.forEach(this::restart);
      case COORDINATOR_PAUSED -> {
        Life life = coordinator.life;
        life.pause();
        heal(life::resume);
      }
      case COORDINATOR_ISOLATED -> heal(isolate(coordinator.name));
      case OLD_COORDINATOR_DISK -> world.consensus.loseDisk(coordinator);
      case CLOCK_JUMP -> coordinator.clockError = Duration.ofHours(world.random.nextInt(-48, 48));
      case STORE_FLAKY -> {
        world.store.flakiness = world.random.nextDouble(0.05, 0.4);
        heal(() -> world.store.flakiness = 0);
      }
      case STORE_SLOW -> {
        world.store.delayMicros = world.between(100 * MILLI, 6 * SECOND);
        heal(worker, () -> world.store.delayMicros = 0);
      }
      case STORE_CUT -> {
        heal(worker, cut(worker.name, Network.STORE));
        heal(cut(coordinator.name, Network.STORE));
      }
      case UPLOAD_ABORTED -> world.store.abortSome();
      case UPLOAD_DAMAGED -> {
        if (!world.store.uploads.isEmpty() && world.store.damaged.size() < MOST_DAMAGED) {
          String id = world.pick(List.copyOf(world.store.uploads.keySet()));
          world.store.damaged.add(id);
          heal(worker, () -> world.store.damaged.remove(id));
        }
      }
      case OUTPUT_CONSUMED ->
          List.copyOf(world.store.objects.keySet()).forEach(world.store::consume);
      case KEY_TAKEN -> takeKey("s3://out/" + world.pick(world.recipes).number() + ".csv");
      case JOB_CANCELLED -> {
        List<String> jobs = world.promises.unfinished();
        if (!jobs.isEmpty() && world.chance(0.4)) {
          clients.cancel(world.pick(jobs));
        }
      }
      case WORKER_TERMINATED -> worker.terminate(world.between(100 * MILLI, 5 * SECOND));
      case STALE_KEYS -> {
        if (worker != world.workers.getFirst()) {
          worker.staleKeys = true;
          heal(worker, () -> worker.staleKeys = false);
        }
      }
      case PREFIX_THROTTLED -> {
        int job = world.pick(world.recipes).number();
        world.throttled.add(job);
        heal(() -> world.throttled.remove(job));
      }
      case INPUT_DENIED -> {
        if (world.chance(0.3)) {
          world.denied.add(world.pick(world.recipes).number());
        }
      }
      case SMALL_DISKS, BAD_JOBS -> {
        // These are settled when the cluster and the jobs are drawn.
      }
    }
  }

  private void kill(SimWorker worker, Fault fault) {
    worker.kill(fault == Fault.WORKER_POWER_LOST);
    if (fault == Fault.WORKER_WIPED) {
      worker.disk.clear();
    } else if (fault == Fault.WORKER_POWER_LOST) {
      // Runs are not synced, so some are gone and some are torn.
      worker.disk.values().removeIf(_ -> world.chance(0.2));
      worker.disk.values().forEach(file -> file.corrupt |= world.chance(0.1));
    }
    heal(worker, worker::start);
  }

  private void hunt(RunId prey) {
    long until = world.time.now() + HUNT_MICROS;
    world.time.every(
        5 * MILLI,
        () -> {
          for (SimWorker worker : world.workers) {
            if (worker.running.values().stream()
                .map(task -> task.work().run())
                .anyMatch(
                    run ->
                        run.stage().equals(prey.stage()) && run.range().overlaps(prey.range()))) {
              world.trace(worker.name, "is killed for running " + prey);
              worker.kill(false);
              world.time.after(world.between(20 * MILLI, SECOND), worker::start);
            }
          }
          return world.time.now() < until
              && world.promises.unfinished().contains(prey.stage().job());
        });
  }

  private void restart(SimCoordinator coordinator) {
    coordinator.kill();
    heal(coordinator::start);
  }

  private void takeKey(String url) {
    if (!world.store.objects.containsKey(url) && world.chance(0.3)) {
      world.store.write(url, new byte[0], Condition.IF_ABSENT, null);
    }
  }

  private Runnable isolate(String machine) {
    Runnable outward = cut(machine, Network.ANY);
    Runnable inward = cut(Network.ANY, machine);
    return () -> {
      outward.run();
      inward.run();
    };
  }

  private Runnable cut(String from, String to) {
    Network.Cut cut = new Network.Cut(from, to);
    world.network.cuts.add(cut);
    return () -> world.network.cuts.remove(cut);
  }

  /** One healthy worker is enough, so the faults of any but the first may last. */
  private void heal(SimWorker worker, Runnable cure) {
    if (worker != world.workers.getFirst() && world.chance(0.15)) {
      lasting.add(cure);
    } else {
      heal(cure);
    }
  }

  private void heal(Runnable cure) {
    unhealed.add(cure);
    world.time.after(
        world.between(20 * MILLI, 15 * SECOND),
        () -> {
          if (unhealed.remove(cure)) {
            cure.run();
          }
        });
  }

  void healAllButLasting() {
    world.trace("!!!", "healing");
    List.copyOf(unhealed).forEach(Runnable::run);
    unhealed.clear();
  }

  void healLasting() {
    world.trace("!!!", "healing what lasted");
    lasting.forEach(Runnable::run);
  }
}
