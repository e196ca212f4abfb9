package dev.daybreak.scheduler.membership;

import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Command;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.Run;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.replication.Replicator;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Empties a worker that is to be stopped: its tasks end, and its needed runs are copied away. */
public final class Draining {
  /** The notice may end first, so the stages whose bytes took most work to make go first. */
  private static final Comparator<Run> COSTLIEST_FIRST =
      Comparator.comparingDouble(run -> -microsPerByte(run.stage));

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
      List<Run> stranded = strandedOn(worker).sorted(COSTLIEST_FIRST).toList();
      stranded.forEach(replicator::enqueue);
      boolean drained =
          stranded.isEmpty() && worker.attempts.isEmpty() && adoption.undecidedOn(worker).isEmpty();
      if (drained && !member.drained) {
        state.outbox.add(
            new Command.Notice(
                Command.Notice.Kind.DRAINED, member.name, "can be stopped", List.of()));
      }
      member.drained = drained;
      // If no worker can take its runs, it waits out its notice, since its successor may yet join.
      if (member.leaving && drained) {
        state.outbox.send(worker, new ToWorker.MayStop());
      }
    }
  }

  /** A stage's inputs may have to be made again too, which its depth stands for. */
  private static double microsPerByte(StageState stage) {
    long doneCost = stage.splits.totalCost() - stage.splits.missingCost();
    return stage.depth * stage.micros(doneCost) / (stage.madeBytes + 1.0);
  }

  /** Its needed runs that only draining workers hold. */
  public static Stream<Run> strandedOn(Worker worker) {
    return worker.runs.stream().filter(Draining::stranded);
  }

  private static boolean stranded(Run run) {
    return run.needed() && run.holders.stream().allMatch(holder -> holder.member.draining);
  }
}
