package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.log.Action;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Cursor;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.InputDigest;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Turn;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.FolderOutput;
import dev.daybreak.script.Failed;
import dev.daybreak.script.Inserts;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drives a script. Each move is chosen from its logged {@link Cursor} and the ends of its jobs, so
 * a new leader carries on from wherever the last one stopped.
 *
 * <pre>
 * bind -> log the turn -> its jobs end, or the catalog is changed -> bind the next ...
 * </pre>
 */
final class ScriptRun extends JobRun {

  private final int statements;

  /** Those before it ran in an earlier attempt. */
  private final int firstStatement;

  private final RerunQueues.Place place;
  private final ScriptCleanup cleanup;

  /** Whether a change is on its way to the log, before which the next move cannot be chosen. */
  private boolean proposing;

  /** It means something only in a turn that changes the catalog. */
  private CatalogTurn change;

  private boolean cancelPassedOn;

  ScriptRun(LoggedJob job, boolean inherited, Context leader) {
    super(job, leader);
    statements = ((Action.RunScript) job.action()).statements();
    firstStatement = requireNonNull(job.submitted().script()).from();
    change = new CatalogTurn.Due(0, inherited, 0);
    place = leader.reruns().placeFor(id);
    cleanup = new ScriptCleanup(job, calls, leader);
  }

  @Override
  void drive() {
    LoggedJob job = logged();
    if (proposing) {
      return;
    }
    if (job.ending() != null) {
      windUp();
      return;
    }
    Cursor cursor = requireNonNull(job.cursor());
    passOnCancel(cursor);
    // A cancellation need not wait for a call that only binds.
    if (change instanceof CatalogTurn.Sent || (!calls.areOver() && !cancelled())) {
      return;
    }
    if (!(cursor.turn() instanceof Turn turn)) {
      goOn(firstStatement, 1, null);
    } else if (turn.intent() instanceof Blob intent) {
      followChange(turn, intent);
    } else if (turn.acts()) {
      followJobs(turn);
    } else {
      goOn(turn.statement(), 1, null);
    }
  }

  private void passOnCancel(Cursor cursor) {
    if (cursor.cancelled() instanceof String reason
        && cursor.turn() instanceof Turn turn
        && !cancelPassedOn
        && !turn.jobs().stream().allMatch(leader::endStands)) {
      cancelPassedOn = true;
      turn.jobs().forEach(job -> leader.cancel(job, reason));
    }
  }

  private void followChange(Turn turn, Blob intent) {
    switch (change) {
      case CatalogTurn.Due due when due.version() > leader.witnessed() -> leader.awaitWitness(this);
      case CatalogTurn.Due due -> {
        change = new CatalogTurn.Sent(due);
        LoggedPlans others = LoggedPlans.in(leader.log(), leader.now().wall());
        calls.runAfterFailures(
            new BlockingCall.ChangeCatalog(id, logged().team(), intent, due.inDoubt(), others),
            due.failures());
      }
      case CatalogTurn.Sent _ -> {}
      case CatalogTurn.Made() -> goOn(turn.statement() + 1, 1, null);
      case CatalogTurn.Failed(var cause)
          when Failed.mayRunAgain(cause.code(), attemptsOf(turn))
              && !hasWrittenFilesOf(turn.statement()) ->
          goOn(turn.statement(), attemptsOf(turn) + 1, null);
      case CatalogTurn.Failed(var cause) -> failAt(turn.statement(), cause.code(), cause.message());
    }
  }

  private void followJobs(Turn turn) {
    if (leader.log().find(turn.jobs().getFirst()) == null) {
      // The log has refused the job: one unfinished job owns an object or a folder.
      if (writesFolders()) {
        goOn(turn.statement(), attemptsOf(turn) + 1, null);
        return;
      }
      failAt(
          turn.statement(),
          ErrorCode.OUTPUT_EXISTS,
          "Another job is writing to this directory. Wait for that one.");
      return;
    }
    if (!turn.jobs().stream().allMatch(leader::endStands) && !needsNoWitness(turn)) {
      if (turn.jobs().stream()
          .anyMatch(job -> !leader.endStands(job) && leader.log().get(job).ending() != null)) {
        leader.awaitWitness(this, leader.log().position().version());
      }
      return;
    }
    int succeeded = succeededIn(turn);
    if (succeeded == turn.jobs().size()) {
      goOn(turn.statement() + 1, 1, turn.assignment() == null ? null : turn);
      return;
    }
    Ending end = requireNonNull(leader.log().get(turn.jobs().get(succeeded)).ending());
    var cause = new JobException(requireNonNull(end.code()), String.valueOf(end.reason()));
    int attempts = attemptsOf(turn);
    boolean excused = place.excuses(turn.statement(), leader.log().get(turn.jobs().get(succeeded)));

    Inserts begun = begun();
    if (excused
        || Failed.mayRunAgain(cause.code(), attempts - (begun == null ? 0 : begun.done()))) {
      goOn(turn.statement(), attempts + 1, null);
    } else {
      failAt(turn.statement(), cause.code(), cause.getMessage());
    }
  }

  /**
   * Whether the script may go on from a success that is only logged. Its next effect, or its end,
   * waits for the witness, which then holds this too. A leader that has forgotten the success finds
   * it in the table, or returns the same rows. An export may be taken away, and leave no trace.
   */
  private boolean needsNoWitness(Turn turn) {
    return turn.assignment() == null
        && succeededIn(turn) == turn.jobs().size()
        && turn.jobs().stream()
            .map(job -> leader.log().get(job).action())
            .allMatch(
                each -> each instanceof Action.WriteTable || each instanceof Action.ReturnRows);
  }

  /** Null unless the last turn has left an insert into several tables half done. */
  private @Nullable Inserts begun() {
    Turn turn = requireNonNull(logged().cursor()).turn();
    if (turn == null || succeededIn(turn) == turn.jobs().size()) {
      return null;
    }
    Inserts inserts =
        (turn.inserts() instanceof Blob known
                ? known.decode(Inserts.class)
                : Inserts.unrecorded(logged().submitted().at()))
            .after(succeededIn(turn));
    return inserts.done() == 0 ? null : inserts;
  }

  private int succeededIn(Turn turn) {
    return (int)
        turn.jobs().stream()
            .takeWhile(
                job ->
                    leader.log().find(job) instanceof LoggedJob found
                        && found.ending() instanceof Ending end
                        && end.state() == JobState.SUCCEEDED)
            .count();
  }

  private int attemptsOf(Turn turn) {
    return (int)
        requireNonNull(logged().cursor()).turns().stream()
            // A turn that only filled a cache for it was no attempt.
            .filter(
                each -> each.statement() == turn.statement() && (turn.assigns() || !each.assigns()))
            .count();
  }

  /** Every statement before this one has succeeded, and no other can still have an effect. */
  private void goOn(int statement, int attempt, @Nullable Turn assigned) {
    Cursor cursor = requireNonNull(logged().cursor());
    Failure stop =
        cursor.cancelled() instanceof String reason
            ? new Failure(ErrorCode.CANCELLED, reason, -1)
            : failure;
    if (statement == statements && assigned == null && statements > firstStatement) {
      succeed(null);
    } else if (stop != null) {
      failAt(assigned == null ? statement : assigned.statement(), stop.code(), stop.message());
    } else if (place.awaited(statement) instanceof String first) {
      calls.heldUpBy("Job %s goes first, since it writes the same table.".formatted(first));
    } else if (isAdmitted()) {
      bind(statement, attempt, assigned);
    }
  }

  private void bind(int statement, int attempt, @Nullable Turn assigned) {
    LoggedJob job = logged();
    Cursor cursor = requireNonNull(job.cursor());

    calls.run(
        new BlockingCall.Bind(
            job.submitted(),
            leader.log().settings().tablesOf(job.team()),
            grantsOf(job),
            cursor.session() == null
                ? requireNonNull(job.submitted().script()).session()
                : cursor.session(),
            statement,
            attempt,
            assigned,
            begun(),
            leader.now().wall(),
            writesFolders()));
  }

  @Override
  void callDone(BlockingCall call, BlockingCall.Result result) {
    calls.returned(result);
    switch (call) {
      case BlockingCall.SweepCatalog _ -> cleanup.swept(result);
      case BlockingCall.ChangeCatalog sent -> {
        cleanup.changed(sent.intent(), result);
        change =
            ((CatalogTurn.Sent) change)
                .after(result, requireNonNull(logged().cursor()).cancelled());
        if (change instanceof CatalogTurn.Due) {
          calls.heldUpBy(
              (result instanceof BlockingCall.Outraced(var cause)
                      ? cause
                      : (BlockingCall.Failed) result)
                  .message());
        }
      }
      case BlockingCall.Bind bind when logged().ending() == null && !proposing ->
          bound(bind, result);
      default -> {}
    }
  }

  private void bound(BlockingCall.Bind bind, BlockingCall.Result result) {
    Precondition granted = Precondition.stillGranted(logged().team(), bind.grants());
    if (granted.judge(leader.log(), leader.now().wall()) != null) {
      // A failure too may tell of what is no longer granted. The statement is bound again.
      return;
    }
    switch (result) {
      case BlockingCall.Bound next when next.statement() == statements -> succeed(next.session());
      case BlockingCall.Bound next when writerInFolderOf(next) instanceof String other ->
          calls.retry(
              bind,
              new BlockingCall.Failed(
                  ErrorCode.OUTPUT_EXISTS,
                  "Job %s goes first, since it writes in the same folder.".formatted(other)));
      case BlockingCall.Bound next when place.givesWay(next.statement(), next.jobs()) -> {}
      case BlockingCall.Bound next when bind.begun() != null && !readsAsBefore(next) -> {
        JobException cause = Inserts.changed("A table");
        failAt(next.statement(), cause.code(), cause.getMessage());
      }
      case BlockingCall.Bound next -> {
        List<String> jobs =
            next.jobs().stream()
                .filter(Change.Submitted.class::isInstance)
                .map(job -> ((Change.Submitted) job).job())
                .toList();
        var turn =
            new Turn(
                next.statement(),
                jobs,
                next.assignment(),
                next.intent(),
                leader.now().wall(),
                next.inserts(),
                ScriptCalls.cascades(next.intent()),
                next.tables());
        propose(turned(next.session(), turn), next.jobs(), granted);
      }
      case BlockingCall.Unbound(int statement, BlockingCall.Failed cause, var session) ->
          failAt(statement, session, cause.code(), cause.message());
      case BlockingCall.Failed cause when cause.code().fault() != ErrorCode.Fault.ENVIRONMENT ->
          failAt(bind.statement(), cause.code(), cause.message());
      case BlockingCall.Failed cause when !cancelled() -> calls.retry(bind, cause);
      default -> {}
    }
  }

  /** Of the inserts that are left. The binder has seen to it, unless 0.4.0 logged the last turn. */
  private boolean readsAsBefore(BlockingCall.Bound next) {
    Turn turn = requireNonNull(requireNonNull(logged().cursor()).turn());
    return turn.inserts() != null
        || turn.jobs().stream()
            .skip(succeededIn(turn))
            .map(
                job ->
                    Optional.ofNullable(leader.log().get(job).input())
                        .map(InputDigest::withoutBulk))
            .toList()
            .equals(
                next.jobs().stream()
                    .filter(Change.Pinned.class::isInstance)
                    .map(
                        job ->
                            Optional.ofNullable(((Change.Pinned) job).input())
                                .map(InputDigest::withoutBulk))
                    .toList());
  }

  private boolean writesFolders() {
    return leader.log().settings().writesFolders(logged().team());
  }

  private @Nullable String writerInFolderOf(BlockingCall.Bound next) {
    return !cancelled()
            && !next.jobs().isEmpty()
            && next.jobs().getFirst() instanceof Change.Submitted job
            && FolderOutput.is(job.submission().output())
        ? leader.log().writerInFolderOf(job).orElse(null)
        : null;
  }

  private boolean cancelled() {
    return requireNonNull(logged().cursor()).cancelled() != null;
  }

  private void failAt(int statement, ErrorCode code, @Nullable String cause) {
    failAt(statement, null, code, cause);
  }

  /** The session is the one that the statement found, or null if that is logged already. */
  private void failAt(
      int statement, @Nullable Blob session, ErrorCode code, @Nullable String cause) {
    JobState state = code == ErrorCode.CANCELLED ? JobState.CANCELLED : JobState.FAILED;
    int at = Math.min(statement, statements - 1);
    var plain = new JobException(code, String.valueOf(cause));
    JobException told =
        hasWrittenFilesOf(at)
            ? Failed.afterFiles(plain)
            : Failed.afterInserts(insertsDoneOf(at), plain);
    end(
        at,
        session,
        state,
        told.code(),
        isAdmitted()
            ? Failed.reason(at + 1, statements, mayHaveActedBefore(at), code, told.getMessage())
            : cause);
  }

  /** Whether it is a CREATE TABLE AS whose files are in place. */
  private boolean hasWrittenFilesOf(int statement) {
    return requireNonNull(logged().cursor()).turns().stream()
        .anyMatch(
            turn ->
                turn.statement() == statement
                    && turn.assigns()
                    && succeededIn(turn) > 0
                    && !onlyReads(turn));
  }

  private int insertsDoneOf(int statement) {
    return requireNonNull(logged().cursor()).turns().stream()
        .filter(turn -> turn.statement() == statement && turn.jobs().size() > 1)
        .mapToInt(this::succeededIn)
        .sum();
  }

  private boolean mayHaveActedBefore(int statement) {
    return firstStatement > 0
        || requireNonNull(logged().cursor()).turns().stream()
            .anyMatch(turn -> turn.statement() < statement && !onlyReads(turn));
  }

  private boolean onlyReads(Turn turn) {
    return turn.jobs().stream()
        .anyMatch(
            job ->
                leader.log().find(job) instanceof LoggedJob found
                    && found.action() instanceof Action.ReturnRows);
  }

  private void succeed(@Nullable Blob session) {
    end(statements, session, JobState.SUCCEEDED, null, null);
  }

  private void end(
      int statement,
      @Nullable Blob session,
      JobState state,
      @Nullable ErrorCode code,
      @Nullable String reason) {
    var ended = new Change.Ended(id, leader.ending(this, state, code, reason));
    // A further turn would take a change that may be half done out of the log.
    boolean hasLastTurn =
        requireNonNull(logged().cursor()).turn() instanceof Turn turn
            && turn.statement() == statement
            && (turn.acts()
                ? turn.intent() != null && code == ErrorCode.OUTCOME_UNKNOWN
                : session == null);
    if (isAdmitted() && !hasLastTurn) {
      propose(
          turned(session, Turn.last(statement, leader.now().wall())),
          List.of(ended),
          Precondition.NONE);
    } else {
      propose(ended, List.of(), Precondition.NONE);
    }
  }

  private Change turned(@Nullable Blob session, Turn turn) {
    return new Change.Turned(
        id,
        requireNonNull(logged().cursor()).turns().size(),
        session,
        turn,
        cleanup.coversLastTurn(logged()),
        requireNonNull(logged().cursor()).turn() instanceof Turn last && hasHadEffect(last));
  }

  private boolean hasHadEffect(Turn turn) {
    return turn.intent() != null
        ? change instanceof CatalogTurn.Made
        : turn.acts()
            && !turn.assigns()
            && succeededIn(turn) == turn.jobs().size()
            && !onlyReads(turn);
  }

  private void propose(Change first, List<Change> more, Precondition precondition) {
    proposing = true;
    leader.propose(Stream.concat(Stream.of(first), more.stream()).toList(), precondition);
  }

  @Override
  void applied(Change.OfJob logged, boolean accepted) {
    if (logged instanceof Change.Stopped) {
      // A job that has refused one cancellation, since it was committing, may take the next.
      cancelPassedOn = false;
      return;
    }
    proposing = false;
    if (accepted && logged instanceof Change.Turned) {
      change = new CatalogTurn.Due(logged().version(), false, 0);
    }
  }

  /** A script leaves nothing in the store. Its jobs sweep up after themselves. */
  private void windUp() {
    place.leave();
    if (!endStands()) {
      leader.awaitWitness(this);
    } else if (calls.areOver() && !cleanup.goOn(logged())) {
      propose(new Change.Cleaned(id), List.of(), Precondition.NONE);
    }
  }

  @Override
  void cancel(Runnable propose) {
    propose.run();
  }

  @Override
  Change cancellation(String reason) {
    return new Change.Stopped(id, reason);
  }

  @Override
  boolean commitStands() {
    return false;
  }

  @Override
  double secondsRun() {
    return logged().startedAt() instanceof Instant start
        ? Math.max(0, Duration.between(start, leader.now().wall()).toMillis() / 1e3)
        : 0;
  }

  @Override
  @Nullable String trouble() {
    return calls.trouble();
  }

  @Override
  @Nullable Staging staging() {
    return null;
  }
}
