package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.JobState;
import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.coordinator.leader.CommitTest.Crash;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TableWrite.Mode;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Breaks the commit of a table at every one of its steps, and at every call to the store. */
class TableCommitTest {
  private static final String JOB = "job";

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;
  private String table;
  private int worlds;

  /** Unless the job creates the table, it has the file of a job called "old". */
  private World start(ObjectStore leaderStore, Mode mode) {
    Path folder = root.resolve("world" + worlds++);
    table = IcebergUrl.of(folder.resolve("table").toString());
    if (mode != Mode.CREATE) {
      FakeTable.append(store, table, "old");
    }
    var world = new World(leaderStore, store, folder.resolve("state"));
    submit(world, JOB, mode);
    return world;
  }

  private void submit(World world, String job, Mode mode) {
    assertThat(world.submit(job, World.job(table).writing(new TableWrite(mode, List.of())), null))
        .isEqualTo(Verdict.ACCEPTED);
  }

  private void atEveryStep(Mode mode, Consumer<World> action) {
    int moves = 0;
    for (boolean more = true; more; moves++) {
      World world = start(store, mode);
      world.run(moves);
      more = !world.isSettled();
      action.accept(world);
    }
    assertThat(moves).isGreaterThan(15);
  }

  private List<String> seen() {
    return FakeTable.jobsIn(store, table);
  }

  private List<String> filesOfJob() {
    return store.list(IcebergUrl.place(table), Integer.MAX_VALUE).stream()
        .map(ObjectInfo::url)
        .filter(url -> url.contains("/data/job/") || url.contains("/metadata/job-"))
        .toList();
  }

  private void assertOutcome(World world, JobState state, String... jobs) {
    assertThat(world.status(JOB).state()).isEqualTo(state);
    assertThat(world.reported.getOrDefault(JOB, state)).isEqualTo(state);
    assertThat(seen()).containsExactly(jobs);
    if (state == JobState.SUCCEEDED) {
      assertThat(filesOfJob()).filteredOn(url -> url.contains("-snap-")).hasSize(1);
    } else {
      assertThat(filesOfJob()).isEmpty();
    }
    assertThat(store.list(root.resolve("world" + (worlds - 1)) + "/state", 1)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "KILLED,CREATE",
    "OLD_DISKS,APPEND",
    "WAKES_AT_ONCE,APPEND",
    "WAKES_AFTER_THE_END,APPEND",
    "KILLED,OVERWRITE"
  })
  void theNextLeaderCommitsOnce(Crash crash, Mode mode) {
    atEveryStep(
        mode,
        world -> {
          crash(world, crash);
          String[] jobs = mode == Mode.APPEND ? new String[] {JOB, "old"} : new String[] {JOB};
          assertOutcome(world, JobState.SUCCEEDED, jobs);
        });
  }

  /** A list of files that a late leader stores is a stray plan, which its host removes. */
  private static void crash(World world, Crash crash, Runnable... meanwhile) {
    List<BlockingCall> left = world.crash(crash == Crash.OLD_DISKS);
    Stream.of(meanwhile).forEach(Runnable::run);
    if (crash == Crash.WAKES_AT_ONCE) {
      left.forEach(world::wake);
    }
    world.settle();
    if (crash == Crash.WAKES_AFTER_THE_END) {
      left.stream().filter(call -> !(call instanceof BlockingCall.ListFiles)).forEach(world::wake);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OLD_DISKS", "WAKES_AT_ONCE"})
  void aCancellationEitherWinsAndLeavesNoFileOrLoses(Crash crash) {
    Set<JobState> states = new HashSet<>();
    atEveryStep(
        Mode.CREATE,
        world -> {
          crash(world, crash, () -> world.askToCancel(JOB));
          JobState state = world.status(JOB).state();
          states.add(state);
          assertOutcome(
              world, state, state == JobState.SUCCEEDED ? new String[] {JOB} : new String[0]);
        });
    assertThat(states).containsExactlyInAnyOrder(JobState.CANCELLED, JobState.SUCCEEDED);
  }

  @Test
  void aFileThatAPausedWorkerWritesAfterTheEndIsSwept() {
    World world = start(store, Mode.CREATE);
    world.runUntil(() -> world.worker.partsSent() > 0);
    world.askToCancel(JOB);
    world.runUntil(() -> filesOfJob().isEmpty());
    world.worker.resendFirstPart();
    world.settle();
    assertOutcome(world, JobState.CANCELLED);
  }

  /** Does this in place of the leader's first call to the store, then of its second, and so on. */
  private void atEveryCall(Mode mode, FaultyStore.Fault fault, Consumer<World> check) {
    int first = 0;
    for (boolean more = true; more; first++) {
      var calls = new AtomicInteger(-first);
      World world =
          start(
              FaultyStore.of(
                  store,
                  (method, url, real) ->
                      calls.getAndIncrement() == 0 ? fault.call(method, url, real) : real.get()),
              mode);
      world.settle();
      more = calls.get() > 0;
      if (more) {
        check.accept(world);
      }
    }
    assertThat(first).isGreaterThan(8);
  }

  @ParameterizedTest
  @CsvSource({"DOUBTFUL,false", "DOUBTFUL,true", "CONDITION_FAILED,true"})
  void anyCallMayFailBeforeOrAfterItTakesEffect(StoreException.Kind kind, boolean takesEffect) {
    atEveryCall(
        Mode.APPEND,
        (_, url, real) -> {
          Object result = takesEffect ? real.get() : null;
          if (kind == StoreException.Kind.CONDITION_FAILED && !url.endsWith(".json")) {
            return result;
          }
          throw new StoreException(
              url.endsWith(".json") ? kind : StoreException.Kind.DOUBTFUL, "No reply.");
        },
        world -> {
          assertOutcome(world, JobState.SUCCEEDED, JOB, "old");
          assertThat(Path.of(IcebergUrl.place(table), "metadata/version-hint.text"))
              .hasContent("2");
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"CREATE", "APPEND", "OVERWRITE"})
  void anotherWritersCommitIsNeverLost(Mode mode) {
    Set<JobState> states = new HashSet<>();
    atEveryCall(
        mode,
        (_, _, real) -> {
          FakeTable.append(store, table, "other");
          return real.get();
        },
        world -> {
          JobState state = world.status(JOB).state();
          states.add(state);
          List<String> jobs = new ArrayList<>(List.of("other"));
          if (mode == Mode.APPEND || (mode == Mode.OVERWRITE && state == JobState.FAILED)) {
            jobs.addFirst("old");
          }
          if (state == JobState.SUCCEEDED) {
            jobs.addFirst(JOB);
          } else {
            assertThat(world.status(JOB).errorCode()).isEqualTo("OUTPUT_EXISTS");
          }
          assertOutcome(world, state, jobs.toArray(String[]::new));
        });
    assertThat(states.contains(JobState.FAILED)).isEqualTo(mode != Mode.APPEND);
  }

  @Test
  void aLeaderThatIsPausedJustBeforeItsCommitAddsNothing() {
    List<Supplier<Object>> held = new ArrayList<>();
    World world =
        start(
            FaultyStore.of(
                store,
                (method, url, real) -> {
                  if (held.isEmpty() && method.equals("put") && url.endsWith(".json")) {
                    held.add(real);
                    throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply.");
                  }
                  return real.get();
                }),
            Mode.APPEND);
    world.runUntil(() -> !held.isEmpty());
    crash(world, Crash.KILLED);
    assertThatThrownBy(held.getFirst()::get).hasMessageContaining("another writer");
    assertOutcome(world, JobState.SUCCEEDED, JOB, "old");
  }

  @Test
  void aTableThatIsDroppedAfterALostReplyIsNotMadeAgain() {
    World world =
        start(
            FaultyStore.of(
                store,
                (method, url, real) -> {
                  Object result = real.get();
                  if (method.equals("put") && url.endsWith(".json")) {
                    store
                        .list(IcebergUrl.place(table), 100)
                        .forEach(file -> store.delete(file.url()));
                    throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply.");
                  }
                  return result;
                }),
            Mode.CREATE);
    world.settle();
    assertOutcome(world, JobState.FAILED);
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  @Test
  void aKilledWorkersSecondNameForAFileChangesNothingAfterTheCommit() throws IOException {
    List<String> versions = new ArrayList<>();
    World world =
        start(
            FaultyStore.of(
                store,
                (method, url, real) -> {
                  if (method.equals("put") && url.endsWith(".json")) {
                    versions.add(store.head(dataFile().toString()).orElseThrow().etag());
                  }
                  return real.get();
                }),
            Mode.APPEND);
    world.runUntil(() -> world.worker.partsSent() > 0);
    Files.createLink(dataFile().resolveSibling(".put-left"), dataFile());
    world.runUntil(() -> !versions.isEmpty());
    assertThat(dataFile().resolveSibling(".put-left")).doesNotExist();
    world.settle();
    assertOutcome(world, JobState.SUCCEEDED, JOB, "old");
    assertThat(versions).containsExactly(store.head(dataFile().toString()).orElseThrow().etag());
  }

  @Test
  void aSweepThatReadsACutListDeletesNothing() {
    World world =
        start(
            FaultyStore.of(
                store,
                (_, url, real) -> {
                  Object result = real.get();
                  if (url.contains("/job-snap-")
                      && result instanceof Optional<?> found
                      && found.orElse(null) instanceof ObjectContent list) {
                    byte[] cut = Arrays.copyOf(list.bytes(), list.bytes().length - 30);
                    return Optional.of(new ObjectContent(cut, list.etag()));
                  }
                  return result;
                }),
            Mode.APPEND);
    world.settle();
    assertOutcome(world, JobState.SUCCEEDED, JOB, "old");
  }

  private Path dataFile() {
    return Path.of(IcebergUrl.place(table), "data", JOB, "0.parquet");
  }

  @Test
  void aCommitThatTheStoreKeepsRefusingFailsTheJob() {
    World world =
        start(
            FaultyStore.of(
                store,
                (method, url, real) -> {
                  if (method.equals("put") && url.endsWith(".json")) {
                    throw new StoreException(StoreException.Kind.REFUSED, "Denied.");
                  }
                  return real.get();
                }),
            Mode.APPEND);
    world.settle();
    assertOutcome(world, JobState.FAILED, "old");
    assertThat(world.status(JOB).errorCode()).isEqualTo("ACCESS_DENIED");
  }

  @Test
  void severalJobsAppendAtOnceToATableThatOneOfThemCreates() {
    World world = start(store, Mode.CREATE);
    submit(world, "job2", Mode.APPEND);
    submit(world, "job3", Mode.APPEND);
    world.settle();
    assertOutcome(world, JobState.SUCCEEDED, JOB, "job2", "job3");
  }

  /** A proxy has sent the commit twice, and passes on the answer to its second copy. */
  @ParameterizedTest
  @EnumSource(names = {"INPUT_CHANGED", "BAD_DATA"})
  void aRefusedCommitIsNotRejectedUnseen(ErrorCode nextLook) {
    var looks = new AtomicInteger(-1);
    World world =
        start(
            FaultyStore.of(
                store,
                (method, url, real) -> {
                  Object result = real.get();
                  if (method.equals("put") && url.endsWith(".json")) {
                    looks.set(0);
                    throw new StoreException(StoreException.Kind.CONDITION_FAILED, "It exists.");
                  }
                  if (url.endsWith("v2.metadata.json") && looks.compareAndSet(0, 1)) {
                    throw new JobException(nextLook, "It cannot be read.");
                  }
                  return result;
                }),
            Mode.APPEND);
    world.settle();
    assertThat(looks).hasValue(1);
    assertOutcome(world, JobState.SUCCEEDED, JOB, "old");
  }

  @Test
  void aJobDoesNotSucceedWithAHintThatHidesItsRows() {
    World world = start(refusingHint(() -> true), Mode.APPEND);
    world.settle();
    assertOutcome(world, JobState.FAILED, "old");
    assertThat(world.status(JOB).errorCode()).isEqualTo("ACCESS_DENIED");
  }

  private Path hint() {
    return Path.of(IcebergUrl.place(table), "metadata/version-hint.text");
  }

  /** A store that refuses to write the hint while this holds. */
  private ObjectStore refusingHint(BooleanSupplier refuses) {
    return FaultyStore.of(
        store,
        (method, url, real) -> {
          if (method.equals("put") && url.endsWith("version-hint.text") && refuses.getAsBoolean()) {
            throw new StoreException(StoreException.Kind.REFUSED, "Denied.");
          }
          return real.get();
        });
  }

  @Test
  void aHintThatIsRefusedOnlyAfterTheCommitIsWaitedFor() {
    var left = new AtomicInteger(20);
    World world =
        start(refusingHint(() -> seen().contains(JOB) && left.getAndDecrement() > 0), Mode.APPEND);
    world.runUntil(() -> world.reported.containsKey(JOB));
    assertThat(hint()).hasContent("2");
    world.settle();
    assertOutcome(world, JobState.SUCCEEDED, JOB, "old");
  }

  @Test
  void aNewTableNeedsNoHintButIsThenNotWrittenAgain() {
    World world = start(refusingHint(() -> true), Mode.CREATE);
    world.settle();
    submit(world, "next", Mode.APPEND);
    world.settle();
    assertOutcome(world, JobState.SUCCEEDED, JOB);
    assertThat(world.status("next").errorCode()).isEqualTo("ACCESS_DENIED");
  }

  /** No reply is lost, so the outcome may not be unknown, however long the table is unreadable. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeclinedCommitWaitsForATableThatCanBeRead(boolean denied) {
    var left = new AtomicInteger();
    World world =
        start(
            FaultyStore.of(
                store,
                (method, url, real) -> {
                  Object result = real.get();
                  if (method.equals("put") && url.endsWith(".json")) {
                    left.set(30);
                    throw new StoreException(StoreException.Kind.CONDITION_FAILED, "It exists.");
                  }
                  if (url.endsWith("v2.metadata.json") && left.getAndDecrement() > 0) {
                    throw denied
                        ? new StoreException(StoreException.Kind.REFUSED, "Denied.")
                        : new JobException(ErrorCode.BAD_DATA, "It cannot be read.");
                  }
                  return result;
                }),
            Mode.APPEND);
    world.settle();
    assertOutcome(world, JobState.SUCCEEDED, JOB, "old");
  }

  @Test
  void aRaceThatIsLostToADamagedVersionIsAPlainFailure() {
    World world =
        start(
            FaultyStore.of(
                store,
                (method, url, real) -> {
                  if (method.equals("put") && url.endsWith(".json")) {
                    store.put(url, new byte[] {'{'}, Condition.ALWAYS);
                  }
                  return real.get();
                }),
            Mode.APPEND);
    world.settle();
    assertThat(world.status(JOB).errorCode()).isEqualTo("BAD_DATA");
  }

  @Test
  void aJobWhoseTableShowsThatItNeverCommittedFailsPlainlyAfterAFailover() {
    World world = start(store, Mode.APPEND);
    world.runUntil(() -> world.status(JOB).state() == JobState.COMMITTING);
    crash(world, Crash.KILLED, () -> store.delete(dataFile().toString()));
    assertOutcome(world, JobState.FAILED, "old");
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTPUT_EXISTS");
  }

  /** Each name is made, and then its folder fails to sync. */
  @Test
  void aJobSucceedsOnlyOnceItsNamesAreDurable() {
    Set<Path> unsynced = new HashSet<>();
    World world =
        start(
            FaultyStore.of(
                store,
                (method, url, real) -> {
                  Object result = real.get();
                  if (method.equals("syncFolder")) {
                    unsynced.remove(Path.of(url));
                  } else if (method.equals("put")
                      && url.contains("/metadata/v")
                      && seen().contains(JOB)) {
                    unsynced.add(Path.of(url).getParent());
                    throw new StoreException(StoreException.Kind.DOUBTFUL, "Cannot sync.");
                  }
                  return result;
                }),
            Mode.APPEND);
    unsynced.add(dataFile().getParent());
    world.runUntil(() -> world.reported.containsKey(JOB));
    assertThat(world.reported).containsEntry(JOB, JobState.SUCCEEDED);
    assertThat(unsynced).isEmpty();
  }

  private void drop() {
    store.list(IcebergUrl.place(table), 100).forEach(file -> store.delete(file.url()));
  }

  @Test
  void aVersionThatLandsAfterADropAndTheJobsEndIsSwept() {
    List<List<Object>> held = new ArrayList<>();
    World world =
        start(
            FaultyStore.withArguments(
                store,
                (method, arguments, real) -> {
                  if (method.equals("put") && arguments.getFirst().toString().endsWith(".json")) {
                    held.add(arguments);
                    drop();
                    throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply.");
                  }
                  return real.get();
                }),
            Mode.APPEND);
    world.runUntil(() -> world.reported.containsKey(JOB));
    String version = held.getFirst().getFirst().toString();
    store.put(version, (byte[]) held.getFirst().get(1), Condition.IF_ABSENT);
    world.settle();
    assertThat(Path.of(version)).doesNotExist();
  }

  /** Every coordinator stops and loses its disk. */
  @ParameterizedTest
  @CsvSource({
    "CREATE,true,OUTPUT_EXISTS",
    "APPEND,true,",
    "CREATE,false,OUTCOME_UNKNOWN",
    "APPEND,false,OUTCOME_UNKNOWN"
  })
  void aRaceToCreateThatThePoolsOwnJobWonLeavesNoDoubt(Mode mode, boolean own, String code) {
    table = IcebergUrl.of(root.resolve("world" + worlds++).resolve("table").toString());
    var down = new AtomicBoolean(true);
    var leaderStore =
        FaultyStore.of(
            store,
            (method, url, real) -> {
              if (down.get() && method.equals("put") && url.endsWith(".json")) {
                throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply.");
              }
              return real.get();
            });
    var world = new World(leaderStore, store, root.resolve("world0/state"));
    if (own) {
      world.hangs = call -> call.job().equals("rival") && !(call instanceof BlockingCall.Pin);
      submit(world, "rival", mode);
    }
    submit(world, JOB, mode);
    world.runUntil(() -> filesOfJob().stream().anyMatch(url -> url.contains("-snap-")));
    down.set(false);
    if (own) {
      world.hangs = call -> call.job().equals(JOB);
      world.runUntil(() -> world.reported.containsKey("rival"));
      world.hangs = _ -> false;
    } else {
      FakeTable.append(store, table, "rival");
    }
    world.crash(true);
    world.settle();
    assertThat(seen()).endsWith("rival").doesNotHaveDuplicates();
    assertThat(world.status(JOB).errorCode()).isEqualTo(code);
    assertThat(seen().contains(JOB)).isEqualTo(code == null);
  }

  /**
   * The job decides to commit while there is no table, and its calls to publish are held up.
   *
   * @param firstSend takes the place of its first write of a version
   */
  private World decidedWithNoTable(UnaryOperator<Supplier<Object>> firstSend) {
    table = IcebergUrl.of(root.resolve("table").toString());
    var due = new AtomicBoolean(true);
    var leaderStore =
        FaultyStore.of(
            store,
            (method, url, real) ->
                method.equals("put")
                        && url.endsWith(".json")
                        && filesOfJob().stream().anyMatch(file -> file.contains("-snap-"))
                        && due.getAndSet(false)
                    ? firstSend.apply(real).get()
                    : real.get());
    var world = new World(leaderStore, store, root.resolve("state"));
    world.hangs = call -> call.job().equals(JOB) && call instanceof BlockingCall.Publish;
    submit(world, JOB, Mode.APPEND);
    world.runUntil(() -> world.logged(JOB).exposedAt() != null);
    return world;
  }

  private void runRival(World world) {
    submit(world, "rival", Mode.APPEND);
    world.runUntil(() -> world.reported.containsKey("rival"));
    world.hangs = _ -> false;
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "failover", "cold start"})
  void theLoserOfARaceToCreateTriesAgainAfterALostRequest(String otherFault) {
    var lost = new AtomicBoolean();
    World world =
        decidedWithNoTable(
            _ -> {
              lost.set(true);
              throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply.");
            });
    runRival(world);
    if (otherFault.equals("failover")) {
      world.crash(false);
    } else if (otherFault.equals("cold start")) {
      world.crash(true);
    }
    world.settle();
    assertThat(lost).isTrue();
    assertThat(world.status(JOB).errorCode()).isNull();
    assertThat(seen()).containsExactlyInAnyOrder("rival", JOB);
    assertThat(filesOfJob()).noneMatch(url -> url.endsWith(".sent"));
  }

  @Test
  void evenIfItsOwnCreationWasDeclinedFirst() {
    var declined = new AtomicBoolean();
    World world =
        decidedWithNoTable(
            _ -> {
              declined.set(true);
              throw new StoreException(StoreException.Kind.TRY_AGAIN, "Slow down.");
            });
    world.hangs = call -> declined.get() && call.job().equals(JOB);
    world.runUntil(declined::get);
    runRival(world);
    world.crash(false);
    world.settle();
    assertThat(world.status(JOB).errorCode()).isNull();
    assertThat(seen()).containsExactlyInAnyOrder("rival", JOB);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/metadata/v", "/metadata/"})
  void butNotIfItsAppendLandedAndTheWinnersTableWasRebuilt(String deleted) {
    World world =
        decidedWithNoTable(
            real -> {
              var _ = real.get();
              store.list(IcebergUrl.place(table), 100).stream()
                  .map(ObjectInfo::url)
                  .filter(url -> url.contains(deleted))
                  .forEach(store::delete);
              FakeTable.append(store, table, "rebuilder");
              throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply.");
            });
    runRival(world);
    world.settle();
    assertThat(seen()).containsExactly("rebuilder");
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  @Test
  void aRestoredJobAddsNothingToATableThatWasRebuiltFromItsRows() {
    World world = rebuildAndRestore(url -> url.endsWith(".json") || url.endsWith(".text"));
    assertThat(seen()).containsExactly("rebuilder");
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  @Test
  void evenIfTheWholeFolderWasDeleted() {
    World world = rebuildAndRestore(_ -> true);
    assertThat(seen()).containsExactly("rebuilder");
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  private World withNoTable() {
    table = IcebergUrl.of(root.resolve("table").toString());
    return new World(store, store, root.resolve("state"));
  }

  @Test
  void evenIfAJobThatWaitedInTheBackupRebuiltIt() {
    World world = withNoTable();
    world.hangs = call -> call.job().equals("rebuilder");
    submit(world, "rebuilder", Mode.APPEND);
    submit(world, JOB, Mode.APPEND);
    var backup = world.backUp();
    world.runUntil(() -> world.logged(JOB).cleaned());
    drop();
    world.hangs = _ -> false;
    world.settle();
    world.reported.clear();
    world.worker.wipe();
    world.restore(backup);
    world.settle();
    assertThat(seen()).containsExactly("rebuilder");
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  @Test
  void evenIfItIsRebuiltOnlyAfterTheRestore() {
    World world = withNoTable();
    submit(world, JOB, Mode.APPEND);
    var backup = world.backUp();
    world.settle();
    drop();
    world.reported.clear();
    world.worker.wipe();
    world.workerIsUp(false);
    world.restore(backup);
    world.run(100);
    FakeTable.append(store, table, "rebuilder");
    world.workerIsUp(true);
    world.settle();
    assertThat(seen()).containsExactly("rebuilder");
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  /** A second cold start finds the rebuilder in the log, like any job from before it. */
  @ParameterizedTest
  @CsvSource({
    "APPEND,false,OUTCOME_UNKNOWN",
    "APPEND,true,OUTCOME_UNKNOWN",
    "CREATE,false,OUTCOME_UNKNOWN"
  })
  void evenIfAJobOfThePoolRebuildsItAfterTheRestore(Mode mode, boolean restarts, String code) {
    World world = withNoTable();
    submit(world, JOB, mode);
    var backup = world.backUp();
    world.settle();
    drop();
    world.reported.clear();
    world.worker.wipe();
    world.hangs = call -> call.job().equals(JOB);
    world.restore(backup);
    submit(world, "rebuilder", Mode.APPEND);
    world.runUntil(() -> world.reported.containsKey("rebuilder"));
    world.hangs = _ -> false;
    if (restarts) {
      world.crash(true);
    }
    world.settle();
    assertThat(seen()).containsExactly("rebuilder");
    assertThat(world.status(JOB).errorCode()).isEqualTo(code);
  }

  @Test
  void evenIfOnlyAReplyWasLostBeforeAJobOfThePoolRebuiltIt() {
    table = IcebergUrl.of(root.resolve("table").toString());
    var lost = new AtomicBoolean();
    var leaderStore =
        FaultyStore.of(
            store,
            (method, url, real) -> {
              Object result = real.get();
              if (method.equals("put") && url.endsWith(".json") && !lost.getAndSet(true)) {
                store.delete(url);
                throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply.");
              }
              return result;
            });
    var world = new World(leaderStore, store, root.resolve("state"));
    submit(world, JOB, Mode.APPEND);
    world.runUntil(lost::get);
    world.hangs = call -> call.job().equals(JOB);
    world.crash(false);
    submit(world, "rebuilder", Mode.APPEND);
    world.runUntil(() -> world.reported.containsKey("rebuilder"));
    world.hangs = _ -> false;
    world.settle();
    assertThat(seen()).containsExactly("rebuilder");
    assertThat(world.status(JOB).errorCode()).isEqualTo("OUTCOME_UNKNOWN");
  }

  /** The job creates its table after a backup. Someone deletes these files, and makes it anew. */
  private World rebuildAndRestore(Predicate<String> deleted) {
    table = IcebergUrl.of(root.resolve("world" + worlds++).resolve("table").toString());
    var world = new World(store, store, root.resolve("world0/state"));
    submit(world, JOB, Mode.APPEND);
    world.runUntil(() -> world.backUp().jobs().stream().anyMatch(job -> !job.steps().isEmpty()));
    var backup = world.backUp();
    world.settle();
    assertThat(seen()).containsExactly(JOB);
    store.list(IcebergUrl.place(table), Integer.MAX_VALUE).stream()
        .map(ObjectInfo::url)
        .filter(deleted)
        .forEach(store::delete);
    FakeTable.append(store, table, "rebuilder");
    world.reported.clear();
    world.restore(backup);
    world.settle();
    return world;
  }

  @Test
  void aTableThatIsDroppedJustAfterAnAnsweredCommitLeavesNoDoubt() {
    World world =
        start(
            FaultyStore.of(
                store,
                (method, url, real) -> {
                  Object result = real.get();
                  if (method.equals("put") && url.endsWith(".json")) {
                    drop();
                  }
                  return result;
                }),
            Mode.APPEND);
    world.settle();
    KnownIssue.shows(
        "drop-before-look-is-unknown",
        "OUTCOME_UNKNOWN",
        () -> assertThat(world.status(JOB).errorCode()).isNotEqualTo("OUTCOME_UNKNOWN"));
  }

  @ParameterizedTest
  @CsvSource({"5,", "60,OUTCOME_UNKNOWN"})
  void soDoesOneThatIsUnreadableForAWhile(int minutes, String code) {
    Map<String, byte[]> damaged = new HashMap<>();
    World world =
        start(
            FaultyStore.of(
                store,
                (method, url, real) -> {
                  Object result = real.get();
                  if (method.equals("put") && url.endsWith(".json")) {
                    damaged.put(url, store.get(url).orElseThrow().bytes());
                    store.put(url, new byte[] {'{'}, Condition.ALWAYS);
                  }
                  return result;
                }),
            Mode.APPEND);
    world.runUntil(
        () -> world.logged(JOB).ending() != null || world.micros() > minutes * 60_000_000L);
    damaged.forEach((url, bytes) -> store.put(url, bytes, Condition.ALWAYS));
    world.settle();
    assertThat(world.status(JOB).errorCode()).isEqualTo(code);
    assertThat(seen()).containsExactly(JOB, "old");
  }
}
