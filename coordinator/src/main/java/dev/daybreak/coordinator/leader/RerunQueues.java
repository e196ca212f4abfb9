package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.plan.ErrorCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the statements that lost a race for a table run again one at a time. Of n that all ran again
 * at once, only one would win each round. No commit's safety rests on this.
 *
 * <p>Invariant: a script is in at most one queue, and the first in a queue waits for no other.
 */
final class RerunQueues {
  /** After so many losses to the pool's own jobs, new statements wait too. */
  private static final int LOSSES_BEFORE_PRECEDENCE = 3;

  /** Jobs that are no statements wait for nobody, and each try lengthens the log. */
  private static final int MAX_LOSSES = 100;

  private final JobLog log;
  private final Consumer<String> wake;
  private final Map<String, Deque<Place>> byTable = new HashMap<>();

  /** Takes how to drive a script whose turn has come. */
  RerunQueues(JobLog log, Consumer<String> wake) {
    this.log = log;
    this.wake = wake;
  }

  Place placeFor(String script) {
    return new Place(script);
  }

  private static @Nullable String tableOf(Action action) {
    return action instanceof Action.WriteTable write ? write.table() : null;
  }

  /** Whether another job of the pool has committed to the table since this one was bound. */
  private boolean hasLostToPool(LoggedJob loser, String table) {
    return log.jobs().values().stream()
        .filter(
            job ->
                job.ending() == null
                    ? job.upload().committing()
                    : job.ending().code() == null
                        && !job.ending().at().isBefore(loser.submitted().at()))
        .anyMatch(job -> table.equals(tableOf(job.action())));
  }

  /** Where one script's current statement stands. */
  final class Place {
    private final String script;
    private @Nullable String table;
    private int statement;
    private String lastLoser = "";
    private boolean excused;
    private int lossesToPool;

    private Place(String script) {
      this.script = script;
    }

    /** Takes a job that has failed, as often as it is asked. True if that has used up no try. */
    boolean excuses(int number, LoggedJob failed) {
      if (!lastLoser.equals(failed.id())) {
        lastLoser = failed.id();
        excused = false;
        if (requireNonNull(failed.ending()).code() == ErrorCode.WRITE_CONFLICT
            && tableOf(failed.action()) instanceof String contested) {
          join(number, contested);
          excused = hasLostToPool(failed, contested) && ++lossesToPool < MAX_LOSSES;
        }
      }
      return excused;
    }

    /** Whether a statement that was bound to these jobs must first wait, and be bound again. */
    boolean givesWay(int number, List<Change> jobs) {
      // Binding goes past a statement that has nothing left to do.
      comeTo(number);
      for (Change change : jobs) {
        if (table == null
            && change instanceof Change.Submitted job
            && tableOf(Action.of(job.submission().output())) instanceof String target
            && byTable.get(target) instanceof Deque<Place> queue
            && queue.getFirst().lossesToPool >= LOSSES_BEFORE_PRECEDENCE) {
          join(number, target);
          return true;
        }
      }
      return false;
    }

    /** The script that this statement waits for, if any. */
    @Nullable String awaited(int number) {
      comeTo(number);
      Place first = table == null ? this : requireNonNull(byTable.get(table)).getFirst();
      return first.equals(this) ? null : first.script;
    }

    private void comeTo(int number) {
      if (number > statement) {
        leave();
      }
    }

    private void join(int number, String wanted) {
      if (!wanted.equals(table)) {
        leave();
        table = wanted;
        byTable.computeIfAbsent(wanted, _ -> new ArrayDeque<>()).add(this);
      }
      statement = number;
    }

    void leave() {
      if (table != null) {
        Deque<Place> queue = requireNonNull(byTable.get(table));
        queue.remove(this);
        if (queue.isEmpty()) {
          byTable.remove(table);
        }
        queue.forEach(next -> wake.accept(next.script));
      }
      table = null;
      lossesToPool = 0;
    }
  }
}
