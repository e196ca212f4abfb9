package dev.daybreak.scheduler.replication;

import dev.daybreak.protocol.ToLeader;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.scheduler.core.State;
import dev.daybreak.scheduler.lineage.Run;
import dev.daybreak.scheduler.lineage.Runs;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Copies runs to a second worker, a few at a time from each holder. */
public final class Replicator {

  private record Request(Worker from, Worker to, List<Run> runs) {}

  /** One holder's runs that wait to be copied, and its requests that have had no answer. */
  private static final class Backlog {
    final Deque<Run> runs = new ArrayDeque<>();
    int requests;
  }

  private final State state;
  private final Runs runs;
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private final Set<Worker> sources = new LinkedHashSet<>();
  private final Map<Worker, Backlog> backlogs = new HashMap<>();

  /** The runs of which a copy is queued or under way. */
  private final Set<Run> copying = new HashSet<>();

  private int turn;

  public Replicator(State state, Runs runs) {
    this.state = state;
    this.runs = runs;
  }

  public void enqueue(Run run) {
    if (copying.add(run)) {
      backlogs.computeIfAbsent(run.holders.getFirst(), _ -> new Backlog()).runs.add(run);
      sources.add(run.holders.getFirst());
    }
  }

  public void send() {
    for (Worker from : sources) {
      Backlog backlog = backlogs.get(from);
      while (backlog != null
          && backlog.runs.peekFirst() instanceof Run next
          && backlog.requests < mostRequests(next.stage)) {
        sendNext(from, backlog);
      }
    }
    sources.clear();
  }

  /** Runs that race losses go one to a request, each to a worker of its own. */
  private static int mostRequests(StageState stage) {
    return stage.copies.racesLosses ? Tuning.RUNS_PER_COPY : Tuning.COPY_REQUESTS;
  }

  private void sendNext(Worker from, Backlog backlog) {
    StageState stage = backlog.runs.getFirst().stage;
    Run first = backlog.runs.getFirst();
    Worker to =
        stage.copies.movedTo.get(first) instanceof Worker chosen
                && hasRoom(chosen)
                && !first.holders.contains(chosen)
            ? chosen
            : target(from, stage);
    // A gathered exchange is read where it lies, and one heir would have a double share to run.
    boolean isGathered = stage.job.shared != null && !stage.inputs.isEmpty();
    int most = isGathered || stage.copies.racesLosses ? 1 : Tuning.RUNS_PER_COPY;
    List<Run> batch = new ArrayList<>();
    while (batch.size() < most
        && !backlog.runs.isEmpty()
        && backlog.runs.getFirst().stage == stage) {
      Run run = backlog.runs.removeFirst();
      // The room of a stage that is far from being read is better left to the repairs before it.
      if (to != null
          && from.runs.contains(run)
          && (run.needed() || StageCopies.lacksCopy(run))
          && (!stage.isEarly || from.member.draining)) {
        batch.add(run);
      } else {
        copying.remove(run);
      }
    }
    if (to != null && !batch.isEmpty()) {
      long id = state.newId();
      requests.put(id, new Request(from, to, batch));
      backlog.requests++;
      runs.copy(id, from, to, batch);
    }
  }

  /**
   * A copy stays in the crew where it can, so that consumers have no more holders to ask. Those of
   * no checkpoint are scattered, so that workers which fail together, and name no rack, seldom hold
   * both copies.
   */
  private @Nullable Worker target(Worker from, StageState stage) {
    Predicate<Worker> hasRoom = to -> to != from && hasRoom(to);
    if (from.member.draining) {
      return heir(stage, hasRoom, turn++ * 7919);
    }
    Predicate<Worker> suits = safest(from, hasRoom);
    if (stage.copies.racesLosses) {
      // A lone partner would take too long to copy all of it again.
      return heir(stage, suits, turn++ * 7919);
    }
    if (!(stage.copies.checkpoint instanceof Checkpoint checkpoint)) {
      return pickNear(stage.job.crew.members(), turn++ * 7919, suits);
    }
    if (checkpoint.partnerOf(from) instanceof Worker partner && suits.test(partner)) {
      return partner;
    }
    int fewest =
        state.pool.usable.stream().filter(suits).mapToInt(checkpoint::timesPartner).min().orElse(0);
    Worker partner =
        pickNear(
            checkpoint.crew,
            checkpoint.placeOpposite(from),
            suits.and(to -> checkpoint.timesPartner(to) == fewest));
    if (partner != null) {
      checkpoint.pair(from, partner);
    }
    return partner;
  }

  /** A copy goes to another rack if any has room, and a spot machine's to a steady one. */
  private Predicate<Worker> safest(Worker from, Predicate<Worker> hasRoom) {
    Predicate<Worker> apart = hasRoom.and(to -> !to.peer.sharesRackWith(from.peer));
    Predicate<Worker> steady = to -> !to.peer.spot();
    List<Predicate<Worker>> wishes =
        from.peer.spot() && hasEnoughSteady()
            ? List.of(apart.and(steady), hasRoom.and(steady), apart)
            : List.of(apart);
    return wishes.stream()
        .filter(wish -> state.pool.usable.stream().anyMatch(wish))
        .findFirst()
        .orElse(hasRoom);
  }

  private @Nullable Worker pickNear(List<Worker> crew, int index, Predicate<Worker> suits) {
    return pick(crew, index, suits) instanceof Worker member
        ? member
        : pick(state.pool.usable, index, suits);
  }

  static boolean hasRoom(Worker to) {
    return to.usable() && to.disk.usedBytes() < Tuning.TIGHT_DISK * to.disk.capacityBytes();
  }

  boolean isCopying(Run run) {
    return copying.contains(run);
  }

  /** A few steady machines among many spot ones could not take in all their copies. */
  private boolean hasEnoughSteady() {
    return state.pool.spotWorkers <= (1 - Tuning.MINOR) * state.pool.live.size();
  }

  /**
   * The worker with least of the stage, counting what is on its way there. A draining worker's run
   * is moved, not copied, so its new holder will serve it or run its readers.
   */
  private @Nullable Worker heir(StageState stage, Predicate<Worker> hasRoom, int start) {
    Map<Worker, Long> bytes = new HashMap<>();
    stage.holders.forEach((holder, holding) -> bytes.put(holder, holding.bytes));
    for (Request request : requests.values()) {
      request.runs.forEach(run -> bytes.merge(request.to, run.bytes, Long::sum));
    }
    List<Worker> workers = new ArrayList<>(state.pool.usable);
    Collections.rotate(workers, start);
    return workers.stream()
        .filter(hasRoom)
        .min(Comparator.comparingLong(to -> bytes.getOrDefault(to, 0L)))
        .orElse(null);
  }

  /** If that one will not do, not simply the next, which a whole rack would then copy to. */
  private static @Nullable Worker pick(List<Worker> workers, int index, Predicate<Worker> suits) {
    if (!workers.isEmpty()
        && workers.get(Math.floorMod(index, workers.size())) instanceof Worker first
        && suits.test(first)) {
      return first;
    }
    List<Worker> others = workers.stream().filter(suits).toList();
    return others.isEmpty() ? null : others.get(Math.floorMod(index, others.size()));
  }

  /** Returns the runs that the worker which answers now holds too. */
  public List<Run> answered(ToLeader.RunsCopied answer) {
    Request request = requests.remove(answer.request());
    if (request == null) {
      return List.of();
    }
    close(request);
    if (!answer.runs().isEmpty()) {
      request.runs.getFirst().stage.copies.copiedAt = state.now;
    }
    return request.runs.stream()
        .filter(run -> answer.runs().contains(run.id()) && !run.stage.job.ended)
        .toList();
  }

  void forget(Worker holder) {
    if (backlogs.remove(holder) instanceof Backlog backlog) {
      backlog.runs.forEach(copying::remove);
    }
  }

  /** Gives up the requests that no answer will come to, since their worker or job has gone. */
  public void forgetUnanswerable() {
    for (Iterator<Request> open = requests.values().iterator(); open.hasNext(); ) {
      Request request = open.next();
      if (!request.to.live || request.runs.getFirst().stage.job.ended) {
        open.remove();
        close(request);
      }
    }
  }

  private void close(Request request) {
    request.runs.forEach(copying::remove);
    if (backlogs.get(request.from) instanceof Backlog backlog) {
      backlog.requests--;
      sources.add(request.from);
    }
  }
}
