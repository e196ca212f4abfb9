package dev.daybreak.scheduler.membership;

import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.Run;
import dev.daybreak.scheduler.replication.Replicator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Empties a worker that is to be stopped: its tasks end, and its needed runs are copied away. */
public final class Draining {
  private final State state;
  private final Attempts attempts;
  private final Replicator replicator;
  private final Adoption adoption;
  private final Set<Member> members = new LinkedHashSet<>();

  public Draining(State state, Attempts attempts, Replicator replicator, Adoption adoption) {
    this.state = state;
    this.attempts = attempts;
    this.replicator = replicator;
    this.adoption = adoption;
  }

  public void order(Member member, boolean ordered) {
    member.drainOrdered = ordered;
    member.drained = false;
    update(member);
  }

  public void setLeaving(Member member, boolean leaving) {
    member.leaving = leaving;
    update(member);
  }

  private void update(Member member) {
    boolean draining = member.drainOrdered || member.leaving;
    member.draining = draining;
    member.drained &= draining;
    if (draining) {
      members.add(member);
    } else {
      members.remove(member);
    }
    Worker worker = member.live();
    if (worker != null) {
      state.pool.statusChanged(worker);
    }
  }

  /** Call once the step's changes have been followed through the jobs' lineage. */
  public void advance() {
    for (Member member : members) {
      Worker worker = member.live();
      if (worker == null) {
        continue;
      }
      worker.unstarted().forEach(attempts::recall);
      List<Run> stranded = worker.runs.stream().filter(Draining::stranded).toList();
      stranded.forEach(replicator::enqueue);
      boolean drained =
          stranded.isEmpty() && worker.attempts.isEmpty() && adoption.undecidedOn(worker).isEmpty();
      if (drained && !member.drained) {
        state.outbox.add(
            new Command.Notice(
                Command.Notice.Kind.DRAINED, member.name, "can be stopped", List.of()));
      }
      member.drained = drained;
      // When the whole pool is stopping, runs have nowhere to go.
      if (member.leaving && worker.attempts.isEmpty() && (drained || state.pool.usable.isEmpty())) {
        state.outbox.send(worker, new ToWorker.MayStop());
      }
    }
  }

  private static boolean stranded(Run run) {
    return run.needed() && run.holders.stream().allMatch(holder -> holder.member.draining);
  }
}
