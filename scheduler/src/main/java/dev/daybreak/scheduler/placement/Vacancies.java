package dev.daybreak.scheduler.placement;

import dev.daybreak.scheduler.membership.Worker;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/** The workers, indexed by how full they are, so that placement never looks at all of them. */
public final class Vacancies {

  /** Those with a slot that has no task. */
  final SequencedSet<Worker> idle = new LinkedHashSet<>();

  /** Those of them that have fewer cores than slots, and a core with no task. */
  final SequencedSet<Worker> withFreeCore = new LinkedHashSet<>();

  /** Those whose queues have room. */
  final SequencedSet<Worker> roomy = new LinkedHashSet<>();

  /** Those with more tasks than slots. */
  public final Set<Worker> backlogged = new LinkedHashSet<>();

  /** Call after a change to the worker's status or attempts. */
  public void update(Worker worker) {
    include(idle, worker, worker.queue.idleSlots() > 0);
    include(
        withFreeCore,
        worker,
        worker.cores < worker.slots && worker.active < worker.cores && idle.contains(worker));
    include(roomy, worker, worker.queue.hasRoom());
    include(backlogged, worker, worker.live && worker.active > worker.slots);
  }

  int idleSlots() {
    return idle.stream().mapToInt(worker -> worker.queue.idleSlots()).sum();
  }

  /** The idle slots whose tasks would not have to share a core. */
  int idleCores() {
    return idle.stream().mapToInt(worker -> Math.max(0, worker.cores - worker.active)).sum();
  }

  private static void include(Set<Worker> set, Worker worker, boolean member) {
    if (member) {
      set.add(worker);
    } else {
      set.remove(worker);
    }
  }
}
