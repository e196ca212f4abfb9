package dev.daybreak.scheduler.blame;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.AbandonedRuns;
import dev.daybreak.scheduler.membership.Member;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Keeps apart live workers of which one cannot fetch from the other. The one that is in more such
 * failures stands aside, and in a tie the reader, since that costs no finished work. It returns
 * when a probe gets through, or when the other no longer works.
 *
 * <p>Invariant: if no worker reaches another, one does all the work. Those in use give way only to
 * a larger group, which probes have shown to be connected.
 */
public final class Partitions {
  /** One worker's side of the failures that no probe has disproved. */
  private static final class Side {
    final SequencedSet<Worker> unreached = new LinkedHashSet<>();
    final SequencedSet<Worker> accusers = new LinkedHashSet<>();

    /** Others that stand aside, with which it has passed a probe each way since it was put out. */
    final SequencedSet<Worker> reached = new LinkedHashSet<>();

    /** Also those that a probe has disproved, or a fault that probes miss would never be blamed. */
    int accusations;

    long accusedAt = Member.NEVER;
  }

  private final State state;
  private final Quarantine quarantine;
  private final AbandonedRuns abandoned;
  private final Probes probes;
  private final Map<Worker, Side> sides = new LinkedHashMap<>();
  private int partner;

  public Partitions(State state, Quarantine quarantine, AbandonedRuns abandoned, Probes probes) {
    this.state = state;
    this.quarantine = quarantine;
    this.abandoned = abandoned;
    this.probes = probes;
  }

  /**
   * The reader's fetches from these holders have failed. Puts it out of use, or returns the holders
   * that it has put out, whose runs are to be abandoned. It does neither if it is too soon to tell.
   *
   * @param isNeeded whether its job has no other worker to use
   */
  public List<Worker> part(Worker reader, List<Worker> holders, boolean isNeeded) {
    holders.forEach(holder -> record(reader, holder));
    int failures = side(reader).unreached.size();
    Optional<Worker> sounder =
        holders.stream().filter(h -> h.usable() && !isMoreToBlame(side(h), failures)).findFirst();
    if (sounder.isPresent() && !isNeeded) {
      quarantine.imposeUntilWell(reader, "it cannot fetch from " + sounder.get().name());
    }
    List<Worker> blamed = new ArrayList<>();
    for (Worker holder : holders) {
      Side side = side(holder);
      // A holder that stalls once fails all its readers together.
      boolean isNews = state.now - side.accusedAt >= Tuning.HITCH_MICROS;
      if (reader.usable() && (isNews || isNeeded || !holder.usable())) {
        quarantine.imposeUntilWell(holder, "other workers cannot fetch from it");
        blamed.add(holder);
      }
      side.accusedAt = isNews ? state.now : side.accusedAt;
    }
    return blamed;
  }

  private void record(Worker reader, Worker holder) {
    Side side = side(holder);
    side(reader).unreached.add(holder);
    if (side.accusers.add(reader) || reader.usable()) {
      boolean again = state.now - side.accusedAt < Tuning.MEMORY_MICROS;
      side.accusations = again ? side.accusations + 1 : 1;
    }
  }

  /** Two failures far apart may be chance. A fetch from a disk that hangs takes minutes to fail. */
  private boolean isMoreToBlame(Side holder, int readersFailures) {
    return holder.accusations > readersFailures
        && (state.now - holder.accusedAt < Tuning.PATIENCE_MICROS
            || holder.accusations >= Tuning.STRIKES);
  }

  /** Whether one of those failures would happen again if it came back. */
  public boolean keepsOut(Worker worker) {
    return sides.get(worker) instanceof Side side
        && (side.unreached.stream().anyMatch(this::offersRuns)
            || side.accusers.stream().anyMatch(Worker::usable));
  }

  private boolean offersRuns(Worker holder) {
    return holder.usable() || (holder.live && !abandoned.has(holder));
  }

  /** Call at each tick. */
  public void review() {
    List.copyOf(sides.keySet()).stream().filter(worker -> !worker.live).forEach(this::forget);
    sides.forEach(
        (worker, side) -> {
          if (!worker.member.quarantined) {
            side.reached.clear();
          } else if (probes.isDue(worker)) {
            probe(worker, side);
          }
        });
  }

  /** Its failures take turns. One that is disproved clears it, and any that lasts will recur. */
  private void probe(Worker worker, Side side) {
    if (side.accusers.stream().filter(Worker::usable).findFirst().orElse(null)
        instanceof Worker reader) {
      side.accusers.addLast(reader);
      probes.send(worker, reader, worker, answer -> judge(answer, worker, this::clearHolder));
    } else if (side.unreached.stream().filter(this::offersRuns).findFirst().orElse(null)
        instanceof Worker holder) {
      side.unreached.addLast(holder);
      probes.send(worker, worker, holder, answer -> judge(answer, worker, this::clearReader));
    }
  }

  private void judge(ToLeader.Probed answer, Worker worker, Consumer<Worker> clear) {
    if (answer.linkSpeed() > 0) {
      clear.accept(worker);
    } else {
      seekGroup(worker);
    }
  }

  /** The fault may lie with the few in use, whom no task is left to accuse. */
  private void seekGroup(Worker worker) {
    List<Worker> waiting = sides.keySet().stream().filter(this::waitsOnlyForProbe).toList();
    if (waiting.size() <= state.pool.usable.size() || !waiting.contains(worker)) {
      return;
    }
    List<Worker> others = waiting.stream().filter(other -> other != worker).toList();
    if (others.isEmpty()) {
      return;
    }
    Worker other = others.get(Math.floorMod(partner++, others.size()));
    side(worker).reached.remove(other);
    Consumer<ToLeader.Probed> onSent = answer -> ifReached(answer, () -> join(worker, other));
    probes.send(
        worker,
        worker,
        other,
        answer -> ifReached(answer, () -> probes.send(worker, other, worker, onSent)));
  }

  /** Terms double with each relapse, so probes that mislead cannot keep undoing work. */
  private boolean waitsOnlyForProbe(Worker worker) {
    Member member = worker.member;
    return worker.live
        && member.quarantined
        && member.quarantinedUntil <= state.now
        && !member.draining
        && !worker.lagging
        && keepsOut(worker);
  }

  private void join(Worker worker, Worker other) {
    if (!waitsOnlyForProbe(worker)) {
      return;
    }
    side(worker).reached.add(other);
    List<Worker> group =
        Stream.concat(Stream.of(worker), side(worker).reached.stream())
            .filter(this::waitsOnlyForProbe)
            .toList();
    if (group.size() > state.pool.usable.size()) {
      changePlaces(group);
    }
  }

  private void changePlaces(List<Worker> group) {
    List<Worker> opponents =
        group.stream()
            .map(this::side)
            .flatMap(side -> Stream.concat(side.unreached.stream(), side.accusers.stream()))
            .filter(Worker::usable)
            .distinct()
            .toList();
    group.forEach(worker -> quarantine.release(worker.member));
    for (Worker opponent : opponents) {
      quarantine.imposeUntilWell(opponent, "it is cut off from workers that reach each other");
      abandoned.abandon(opponent);
    }
  }

  private static void ifReached(ToLeader.Probed answer, Runnable action) {
    if (answer.linkSpeed() > 0) {
      action.run();
    }
  }

  private void clearHolder(Worker holder) {
    if (sides.get(holder) instanceof Side side) {
      side.accusers.forEach(reader -> side(reader).unreached.remove(holder));
      side.accusers.clear();
    }
  }

  private void clearReader(Worker reader) {
    if (sides.get(reader) instanceof Side side) {
      side.unreached.forEach(holder -> side(holder).accusers.remove(reader));
      side.unreached.clear();
    }
  }

  private void forget(Worker worker) {
    clearHolder(worker);
    clearReader(worker);
    sides.remove(worker);
  }

  private Side side(Worker worker) {
    return sides.computeIfAbsent(worker, _ -> new Side());
  }
}
