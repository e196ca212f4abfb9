package dev.daybreak.coordinator.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.FaultyStore;
import dev.daybreak.coordinator.leader.Moment;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.JobLog;
import dev.daybreak.coordinator.witness.Marking;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.coordinator.witness.Testimony;
import dev.daybreak.coordinator.witness.Witness;
import dev.daybreak.coordinator.witness.WitnessSession;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.S3Settings;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.testkit.EmbeddedS3;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class WitnessWriterTest implements WitnessWriter.Listener {
  private static final int LARGE = 1_000_000;

  private final JobLog log = new JobLog();
  private final List<Boolean> overdue = new ArrayList<>();
  private EmbeddedS3 s3;
  private ObjectStores bucket;
  private String state;
  private WitnessWriter writer;
  private long nanos;
  private long term;

  @BeforeEach
  void start(@TempDir Path folder) {
    s3 = EmbeddedS3.start(folder);
    bucket = ObjectStores.of(new S3Settings(s3.endpoint(), s3.accessKey(), s3.secretKey()));
    state = s3.createBucket("state");
  }

  @AfterEach
  void stop() {
    bucket.close();
    s3.close();
  }

  @Override
  public void witnessed(Testimony testimony) {
    writer.stop();
  }

  @Override
  public void lost(WitnessSession.Standing standing) {
    throw new AssertionError(standing);
  }

  /** A new leader testifies to a change of this size, with a fault on one method's contents. */
  private void lead(int bytes, String slowMethod, FaultyStore.Fault fault)
      throws InterruptedException {
    var members = List.of(new Member("a", "127.0.0.1", 1, 2, 3));
    long epoch = new Witness(bucket, state).join(members, _ -> true).epoch(++term);
    byte[] name = new byte[bytes];
    new Random(term).nextBytes(name);
    var change = new Change.WeightSet(Base64.getEncoder().encodeToString(name), 2);
    log.apply(new Batch(epoch, List.of(change)));
    FaultyStore.Fault ofContents =
        (method, url, real) ->
            method.equals(slowMethod) && url.contains("/testimonies/")
                ? fault.call(method, url, real)
                : real.get();
    var witness = new Witness(FaultyStore.of(bucket, ofContents), state);
    var session =
        new WitnessSession(
            witness,
            new Marking(bucket, witness, state, state + "/mark"),
            epoch,
            () -> new Moment(0, Instant.EPOCH),
            version -> new WitnessSession.Evidence(log.since(version), Map.of()));
    writer = new WitnessWriter(witness, session, new StorePatience(), () -> nanos, this);
    writer.run();
  }

  private Object takesAnHour(Supplier<Object> call) {
    nanos += Duration.ofHours(1).toNanos();
    Object result = call.get();
    overdue.add(writer.isOverdue());
    return result;
  }

  @Test
  void aTestimonyIsNotOverdueWhileItsBytesMove() throws InterruptedException {
    lead(LARGE, "put", (_, _, real) -> takesAnHour(real));
    assertThat(overdue).containsExactly(false);
  }

  @Test
  void norWhileThoseOfThePredecessorsDo() throws InterruptedException {
    lead(LARGE, "none", (_, _, real) -> real.get());
    lead(1, "get", (_, _, real) -> takesAnHour(real));
    assertThat(overdue).containsExactly(false);
  }

  @Test
  void aSmallOneHasNoMoreTime() throws InterruptedException {
    lead(1, "put", (_, _, real) -> takesAnHour(real));
    assertThat(overdue).containsExactly(true);
  }

  @Test
  void sendingTheSameBytesAgainIsNoProgress() throws InterruptedException {
    lead(
        LARGE,
        "put",
        (_, _, real) -> {
          nanos += Duration.ofDays(overdue.size()).toNanos();
          Object result = takesAnHour(real);
          if (overdue.size() < 3) {
            throw new StoreException(StoreException.Kind.GIVEN_UP, "It answered 500.");
          }
          return result;
        });
    assertThat(overdue).containsExactly(false, true, true);
  }

  @Test
  void aLeaderThatHasStoppedLeavesTheLinkToItsSuccessor() throws InterruptedException {
    lead(
        LARGE,
        "put",
        (_, _, real) -> {
          writer.stop();
          return real.get();
        });
    assertThat(new Witness(bucket, state).latest().orElseThrow().number()).isOne();
  }

  /** A folder shows no progress. */
  @Test
  void aCheckpointIsWaitedForInTheEndThoughEachTermBeginsQuickly() {
    var patience = new StorePatience();
    for (int terms = 0; terms < 6; terms++) {
      patience.ranOut(true);
      patience.testified(false, Duration.ZERO);
    }
    assertThat(patience.forTestimony(true)).isGreaterThan(Duration.ofHours(1));
    assertThat(patience.forTestimony(false)).isEqualTo(Watchdog.PATIENCE);

    patience.testified(true, Duration.ofSeconds(1));
    assertThat(patience.forTestimony(true)).isEqualTo(Duration.ofSeconds(66));
  }
}
