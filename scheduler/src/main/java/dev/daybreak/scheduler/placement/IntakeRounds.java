package dev.daybreak.scheduler.placement;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.stage.Owners;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Attempts;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Adoption;
import dev.daybreak.scheduler.membership.Worker;
import dev.daybreak.scheduler.sharing.Ranking;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Seats the {@link Owners} of a stage, and tells them in rounds which holders have new runs. So its
 * rows move while it still runs, and the last of them while the next stage is being planned.
 *
 * <p>Invariant: a round is one message for all owners, and their answers stay among the workers.
 */
public final class IntakeRounds {
  /** A round waits until each owner would get this much from each holder. */
  private static final int ROUND_BYTES_PER_PAIR = 256 << 10;

  /** The same once all splits are under way, when links would otherwise stand idle. */
  private static final int TAIL_BYTES_PER_PAIR = 64 << 10;

  /** A stage has about this many rounds, or more if each would fill too much memory. */
  private static final int ROUNDS = 8;

  /** A round brings an owner about this fraction of its memory pool at most. */
  private static final int MEMORY_DIVISOR = 8;

  /** What a worker says that it was made in an earlier session. */
  private record Claim(Worker worker, ToLeader.Owning seat, long atMicros) {}

  private final State state;
  private final Attempts attempts;
  private final Adoption adoption;
  private final Ranking ranking;
  private final Set<StageState> stages = new LinkedHashSet<>();
  private final List<Claim> claims = new ArrayList<>();

  public IntakeRounds(State state, Attempts attempts, Adoption adoption, Ranking ranking) {
    this.state = state;
    this.attempts = attempts;
    this.adoption = adoption;
    this.ranking = ranking;
  }

  public void stageAdded(StageState stage) {
    if (stage.seats.workers.length > 0) {
      stages.add(stage);
    }
  }

  public void claim(Worker worker, ToLeader.Owning seat) {
    claims.add(new Claim(worker, seat, state.now));
  }

  /** Call in each step, once its changes are settled. A stage's last round waits for no tick. */
  public void advance(boolean ticks) {
    claims.removeIf(this::trySettle);
    stages.removeIf(stage -> stage.job.ended);
    for (StageState stage : stages) {
      boolean hasNews = stage.seats.seenVersion != stage.version;
      if ((ticks || (hasNews && !stage.isRepair() && stage.satisfied()))
          && !adoption.holdsBack(stage.job)) {
        stage.seats.seenVersion = stage.version;
        review(stage);
      }
    }
  }

  /** A new leader may have yet to read the plan of a claim's job. */
  private boolean trySettle(Claim claim) {
    StageState stage = state.jobs.find(claim.seat.stage());
    if (stage == null) {
      return !claim.worker.live || state.now - claim.atMicros > Tuning.PATIENCE_MICROS;
    }
    int owner = claim.seat.owner();
    // Jobs that were planned for different pools may share a stage, and give it different owners.
    if (owner >= stage.seats.workers.length
        || (stage.seats.workers[owner] instanceof Worker other
            && other.live
            && other != claim.worker)) {
      attempts.instruct(claim.worker, stage, new ToWorker.Disown(stage.id, owner));
    } else {
      stage.seats.set(owner, claim.worker);
      // It may have missed a round.
      stage.seats.offered.clear();
    }
    return true;
  }

  private void review(StageState stage) {
    OwnerSeats seats = stage.seats;
    // A fold may be what crashes workers, and the stage's tasks would be blamed for that.
    boolean over = !stage.splits.anyRequired() || !stage.suspects.isolated().isEmpty();
    for (int owner = 0; owner < seats.workers.length; owner++) {
      if (seats.workers[owner] instanceof Worker worker
          && (over || !worker.live || worker.member.draining)) {
        attempts.instruct(worker, stage, new ToWorker.Disown(stage.id, owner));
        seats.set(owner, null);
      }
    }
    if (!over
        && !stage.isRepair()
        && !state.pool.usable.isEmpty()
        && (seats.anyTaken() || hasThePool(stage))
        && isDue(stage)) {
      offer(stage);
    }
  }

  /**
   * Where several jobs fill the pool, each one's moves hide behind the others' work, and rounds
   * only add requests. A shared stage always has such company, unless much of the pool is idle.
   */
  private boolean hasThePool(StageState stage) {
    return stage.job.shared != null
        ? Tuning.MARGIN * state.vacancies.idleCores() >= state.pool.usable.size()
        : Tuning.MARGIN * stage.job.estimate.remainingMicros >= ranking.backlogMicros();
  }

  private boolean isDue(StageState stage) {
    List<Worker> changed = changedHolders(stage);
    if (changed.isEmpty() || stage.satisfied()) {
      return !changed.isEmpty();
    }
    OwnerSeats seats = stage.seats;
    double fresh = 0;
    for (Worker holder : changed) {
      fresh += (double) (bytesOn(holder, stage) - seats.offered.getOrDefault(holder, 0L));
    }
    double perPair = fresh / changed.size() / seats.workers.length;
    if (stage.splits.pendingCost() == 0
        && state.now - seats.lastRoundMicros >= Tuning.STUCK_MICROS) {
      return perPair >= TAIL_BYTES_PER_PAIR;
    }
    double allBytes =
        (double) stage.madeBytes * stage.splits.count() / Math.max(1, stage.splits.coveredCount());
    double fitting =
        (double) changed.getFirst().memoryBytes / MEMORY_DIVISOR * state.pool.usable.size();
    return fresh >= fitting || (perPair >= ROUND_BYTES_PER_PAIR && fresh >= allBytes / ROUNDS);
  }

  private static List<Worker> changedHolders(StageState stage) {
    return stage.holders.keySet().stream()
        .filter(holder -> bytesOn(holder, stage) != stage.seats.offered.getOrDefault(holder, -1L))
        .toList();
  }

  private static long bytesOn(Worker holder, StageState stage) {
    return requireNonNull(stage.holders.get(holder)).bytes;
  }

  private void offer(StageState stage) {
    OwnerSeats seats = stage.seats;
    Set<Worker> seated = seat(stage);
    ToWorker news = round(stage, changedHolders(stage));
    ToWorker everything = round(stage, List.copyOf(stage.holders.keySet()));
    Set<Worker> told = new HashSet<>();
    for (Worker owner : seats.workers) {
      if (owner != null && told.add(owner)) {
        attempts.instruct(owner, stage, seated.contains(owner) ? everything : news);
      }
    }
    seats.offered.clear();
    stage.holders.forEach((holder, holding) -> seats.offered.put(holder, holding.bytes));
    seats.lastRoundMicros = state.now;
  }

  private static ToWorker round(StageState stage, List<Worker> holders) {
    return new ToWorker.TakeIn(
        stage.id,
        stage.job.standing.priority,
        holders.stream()
            .map(holder -> new ToWorker.TakeIn.Offer(holder.peer, bytesOn(holder, stage)))
            .toList());
  }

  /**
   * Fills the empty seats, and returns the workers that took them. A lost owner's seat goes only to
   * a worker with fewer than its share, since one with more would end later than all the others.
   */
  private Set<Worker> seat(StageState stage) {
    OwnerSeats seats = stage.seats;
    Owners owners = requireNonNull(stage.plan.program().owners());
    boolean first = !seats.anyTaken();
    List<Worker> usable = state.pool.usable;
    int share = Math.max(1, Math.round((float) owners.count() / usable.size()));
    Set<Worker> seated = new HashSet<>();
    Map<Worker, Integer> room = new LinkedHashMap<>();
    usable.forEach(worker -> room.put(worker, share));
    for (Worker taken : seats.workers) {
      if (taken != null) {
        room.computeIfPresent(taken, (_, left) -> left > 1 ? left - 1 : null);
      }
    }
    for (int owner = 0; owner < owners.count(); owner++) {
      if (seats.workers[owner] == null && (first || !room.isEmpty())) {
        Worker inPlace = usable.get(owners.place(owner, usable.size()));
        Worker worker =
            first || room.containsKey(inPlace) ? inPlace : room.keySet().iterator().next();
        room.computeIfPresent(worker, (_, left) -> left > 1 ? left - 1 : null);
        seats.set(owner, worker);
        seated.add(worker);
        attempts.instruct(worker, stage, new ToWorker.Own(stage.id, owner, stage.splits.count()));
      }
    }
    return seated;
  }
}
