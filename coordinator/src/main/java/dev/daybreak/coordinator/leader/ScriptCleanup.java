package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Cursor;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Turn;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.script.CatalogIntent;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Sweeps the catalog after a script, for each change that had a call with no reply, until no such
 * call can still land. And for each that spared files, until no job needs them. The log keeps those
 * changes, so every leader does this.
 *
 * <p>A proxy's second copy of a call that was answered can make a hidden name again. So a change
 * that uses such names gets one sweep even then.
 */
final class ScriptCleanup {
  private static final long SECOND_SWEEP_MICROS = 5_000_000;
  private static final long LONGEST_WAIT_FOR_JOBS_MICROS = 60_000_000;

  /** A sweep knows the jobs that were planned during its pause only while they are remembered. */
  private static final long LONGEST_PAUSE_MICROS =
      UnloggedPlans.REMEMBERED.dividedBy(2).toNanos() / 1_000;

  /** A catalog may refuse the last of several requests. */
  private static final Set<ErrorCode> MAY_LEAVE_TRACES =
      Set.of(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.ACCESS_DENIED);

  /** The log keeps only so many answered changes, since each turn writes the script's anew. */
  private static final int MAX_LOGGED_ANSWERED = 100;

  private final JobCalls calls;
  private final JobRun.Context leader;
  private final Set<Blob> doubted = new LinkedHashSet<>();
  private final Set<Blob> answered = new LinkedHashSet<>();
  private long waitedMicros;
  private long pauseMicros;
  private int failures;

  ScriptCleanup(LoggedJob script, JobCalls calls, JobRun.Context leader) {
    this.calls = calls;
    this.leader = leader;
    if (script.cursor() instanceof Cursor cursor) {
      cursor.turns().stream()
          .flatMap(turn -> Stream.ofNullable(turn.intent()))
          .forEach(doubted::add);
    }
  }

  void changed(Blob intent, BlockingCall.Result result) {
    if (result instanceof BlockingCall.Failed failed
        ? failed.code().fault() != ErrorCode.Fault.USER || MAY_LEAVE_TRACES.contains(failed.code())
        : needsSweep(result)) {
      doubted.add(intent);
    } else if (leavesOnlyNames(intent)) {
      answered.add(intent);
    }
  }

  /** Whether its sweep drops a REST catalog's hidden names, and can delete no file. */
  private static boolean leavesOnlyNames(Blob intent) {
    return !intent.outdated() && leavesOnlyNames(intent.decode(ScriptCalls.Intent.class).change());
  }

  private static boolean leavesOnlyNames(CatalogIntent change) {
    return switch (change) {
      case CatalogIntent.CreateTable table -> IcebergUrl.isInCatalog(table.url());
      case CatalogIntent.DropTable table -> IcebergUrl.isInCatalog(table.url());
      case CatalogIntent.DropSchema(var _, var _, var drops) ->
          !drops.isEmpty() && drops.stream().allMatch(ScriptCleanup::leavesOnlyNames);
      case CatalogIntent.CreateStored _,
          CatalogIntent.DropStored _,
          CatalogIntent.CreateSchema _,
          CatalogIntent.RenameTable _,
          CatalogIntent.RenameView _ ->
          true;
      default -> false;
    };
  }

  private static boolean needsSweep(BlockingCall.Result result) {
    return result instanceof BlockingCall.CatalogChanged changed && changed.needsSweep();
  }

  boolean coversLastTurn(LoggedJob script) {
    return script.cursor() instanceof Cursor cursor
        && cursor.turn() instanceof Turn turn
        && (doubted.contains(turn.intent())
            || (answered.contains(turn.intent()) && answered.size() <= MAX_LOGGED_ANSWERED));
  }

  /** Starts the next sweep. False if none is left. */
  boolean goOn(LoggedJob ended) {
    List<Blob> intents = new ArrayList<>(answeredAreDue() ? answered : Set.of());
    intents.addAll(doubted);
    if (intents.isEmpty()) {
      return false;
    }
    if (doubted.isEmpty()) {
      pauseMicros = Cleanup.SECOND_SWEEP_MICROS;
    }
    calls.runAfter(
        failures == 0 ? pauseMicros : Cleanup.pauseMicrosAfter(failures),
        new BlockingCall.SweepCatalog(
            ended.id(),
            ended.team(),
            intents,
            doubted.stream().allMatch(ScriptCleanup::leavesOnlyNames)
                ? LoggedPlans.UNASKED
                : LoggedPlans.in(leader.log(), leader.now().wall())));
    return true;
  }

  private boolean answeredAreDue() {
    return doubted.isEmpty() || waitedMicros + pauseMicros >= Cleanup.SECOND_SWEEP_MICROS;
  }

  void swept(BlockingCall.Result result) {
    if (result instanceof BlockingCall.Failed failed
        && failed.code().fault() == ErrorCode.Fault.ENVIRONMENT) {
      failures++;
      return;
    }
    failures = 0;
    if (answeredAreDue()) {
      answered.clear();
    }
    waitedMicros += pauseMicros;
    pauseMicros =
        Math.min(
            Math.clamp(waitedMicros, SECOND_SWEEP_MICROS, LONGEST_PAUSE_MICROS),
            Commit.LATE_CALL_MICROS - waitedMicros);
    if (needsSweep(result)) {
      pauseMicros = Math.clamp(waitedMicros, SECOND_SWEEP_MICROS, LONGEST_WAIT_FOR_JOBS_MICROS);
    } else if (pauseMicros <= 0) {
      doubted.clear();
    }
  }
}
