package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.MILLI;
import static java.util.Objects.requireNonNull;

import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.witness.Generation;
import dev.daybreak.coordinator.witness.Mark;
import dev.daybreak.coordinator.witness.Marking;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.coordinator.witness.Witness;
import dev.daybreak.storage.store.ObjectStore;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A model of what Raft gives: one log, which a majority must be up to extend, and leaders whose
 * terms grow. An old disk is modelled as the coordinators handle it, by a new group that starts
 * from the witness and loses all the rest.
 */
final class OneLog implements Consensus {
  private static final String FOUNDER = "founder";

  /** One generation's Raft group. */
  private static final class Group {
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

  private record Reign(OneLog all, SimCoordinator host, Life life, Group group, long epoch)
      implements Term {
    @Override
    public JobLog inherited() {
      return JobLog.of(group.log.since(0));
    }

    @Override
    public boolean isLatest() {
      return epoch == all.group().epoch();
    }

    @Override
    public boolean hasMajority() {
      return all.hasMajority(host);
    }

    /** An entry that has been sent may be committed though its leader has died. */
    @Override
    public Appended append(Batch batch) {
      if (epoch != group.epoch()) {
        return Appended.NEVER;
      }
      if (hasMajority() || (!life.alive() && all.world.chance(0.5))) {
        group.log.apply(batch);
        return Appended.COMMITTED;
      }
      return life.alive() ? Appended.NOT_YET : Appended.NEVER;
    }

    @Override
    public Map<String, Mark> marks() {
      return Map.of();
    }

    @Override
    public Marking marking() {
      ObjectStore store = all.world.store.from(host.name);
      return new Marking(store, new Witness(store, STATE_URL), STATE_URL, MARK_URL);
    }

    @Override
    public void unsound() {
      all.world.promises.require(false, "Sound logs disagreed");
    }
  }

  private final World world;
  private @Nullable Group group;
  private @Nullable SimCoordinator leader;
  private long leaderlessFor;

  OneLog(World world) {
    this.world = world;
  }

  private Group group() {
    return requireNonNull(group);
  }

  @Override
  public @Nullable SimCoordinator leader() {
    return leader;
  }

  @Override
  public String stateUrl() {
    return STATE_URL;
  }

  @Override
  public JobLog committed() {
    return group().log;
  }

  @Override
  public void start() {
    beginGeneration();
    world.time.every(
        100 * MILLI,
        () -> {
          electIfLeaderless();
          return true;
        });
  }

  @Override
  public void loseDisk(SimCoordinator coordinator) {
    beginGeneration();
  }

  private void beginGeneration() {
    group =
        world.store.reliably(
            () -> {
              var witness = new Witness(world.store.from(FOUNDER), STATE_URL);
              Generation generation =
                  witness.join(List.of(new Member(FOUNDER, "", 0, 0, 0)), _ -> false);
              return new Group(generation, JobLog.of(witness.base(generation)));
            });
    leader = null;
  }

  private boolean hasMajority(SimCoordinator coordinator) {
    return coordinator.life.running()
        && 2 * coordinator.reached().size() > world.coordinators.size();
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
      leader.elected(new Reign(this, leader, leader.life, group(), group().epoch()));
    }
  }
}
