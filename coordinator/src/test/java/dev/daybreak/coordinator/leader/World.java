package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobDetail;
import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Rates;
import dev.daybreak.api.Restore;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.FakePlanning;
import dev.daybreak.coordinator.FakeWorker;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Snapshot;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.scheduler.Event;
import dev.daybreak.scheduler.Tuning;
import dev.daybreak.storage.store.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Runs leaders on one thread, one effect at a time, against a real store and a fake worker. */
final class World {
  private static final int MAX_MOVES = 200_000;
  private static final long TICK_MICROS = 50_000;
  static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

  final FakeWorker worker;
  final Map<Long, Verdict> answers = new HashMap<>();

  /** The first end that each job was reported to have. */
  final Map<String, JobState> reported = new HashMap<>();

  private final BlockingCalls calls;
  private final ObjectStore workerStore;
  private final Deque<Effect> pending = new ArrayDeque<>();
  private final List<Batch> batches = new ArrayList<>();
  private JobLog committed = new JobLog();
  private Snapshot witnessed = committed.since(0);
  private LeaderCore leader;
  private long epoch;

  private long micros;
  private long requests;
  private boolean workerIsUp = true;

  /** For the leaders that are elected from now on. */
  long planBytes = PlanMemory.DEFAULT_BYTES;

  /** Calls that it matches stay under way until it no longer does. */
  Predicate<BlockingCall> hangs = _ -> false;

  private final List<Effect.Run> hung = new ArrayList<>();

  /** Whether changes that nothing waits for are witnessed too before long, as by a real host. */
  boolean witnessesUnasked;

  Duration clockError = Duration.ZERO;
  long heapBytes = 4L << 30;

  World(ObjectStore leaderStore, ObjectStore workerStore, Path state) {
    this(
        new BlockingCalls(leaderStore, state.toString(), new FakePlanning(), _ -> {}), workerStore);
  }

  World(BlockingCalls calls, ObjectStore workerStore) {
    this.calls = calls;
    this.workerStore = workerStore;
    worker = new FakeWorker(workerStore);
    elect();
  }

  static Submission job(Object output) {
    return job(output, false, null, List.of());
  }

  static Submission job(Object output, boolean overwrite, Instant deadline, List<String> after) {
    return new Submission(
        "SELECT 1",
        Map.of(),
        Map.of(),
        output.toString(),
        overwrite,
        "a",
        null,
        null,
        deadline,
        after);
  }

  /** Returns once the leader has answered. */
  Verdict submit(String id, Submission submission, String replaces) {
    return propose(Change.Submitted.of(id, submission, replaces, START));
  }

  Verdict propose(Change change) {
    return answerTo(ask(Precondition.NONE, change));
  }

  long ask(Precondition precondition, Change change) {
    tell(new Input.Proposed(++requests, List.of(change), precondition));
    return requests;
  }

  Verdict answerTo(long request) {
    runUntil(() -> answers.containsKey(request));
    return answers.get(request);
  }

  /** The effect that the next move carries out, if any. */
  Effect next() {
    return pending.peek();
  }

  long askToCancel(String id) {
    return askToCancel(id, Precondition.NONE);
  }

  long askToCancel(String id, Precondition precondition) {
    tell(new Input.CancelAsked(++requests, id, "Cancelled.", precondition));
    return requests;
  }

  /** Has the next effect carried out after all that are now waiting. */
  void putOff() {
    pending.add(pending.remove());
  }

  void workerIsUp(boolean up) {
    workerIsUp = up;
    tell(
        new Input.FromPool(
            up
                ? new Event.WorkerConnected(FakeWorker.NAME)
                : new Event.WorkerDisconnected(FakeWorker.NAME)));
  }

  /**
   * Replaces the leader, and returns the calls that the old one had not done yet.
   *
   * @param oldDisks whether all that was not witnessed is lost
   */
  List<BlockingCall> crash(boolean oldDisks) {
    List<BlockingCall> left =
        pending.stream()
            .filter(Effect.Run.class::isInstance)
            .map(effect -> ((Effect.Run) effect).call())
            .toList();
    pending.clear();
    hung.clear();
    committed = oldDisks ? JobLog.of(witnessed) : committed;

    elect();
    return left;
  }

  /** Restarts every node, as if an earlier version had logged every step so far. */
  void upgrade() {
    committed = new JobLog();
    for (Batch batch : batches) {
      committed.apply(
          new Batch(batch.epoch(), batch.changes().stream().map(World::outdated).toList()));
    }
    worker.wipe();
    crash(false);
  }

  Snapshot backUp() {
    return witnessed;
  }

  /** As a pool does whose state is behind its mark. */
  void restore(Snapshot backup) {
    committed = JobLog.of(backup);
    committed.restore(new Restore("after " + epoch, START, List.of()), ++epoch);
    reported.clear();
    crash(false);
  }

  private static Change outdated(Change change) {
    if (change instanceof Change.Pinned(String job, Blob query, var input)) {
      return new Change.Pinned(
          job, new Blob(query.digest(), query.bytes(), query.plainBytes()), input);
    }
    if (!(change instanceof Change.Stepped stepped)) {
      return change;
    }
    var step = stepped.step().decode(BlockingCall.LoggedStep.class);
    Blob old = Blob.of(new BlockingCall.LoggedStep(step.step(), step.finished(), null, null));
    return new Change.Stepped(stepped.job(), stepped.number(), old, stepped.at());
  }

  void crashWithWorker() {
    workerIsUp = false;
    crash(false);
  }

  /** Adds to the log behind the leader's back, for the next one to find. */
  void commit(Change change) {
    append(new Batch(epoch, List.of(change)));
  }

  private void append(Batch batch) {
    batches.add(batch);
    committed.apply(batch);
  }

  /** Runs until the worker has uploaded a part, and replaces it before it can say so. */
  void loseWorkerBetweenUploadAndReport() {
    while (worker.partsSent() == 0) {
      if (pending.peek() instanceof Effect.Send send) {
        pending.remove();
        send.messages().stream()
            .flatMap(message -> worker.answer(message).stream())
            .toList()
            .forEach(
                reply -> {
                  if (worker.partsSent() == 0) {
                    tell(new Input.FromPool(new Event.Received(send.worker(), reply)));
                  }
                });
      } else {
        move();
      }
    }
    worker.wipe();
    workerIsUp(false);
    workerIsUp(true);
  }

  void endHeldTasks() {
    worker
        .endHeldTasks()
        .forEach(report -> tell(new Input.FromPool(new Event.Received(FakeWorker.NAME, report))));
  }

  long micros() {
    return micros;
  }

  /** Does a call for a leader that has been replaced, as its host would on waking. */
  void wake(BlockingCall call) {
    if (calls.run(call) instanceof BlockingCall.Opened(String uploadId)) {
      calls.run(BlockingCall.Clean.of((BlockingCall.Open) call, uploadId));
    }
  }

  private void elect() {
    witnessed = committed.since(0);
    leader =
        new LeaderCore(
            "leader",
            ++epoch,
            JobLog.of(witnessed),
            Tuning.DEFAULT,
            Rates.UNKNOWN,
            planBytes,
            heapBytes,
            now());
    workerIsUp(workerIsUp);
  }

  void move() {
    switch (pending.poll()) {
      case null -> {
        pending.addAll(hung.stream().filter(run -> !hangs.test(run.call())).toList());
        hung.removeIf(run -> !hangs.test(run.call()));
        if (witnessesUnasked && committed.position().version() > witnessed.position().version()) {
          pending.add(new Effect.Testify());
        }
        // Late sweeps go on for minutes after the last job has ended.
        micros += committed.unfinished() == 0 ? 20 * TICK_MICROS : TICK_MICROS;
        tell();
      }
      case Effect.Send send ->
          send.messages().stream()
              .flatMap(message -> worker.answer(message).stream())
              .forEach(reply -> tell(new Input.FromPool(new Event.Received(send.worker(), reply))));
      case Effect.Append(Batch batch) -> {
        append(Stored.decode(Stored.encode(batch), Batch.class));
        tell(new Input.Appended());
      }
      case Effect.Testify() -> {
        witnessed = committed.since(0);
        tell(new Input.Witnessed(witnessed.position().version()));
      }
      case Effect.Run run when hangs.test(run.call()) -> hung.add(run);
      case Effect.Run(BlockingCall call) -> tell(new Input.CallDone(call, calls.run(call)));
      case Effect.Answer(long request, Verdict verdict) -> answers.put(request, verdict);
      default -> {}
    }
  }

  private void tell(Input... inputs) {
    List<Effect> effects = new ArrayList<>(leader.step(now(), List.of(inputs)));
    if (effects.remove(new Effect.PollLinks())) {
      effects.addAll(leader.step(now(), List.of(new Input.FromPool(new Event.LinksPolled()))));
    }
    for (Effect effect : effects) {
      if (effect instanceof Effect.Finished(String job)) {
        JobState state = status(job).state();
        assertThat(reported.computeIfAbsent(job, _ -> state)).isEqualTo(state);
      } else if (!(effect instanceof Effect.Note)) {
        pending.add(effect);
      }
    }
  }

  void runUntil(BooleanSupplier done) {
    for (int moves = 0; !done.getAsBoolean(); moves++) {
      assertThat(moves).as("moves without reaching the goal").isLessThan(MAX_MOVES);
      move();
    }
  }

  void run(int moves) {
    IntStream.range(0, moves).forEach(_ -> move());
  }

  boolean isSettled() {
    return pending.isEmpty() && committed.jobs().values().stream().allMatch(LoggedJob::cleaned);
  }

  void settle() {
    runUntil(this::isSettled);
  }

  LoggedJob logged(String id) {
    return committed.get(id);
  }

  Reports reports() {
    return leader.reports();
  }

  JobStatus status(String id) {
    return leader.reports().status(leader.reports().log().get(id));
  }

  JobDetail detail(String id) {
    return leader.reports().detail(leader.reports().log().get(id));
  }

  private Moment now() {
    return new Moment(micros, START.plusMillis(micros / 1000).plus(clockError));
  }
}
