package dev.daybreak.coordinator.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.api.JobState;
import dev.daybreak.api.SlotSeconds;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.coordinator.leader.Moment;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Ending;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.S3Settings;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.testkit.EmbeddedS3;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WitnessTest {
  private static final List<Member> MEMBERS = List.of(new Member("a", "127.0.0.1", 1, 2, 3));

  /** The number of the first checkpoint. */
  private static final String RACED = "000000000000502";

  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path state;
  private Witness witness;
  private Generation generation;
  @TempDir private Path mark;
  private Moment now = new Moment(0, Instant.EPOCH);

  /** A leader with its own copy of the log. */
  private final class Leader {
    final JobLog log;
    final long epoch;
    final WitnessSession witnessSession;

    Leader(Witness through, long term, JobLog from) {
      log = JobLog.of(from.since(0));
      epoch = generation.epoch(term);
      witnessSession =
          new WitnessSession(
              through,
              new Marking(store, through, state.toString(), mark.toString()),
              epoch,
              () -> now,
              version -> new WitnessSession.Evidence(log.since(version), Map.of()));
    }

    WitnessSession.Standing weigh(String team) {
      log.apply(new Batch(epoch, List.of(new Change.WeightSet(team, 2))));
      return witnessSession.testify();
    }
  }

  @BeforeEach
  void found() {
    witness = new Witness(store, state.toString());
    generation = witness.join(MEMBERS, _ -> true);
  }

  @Test
  void aGenerationThatWasFoundedBelowABareMountPointIsOverOnceTheStateIsMounted(
      @TempDir Path bare) {
    Generation stray = new Witness(store, bare.toString()).join(MEMBERS, _ -> true);
    assertThat(stray).isNotEqualTo(generation);
    assertThat(witness.isOver(generation)).isFalse();
    assertThat(witness.isOver(stray)).as("another pool's first generation").isTrue();
  }

  @Test
  void aNewGenerationReadsFewTestimoniesAheadOfTheOneThatItTakesIn() {
    Leader leader = elect(1, new JobLog());
    for (int i = 0; i < 100; i++) {
      var _ = leader.weigh("team" + i);
    }
    Generation next = witness.join(MEMBERS, _ -> false);
    var reads = new AtomicInteger();
    ObjectStore failing =
        FaultyStore.of(
            store,
            (method, url, real) -> {
              reads.addAndGet(method.equals("head") ? 1 : 0);
              if (url.endsWith("/witness/000000000000001")) {
                throw new StoreException(StoreException.Kind.TRY_AGAIN, "No answer.");
              }
              return real.get();
            });

    assertThatThrownBy(() -> new Witness(failing, state.toString()).base(next))
        .hasMessage("No answer.");
    assertThat(reads).hasValueLessThan(20);
  }

  private Leader elect(long term, JobLog from) {
    var leader = new Leader(witness, term, from);
    assertThat(leader.witnessSession.testify()).isEqualTo(WitnessSession.Standing.LEADING);
    return leader;
  }

  private Set<String> teamsInANewGeneration() {
    Generation next = witness.join(MEMBERS, _ -> false);
    return JobLog.of(witness.base(next)).settings().weights().keySet();
  }

  @Test
  void aPoolThatIsFoundedWhileAnotherMemberLooksHasLostNothing(@TempDir Path fresh) {
    var founder = new Witness(store, fresh.toString());
    ObjectStore overtaken =
        FaultyStore.of(
            store,
            (_, url, real) -> {
              if (url.endsWith("/generations/")) {
                var _ = founder.base(founder.join(MEMBERS, _ -> true));
              }
              return real.get();
            });
    assertThat(new Witness(overtaken, fresh.toString()).latestUnlessNew()).isPresent();
  }

  @ParameterizedTest
  @CsvSource({
    "takeovers/000000000000001, true",
    "testimonies/000000000000001.ab, true",
    "generations/2026.csv, true",
    "generations/000000000000001, false",
    "takeovers/000000000000002, false",
    "testimonies/000000000000002.ab, false"
  })
  void aStateIsNewUnlessItHasWhatFollowsAFounding(String name, boolean isNew, @TempDir Path bare) {
    store.put(bare.resolve(name).toString(), new byte[0], Condition.ALWAYS);
    var found = new Witness(store, bare.toString());
    if (isNew) {
      assertThat(found.latestUnlessNew()).isEmpty();
    } else {
      assertThatThrownBy(found::latestUnlessNew).hasMessageContaining("are missing");
    }
  }

  @Test
  void aWitnessThatIsBroughtUpToDateLosesEveryJobThatWasRemovedSince() {
    Leader first = elect(1, new JobLog());
    List<String> ids = List.of("old", "later", "kept");
    for (String id : ids) {
      var job = new Submission("", Map.of(), Map.of(), id, false, "a", null, id, null, List.of());
      first.log.apply(
          new Batch(first.epoch, List.of(Change.Submitted.of(id, job, null, Instant.EPOCH))));
    }
    var _ = first.witnessSession.testify();
    // The witness has none of this, as if it had been restored from a backup.
    var ending =
        new Ending(JobState.CANCELLED, null, null, Instant.EPOCH, 0, 0, SlotSeconds.NONE, null);
    for (String id : ids.subList(0, 2)) {
      first.log.apply(
          new Batch(
              first.epoch,
              List.of(
                  new Change.Ended(id, ending),
                  new Change.Cleaned(id),
                  new Change.Removed(List.of(id)))));
    }
    Leader next = elect(2, first.log);
    next.weigh("team");
    witness.prune(next.witnessSession.last());
    assertThat(first.weigh("late")).isEqualTo(WitnessSession.Standing.DEPOSED);

    JobLog base = JobLog.of(witness.base(witness.join(MEMBERS, _ -> false)));
    assertThat(base.jobs().values()).extracting(LoggedJob::id).containsExactly("kept");
    assertThat(base.settings().weights()).containsOnlyKeys("team");
  }

  @Test
  void aLaterLeaderShutsOutAnEarlierOne() {
    Leader first = elect(1, new JobLog());
    first.weigh("kept");
    elect(2, first.log);
    assertThat(first.weigh("late")).isEqualTo(WitnessSession.Standing.DEPOSED);
    assertThat(teamsInANewGeneration()).containsExactly("kept");
  }

  @Test
  void aNewGenerationShutsOutEveryLeaderOfTheOld() {
    Leader old = elect(900, new JobLog());
    assertThat(teamsInANewGeneration()).isEmpty();
    assertThat(witness.isOver(generation)).isTrue();
    assertThat(old.weigh("late")).isEqualTo(WitnessSession.Standing.DEPOSED);
  }

  @Test
  void aLeaderThatLacksAWitnessedChangeDoesNotStart() {
    elect(1, new JobLog()).weigh("kept");
    var forgetful = new Leader(witness, 2, new JobLog());
    assertThat(forgetful.witnessSession.testify()).isEqualTo(WitnessSession.Standing.UNSOUND);
    assertThat(teamsInANewGeneration()).containsExactly("kept");
  }

  @Test
  void aSecondLeaderOfOneTermDoesNotStart() {
    var twin = new Leader(witness, 1, elect(1, new JobLog()).log);
    assertThat(twin.witnessSession.testify()).isEqualTo(WitnessSession.Standing.UNSOUND);
  }

  @Test
  void aLeaderThatSleptThroughPruningIsStillShutOut() {
    Leader sleeper = elect(1, new JobLog());
    Leader next = elect(2, sleeper.log);
    IntStream.range(0, 510).forEach(i -> next.weigh("team" + i));
    witness.prune(next.witnessSession.last());
    assertThat(store.list(state.toString(), 1000)).hasSizeLessThan(20);
    assertThat(sleeper.weigh("late")).isEqualTo(WitnessSession.Standing.DEPOSED);
    assertThat(teamsInANewGeneration()).hasSize(510).doesNotContain("late");
  }

  /** Prunes after this many changes of leader, and lets the oldest be forgotten. */
  private void changeLeader(int times, JobLog from) {
    IntStream.range(2, times + 1).forEach(term -> elect(term, from));
    Leader last = elect(times + 1, from);
    IntStream.range(0, 510).forEach(i -> last.weigh("team" + i));
    witness.prune(last.witnessSession.last());
    witness.forget(witness.oldTakeovers(last.witnessSession.last()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldTakeoversAreForgottenAndALeaderThatSleptThroughThatIsShutOut(boolean suspended) {
    var sleeps = new AtomicBoolean();
    ObjectStore sleepy =
        FaultyStore.of(
            store,
            (_, _, real) -> {
              if (sleeps.getAndSet(false)) {
                changeLeader(2 * Witness.TAKEOVERS_KEPT, new JobLog());
                Duration slept = Witness.TAKEOVER_KEPT_FOR;
                now =
                    suspended
                        ? new Moment(0, now.wall().plus(slept))
                        : new Moment(slept.toMillis() * 1000, now.wall());
              }
              return real.get();
            });
    var sleeper = new Leader(new Witness(sleepy, state.toString()), 1, new JobLog());
    sleeper.witnessSession.testify();
    sleeps.set(true);
    assertThat(sleeper.weigh("late")).isEqualTo(WitnessSession.Standing.DEPOSED);
    assertThat(store.list(state.resolve("takeovers").toString(), 1000))
        .hasSize(Witness.TAKEOVERS_KEPT);
    assertThat(teamsInANewGeneration()).hasSize(510).doesNotContain("late");
  }

  @Test
  void aLeaderWhoseClocksBothStoodStillIsShutOutByTheTakeoversThatAreKept() {
    Leader sleeper = elect(1, new JobLog());
    changeLeader(Witness.TAKEOVERS_KEPT, sleeper.log);
    assertThat(sleeper.weigh("late")).isEqualTo(WitnessSession.Standing.DEPOSED);
  }

  @Test
  void aLeaderThatWinsEveryRaceIsToldToStop() {
    Leader busy = elect(1, new JobLog());
    ObjectStore outrun =
        FaultyStore.of(
            store,
            (method, _, real) -> {
              if (method.equals("put") && !witness.isOver(generation)) {
                busy.weigh("kept");
              }
              return real.get();
            });
    Generation next = new Witness(outrun, state.toString()).join(MEMBERS, _ -> false);
    assertThat(witness.isOver(next)).isFalse();
    assertThat(witness.base(next).settings().weights()).containsOnlyKeys("kept");
  }

  @Test
  void aWriteWhoseReplyIsLostCanBeRepeated() {
    var loseReply = new AtomicBoolean();
    var leader = new Leader(losingAReplyWhen(loseReply), 1, new JobLog());
    leader.witnessSession.testify();
    loseReply.set(true);
    assertThatThrownBy(() -> leader.weigh("a")).isInstanceOf(StoreException.class);
    assertThat(leader.weigh("b")).isEqualTo(WitnessSession.Standing.LEADING);
    assertThat(teamsInANewGeneration()).containsExactly("a", "b");
  }

  @Test
  void aLeaderThatSleptThroughPruningIsNotFooledByItsOwnRepeatedWrite() {
    var loseReply = new AtomicBoolean();
    var sleeper = new Leader(losingAReplyWhen(loseReply), 1, new JobLog());
    sleeper.witnessSession.testify();
    loseReply.set(true);
    assertThatThrownBy(() -> sleeper.weigh("doubtful")).isInstanceOf(StoreException.class);
    Leader next = elect(2, sleeper.log);
    IntStream.range(0, 510).forEach(i -> next.weigh("team" + i));
    witness.prune(next.witnessSession.last());
    loseReply.set(true);
    assertThatThrownBy(() -> sleeper.weigh("late")).isInstanceOf(StoreException.class);
    assertThat(sleeper.witnessSession.testify()).isEqualTo(WitnessSession.Standing.DEPOSED);
  }

  @Test
  void aLeaderThatSleptThroughPruningBeforeItsFirstWriteIsShutOut() {
    Leader first = elect(1, new JobLog());
    var slept = new AtomicBoolean();
    ObjectStore sleepy =
        FaultyStore.of(
            store,
            (method, _, real) -> {
              if (method.equals("put") && !slept.getAndSet(true)) {
                first.weigh("kept");
                Leader third = elect(3, first.log);
                IntStream.range(0, 510).forEach(i -> third.weigh("team" + i));
                witness.prune(third.witnessSession.last());
              }
              return real.get();
            });
    var sleeper = new Leader(new Witness(sleepy, state.toString()), 2, first.log);
    assertThat(sleeper.witnessSession.testify()).isEqualTo(WitnessSession.Standing.DEPOSED);
  }

  @Test
  void nothingIsWitnessedBelowABareMountPoint(@TempDir Path away) throws IOException {
    witness.requireOwner("pool", true);
    Leader leader = elect(1, new JobLog());
    Files.move(state, away.resolve("volume"));
    Files.createDirectory(state);
    assertThatThrownBy(() -> leader.weigh("during")).hasMessageContaining("not mounted");
    assertThat(state).isEmptyDirectory();

    Files.move(away.resolve("volume"), state, StandardCopyOption.REPLACE_EXISTING);
    assertThat(leader.weigh("after")).isEqualTo(WitnessSession.Standing.LEADING);
    assertThat(teamsInANewGeneration()).containsOnly("after", "during");
  }

  @Test
  void aLeaderTestifiesInOneCall() {
    List<String> calls = new ArrayList<>();
    ObjectStore counted =
        FaultyStore.of(
            store,
            (method, _, real) -> {
              calls.add(method);
              return real.get();
            });
    var leader = new Leader(new Witness(counted, state.toString()), 1, new JobLog());
    leader.witnessSession.testify();
    calls.clear();
    leader.weigh("a");
    assertThat(calls).containsExactly("put");
  }

  @Test
  void aBucketsWitnessReadsWholeRecordsAndPrunesItsContents(@TempDir Path folder) {
    elect(1, new JobLog()).weigh("old");
    try (var s3 = EmbeddedS3.start(folder);
        var bucket =
            ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()))) {
      String url = s3.createBucket("state");
      // A bucket used to hold just what a folder does.
      for (ObjectInfo file : store.list(state.toString(), 100)) {
        String key = file.url().substring(state.toString().length());
        bucket.put(url + key, store.get(file.url()).orElseThrow().bytes(), Condition.ALWAYS);
      }
      witness = new Witness(bucket, url);
      generation = witness.join(MEMBERS, _ -> false);
      Leader sleeper = elect(1, JobLog.of(witness.base(generation)));
      Leader next = elect(2, sleeper.log);
      IntStream.range(0, 510).forEach(i -> next.weigh("team" + i));
      witness.prune(next.witnessSession.last());
      assertThat(bucket.list(url + "/testimonies", 1000)).hasSizeLessThan(25);
      assertThat(sleeper.weigh("late")).isEqualTo(WitnessSession.Standing.DEPOSED);
      assertThat(teamsInANewGeneration()).hasSize(511).contains("old");
    }
  }

  @Test
  void aBucketsWitnessThatWasCopiedToFilesIsReadWithoutWhatLosersOffered(@TempDir Path folder) {
    try (var s3 = EmbeddedS3.start(folder.resolve("s3"));
        var bucket =
            ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()))) {
      String url = s3.createBucket("state");
      witness = new Witness(bucket, url);
      generation = witness.join(MEMBERS, _ -> true);
      Leader first = elect(1, new JobLog());
      first.weigh("first");
      generation = witness.join(MEMBERS, _ -> false);
      assertThat(first.weigh("deposed")).isEqualTo(WitnessSession.Standing.DEPOSED);
      Leader second = elect(1, JobLog.of(witness.base(generation)));
      elect(2, second.log).weigh("third");
      assertThat(second.witnessSession.testify()).isEqualTo(WitnessSession.Standing.DEPOSED);

      for (ObjectInfo object : bucket.list(url, 100)) {
        String key = object.url().substring(url.length());
        store.put(
            folder + "/copy" + key,
            bucket.get(object.url()).orElseThrow().bytes(),
            Condition.ALWAYS);
      }
      witness = new Witness(store, folder + "/copy");
      assertThat(teamsInANewGeneration()).containsExactly("first", "third");
    }
  }

  /**
   * Leaves a checkpoint that has beaten a new leader's first testimony, and returns that leader.
   */
  private Leader raceACheckpoint() {
    Leader old = elect(1, new JobLog());
    var job =
        new Submission(
            "SELECT 1", Map.of(), Map.of(), "/out.csv", false, "a", null, null, null, List.of());
    old.log.apply(
        new Batch(old.epoch, List.of(Change.Submitted.of("job", job, null, Instant.EPOCH))));
    for (int i = 0; !old.witnessSession.isCheckpointDue(); i++) {
      old.weigh("team" + i);
    }
    Testimony before = old.witnessSession.last();
    old.weigh("checkpoint");
    var next = new Leader(witness, 2, old.log);
    var loser =
        new Testimony(
            before.number() + 1,
            generation,
            UUID.randomUUID(),
            next.epoch,
            Map.of(),
            next.log.position(),
            before.checkpoint(),
            Blob.of(next.log.since(before.position().version())),
            before.incarnation());
    store.put(contentOfRace("loser"), Stored.encode(loser), Condition.ALWAYS);
    witness.prune(old.witnessSession.last());
    return next;
  }

  private String contentOfRace(String name) {
    return state + "/testimonies/" + RACED + "." + name;
  }

  /** As a bucket's is, once it has been copied to files. */
  private void unnameTheRace() throws IOException {
    unname(Long.parseLong(RACED), "winner");
  }

  private void unname(long number, String content) throws IOException {
    Path claim = state.resolve("witness/%015d".formatted(number));
    Path contents = Files.createDirectories(state.resolve("testimonies"));
    Files.move(claim, contents.resolve(claim.getFileName() + "." + content));
    Files.createFile(claim);
  }

  @Test
  void theContentsOfACopyAreListedOnceForAllItsTestimonies() throws IOException {
    Leader leader = elect(1, new JobLog());
    IntStream.range(0, 50).forEach(i -> leader.weigh("team" + i));
    for (long number = 1; number <= leader.witnessSession.last().number(); number++) {
      unname(number, "winner");
    }
    Generation next = witness.join(MEMBERS, _ -> false);
    var listings = new AtomicInteger();
    ObjectStore counted =
        FaultyStore.of(
            store,
            (method, _, real) -> {
              listings.addAndGet(method.equals("list") ? 1 : 0);
              return real.get();
            });
    assertThat(new Witness(counted, state.toString()).base(next).settings().weights()).hasSize(50);
    assertThat(listings).hasValue(1);
  }

  @Test
  void aCopyThatEndsWithAContestedFoundingIsRestored() throws IOException {
    Leader old = elect(1, new JobLog());
    old.weigh("kept");
    long founded = witness.join(MEMBERS, _ -> false).foundedAt();
    unname(founded, "loser");
    Files.delete(state.resolve("witness/%015d".formatted(founded)));
    assertThat(witness.join(MEMBERS, _ -> false).foundedAt()).isEqualTo(founded);
    unname(founded, "winner");
    assertThat(teamsInANewGeneration()).containsExactly("kept");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopiedCheckpointIsNotMistakenForTheChangesThatLostToIt(boolean last) throws IOException {
    Leader next = raceACheckpoint();
    if (!last) {
      next.witnessSession.testify();
      next.weigh("later");
    }
    unnameTheRace();
    JobLog restored = JobLog.of(witness.base(witness.join(MEMBERS, _ -> false)));
    assertThat(restored.find("job")).isNotNull();
    assertThat(restored.position()).isEqualTo(next.log.position());
  }

  @Test
  void noGenerationBeginsFromChangesWhoseCheckpointIsMissing() throws IOException {
    raceACheckpoint().witnessSession.testify();
    unnameTheRace();
    Files.delete(Path.of(contentOfRace("winner")));
    assertThatThrownBy(this::teamsInANewGeneration).hasMessageContaining("have been deleted");
  }

  private Witness losingAReplyWhen(AtomicBoolean loseReply) {
    ObjectStore faulty =
        FaultyStore.of(
            store,
            (method, _, real) -> {
              Object result = real.get();
              if (method.equals("put") && loseReply.getAndSet(false)) {
                throw new StoreException(StoreException.Kind.DOUBTFUL, "No reply.");
              }
              return result;
            });
    return new Witness(faulty, state.toString());
  }
}
