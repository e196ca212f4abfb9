package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.plan.ErrorCode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when unfinished jobs start: once the jobs that they come after have succeeded, and their
 * team has room. A burst thus waits as log records, not as plans and open uploads.
 */
final class Admission {
  static final int MAX_RUNNING_OF_TEAM = 128;

  private record Turn(Instant deadline, long number, Node node) {}

  private static final class Team {
    final NavigableSet<Turn> queue =
        new TreeSet<>(Comparator.comparing(Turn::deadline).thenComparingLong(Turn::number));
    int running;
  }

  /** An unfinished job. Invariant: adding or removing one takes time only for its own links. */
  private static final class Node {
    final JobRun run;
    final Team team;
    final long number;
    final Deadlines deadlines;

    /** Those that it comes after, of which {@link #awaited} are unfinished. */
    final List<Node> upstream = new ArrayList<>();

    /** Those that come after it, of which {@link #dependentsGone} have ended. */
    final List<Node> dependents = new ArrayList<>();

    int awaited;
    int dependentsGone;
    boolean gone;
    boolean doomed;
    Deadlines.Earliest lent = Deadlines.Earliest.NONE;
    @Nullable Turn turn;

    Node(JobRun run, Team team) {
      this.run = run;
      this.team = team;
      number = run.logged().number();
      deadlines = new Deadlines(run.logged().submission().deadline());
    }
  }

  private final JobLog log;
  private final Consumer<JobRun> wake;
  private final Map<String, Team> teams = new HashMap<>();
  private final Map<String, Node> unfinished = new HashMap<>();
  private final SequencedSet<Team> toFill = new LinkedHashSet<>();

  /** Those whose deadlines may have changed. A job has a higher number than any it comes after. */
  private final NavigableSet<Node> toLend =
      new TreeSet<>(Comparator.comparingLong(node -> node.number));

  Admission(JobLog log, Consumer<JobRun> wake) {
    this.log = log;
    this.wake = wake;
  }

  void add(JobRun run) {
    var node = new Node(run, teams.computeIfAbsent(run.logged().team(), _ -> new Team()));
    unfinished.put(run.id(), node);
    toLend.add(node);
    for (String id : run.logged().submission().after()) {
      if (unfinished.get(id) instanceof Node upstream) {
        node.upstream.add(upstream);
        node.awaited++;
        upstream.dependents.add(node);
      } else if (log.find(id) instanceof LoggedJob ended && !follows(node, ended)) {
        node.awaited++;
      }
    }
    if (unfinished.get(run.logged().parent()) instanceof Node script) {
      // A script waits for its statement, and so lends it its deadline.
      script.upstream.removeIf(earlier -> earlier.gone);
      script.upstream.add(node);
      node.deadlines.replace(Deadlines.Earliest.NONE, script.lent, true);
    }
    if (run.logged().startedAt() != null || !run.logged().steps().isEmpty()) {
      start(node);
    } else if (node.awaited == 0) {
      enqueue(node);
    }
  }

  /** The job's end stands. */
  void remove(JobRun run) {
    Node node = requireNonNull(unfinished.remove(run.id()));
    node.gone = true;
    dequeue(node);
    node.team.running -= run.isAdmitted() && takesATurn(node) ? 1 : 0;
    toFill.add(node.team);
    toLend.remove(node);
    lend(node, Deadlines.Earliest.NONE);
    for (Node upstream : node.upstream) {
      if (!upstream.gone && ++upstream.dependentsGone > upstream.dependents.size() / 2) {
        upstream.dependents.removeIf(dependent -> dependent.gone);
        upstream.dependentsGone = 0;
      }
    }
    LoggedJob ended = run.logged();
    for (Node dependent : node.dependents) {
      if (!dependent.gone && follows(dependent, ended) && --dependent.awaited == 0) {
        enqueue(dependent);
      }
    }
    node.upstream.clear();
    node.dependents.clear();
  }

  /**
   * Passes deadlines upstream, and starts jobs. Call it after any {@link #add} or {@link #remove}.
   */
  void settle() {
    while (toLend.pollLast() instanceof Node node) {
      Deadlines.Earliest earliest = node.deadlines.earliest();
      if (!earliest.equals(node.lent)) {
        lend(node, earliest);
        node.run.dueBy(earliest);
        if (node.turn != null) {
          enqueue(node);
        }
      }
    }
    while (!toFill.isEmpty()) {
      Team team = toFill.removeFirst();
      while (team.running < MAX_RUNNING_OF_TEAM && !team.queue.isEmpty()) {
        start(team.queue.getFirst().node());
      }
    }
  }

  /** Why a job has not been admitted. */
  String reason(JobRun run) {
    return firstUnfinishedUpstream(run)
        .map(upstream -> "Waiting for job " + labelOf(upstream) + ".")
        .orElse("Queued: its team has " + MAX_RUNNING_OF_TEAM + " jobs running.");
  }

  private String labelOf(String job) {
    return job + (log.get(job).submission().name() instanceof String name ? " (" + name + ")" : "");
  }

  Optional<String> firstUnfinishedUpstream(JobRun run) {
    return run.logged().submission().after().stream().filter(unfinished::containsKey).findFirst();
  }

  /** Whether the ended job lets its dependent go on. If not, that is failed. */
  private boolean follows(Node dependent, LoggedJob upstream) {
    Ending ending = requireNonNull(upstream.ending());
    if (ending.state() == JobState.SUCCEEDED) {
      return true;
    }
    if (!dependent.doomed) {
      dependent.doomed = true;
      // A reason can quote a team's SQL or data.
      boolean own = upstream.team().equals(dependent.run.logged().team());
      dependent.run.fail(
          ErrorCode.UPSTREAM_FAILED,
          "Job %s, which this one comes after, ended as %s: %s"
              .formatted(
                  upstream.id(), ending.state(), own ? ending.reason() : "ask its team why."));
      wake.accept(dependent.run);
    }
    return false;
  }

  private void enqueue(Node node) {
    dequeue(node);
    if (!node.run.isAdmitted() && !takesATurn(node)) {
      start(node);
    } else if (!node.run.isAdmitted()) {
      node.turn = new Turn(requireNonNullElse(node.lent.ofAll(), Instant.MAX), node.number, node);
      node.team.queue.add(node.turn);
      toFill.add(node.team);
    }
  }

  /** A statement runs in its script's turn. Otherwise a team's scripts could take all, and wait. */
  private static boolean takesATurn(Node node) {
    return node.run.logged().parent() == null;
  }

  private static void dequeue(Node node) {
    if (node.turn != null) {
      node.team.queue.remove(node.turn);
      node.turn = null;
    }
  }

  private void start(Node node) {
    dequeue(node);
    node.team.running += takesATurn(node) ? 1 : 0;
    node.run.admit();
    wake.accept(node.run);
  }

  private void lend(Node node, Deadlines.Earliest earliest) {
    for (Node upstream : node.upstream) {
      if (!upstream.gone) {
        upstream.deadlines.replace(node.lent, earliest, upstream.team == node.team);
        if (!upstream.deadlines.earliest().equals(upstream.lent)) {
          toLend.add(upstream);
        }
      }
    }
    node.lent = earliest;
  }
}
