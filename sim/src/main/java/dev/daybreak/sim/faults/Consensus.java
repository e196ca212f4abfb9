package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.MILLI;
import static java.util.Objects.requireNonNull;

import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.witness.Generation;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.coordinator.witness.Witness;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A model of what Raft gives: one log, which a majority must be up to extend, and leaders whose
 * terms grow. A deposed leader goes on acting until it finds out. An old disk is modelled as the
 * coordinators handle it, by a new group that starts from the witness and loses all the rest.
 */
final class Consensus {
  static final String STATE_URL = "s3://state";
  private static final String FOUNDER = "founder";

  /** One generation's Raft group. */
  static final class Group {
    final Generation generation;
    final JobLog log;
    long term;

    Group(Generation generation, JobLog log) {
      this.generation = generation;
      this.log = log;
    }

    long epoch() {
      return generation.epoch(term);
    }
  }

  private final World world;
  private @Nullable Group group;
  private @Nullable SimCoordinator leader;
  private long leaderlessFor;

  Consensus(World world) {
    this.world = world;
  }

  Group group() {
    return requireNonNull(group);
  }

  @Nullable SimCoordinator leader() {
    return leader;
  }

  void start() {
    beginGeneration();
    world.time.every(
        100 * MILLI,
        () -> {
          electIfLeaderless();
          return true;
        });
  }

  void beginGeneration() {
    // The witness reads on threads of its own, which must not throw the dice.
    double flakiness = world.store.flakiness;
    world.store.flakiness = 0;
    var witness = new Witness(world.store.from(FOUNDER), STATE_URL);
    Generation generation = witness.join(List.of(new Member(FOUNDER, "", 0, 0, 0)), _ -> false);
    group = new Group(generation, JobLog.of(witness.base(generation)));
    world.store.flakiness = flakiness;
    leader = null;
  }

  boolean hasMajority(SimCoordinator coordinator) {
    long reached =
        world.coordinators.stream()
            .filter(other -> other.life.running())
            .filter(
                other ->
                    other == coordinator || world.network.connects(coordinator.name, other.name))
            .count();
    return coordinator.life.running() && 2 * reached > world.coordinators.size();
  }

  private void electIfLeaderless() {
    if (leader != null && leader.leads(group().epoch()) && hasMajority(leader)) {
      leaderlessFor = 0;
      return;
    }
    leaderlessFor += 100 * MILLI;
    List<SimCoordinator> candidates =
        world.coordinators.stream().filter(this::hasMajority).toList();
    if (leaderlessFor >= 500 * MILLI && !candidates.isEmpty()) {
      leaderlessFor = 0;
      group().term++;
      leader = world.pick(candidates);
      leader.elected(group());
    }
  }
}
