package dev.daybreak.worker;

import static dev.daybreak.worker.Arithmetic.expectedSum;
import static dev.daybreak.worker.Orders.BUCKETS;
import static dev.daybreak.worker.Orders.PRODUCER;
import static dev.daybreak.worker.Orders.consume;
import static dev.daybreak.worker.Orders.produce;
import static dev.daybreak.worker.Orders.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.worker.TestPool.Node;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Workers with real sockets and files, under faults. Each test ends in the right sum. */
@Timeout(90)
class WorkerFaultTest {
  private static final List<Range> SECOND_HALF = List.of(new Range(2, 4));

  @TempDir Path dir;
  private TestPool pool;
  private Node holder;
  private Node consumer;

  enum Damage {
    /** SPARK-4105. */
    FLIPPED_BIT,
    /** Delta #91. */
    TRUNCATED,
    /** FLINK-21788 and SPARK-37473. */
    DELETED;

    void applyTo(Path file) throws IOException {
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      switch (this) {
        case FLIPPED_BIT -> Files.write(file, bytes);
        case TRUNCATED -> Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
        case DELETED -> Files.delete(file);
      }
    }
  }

  @BeforeEach
  void produceTwoRuns() throws InterruptedException {
    pool = new TestPool(dir, NodeCredentials.generate());
    holder = pool.start("holder");
    consumer = pool.start("consumer");
    holder.finish(produce(1, 0, 2));
    holder.finish(produce(2, 2, 4));
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  @ParameterizedTest
  @EnumSource
  void aDamagedRunIsLostAloneAndTheConsumerKeepsTheRest(Damage damage) throws Exception {
    damage.applyTo(holder.files().getLast());
    consumer.learnOf(holder);
    consumer.send(consume(100, 0, BUCKETS, 4));
    assertThat(consumer.next(ToLeader.RunsLost.class))
        .isEqualTo(new ToLeader.RunsLost("holder", List.of(run(2, 4))));
    assertThat(consumer.next(ToLeader.InputsMissing.class))
        .isEqualTo(new ToLeader.InputsMissing(100, PRODUCER, SECOND_HALF, List.of()));

    holder.worker.close();
    repairAndFinish(2, 4);
  }

  @ParameterizedTest
  @EnumSource
  void aDamagedLocalRunFailsTheTaskWithoutBlamingTheJob(Damage damage) throws Exception {
    damage.applyTo(holder.files().getLast());
    holder.send(consume(99, 0, BUCKETS, 4));
    assertThat(holder.next(ToLeader.RunsLost.class).runs()).containsExactly(run(2, 4));
    assertThat(holder.next(ToLeader.TaskFailed.class).code()).isEqualTo(ErrorCode.CORRUPT_RUN);

    holder.finish(produce(3, 2, 4));
    holder.finish(consume(100, 0, BUCKETS, 4));
    assertRightSum();
  }

  /** TEZ-3972: the holder is well, and only this consumer hears nothing from it. */
  @Test
  void aPeerThatAcceptsAndSaysNothingIsReported() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Peer cutOff = new Peer("holder", holder.peer.host(), silent.getLocalPort());
      consumer.send(new ToWorker.Holders(PRODUCER, List.of(cutOff)), consume(100, 0, BUCKETS, 4));
      assertThat(consumer.next(ToLeader.InputsMissing.class).unreachable())
          .containsExactly("holder");
    }
    repairAndFinish(0, 4);
  }

  /** CELEBORN-1233. */
  @Test
  void aHolderThatRestartsEmptyOnItsPortIsNotTakenForAnEmptyRun() throws Exception {
    consumer.learnOf(holder);
    consumer.finish(consume(99, 0, 1, 4));
    holder.worker.close();
    for (Path file : holder.files()) {
      Files.delete(file);
    }
    pool.start("holder", holder.worker.address());

    consumer.send(consume(100, 0, BUCKETS, 4));
    assertThat(consumer.next(ToLeader.InputsMissing.class).ranges())
        .containsExactly(new Range(0, 4));
    repairAndFinish(0, 4);
  }

  /** TEZ-3582. */
  @Test
  void aTaskThatThrowsAfterWritingLeavesNoRun() throws Exception {
    pool.arithmetic.afterWriting =
        (_, _) -> {
          throw new StackOverflowError();
        };
    consumer.send(produce(3, 0, 4));
    assertThat(consumer.next(ToLeader.TaskFailed.class).code()).isEqualTo(ErrorCode.INTERNAL_ERROR);
    assertThat(consumer.files()).isEmpty();

    pool.arithmetic.afterWriting = (_, _) -> {};
    consumer.learnOf(holder);
    consumer.finish(consume(100, 0, BUCKETS, 4));
    assertRightSum();
  }

  @Test
  void aDiskThatTakesNoWritesIsTheWorkersFault() throws Exception {
    pool.blockBytes = 0;
    Node broken = pool.start("broken");
    Files.delete(dir.resolve("broken/runs"));
    Files.createFile(dir.resolve("broken/runs"));
    broken.send(produce(3, 0, 4));
    assertThat(broken.next(ToLeader.TaskFailed.class).code()).isEqualTo(ErrorCode.DISK_FAILED);
    broken.learnOf(holder);
    broken.send(consume(99, 0, BUCKETS, 4));
    assertThat(broken.next(ToLeader.TaskFailed.class).code()).isEqualTo(ErrorCode.DISK_FAILED);

    consumer.learnOf(holder);
    consumer.finish(consume(100, 0, BUCKETS, 4));
    assertRightSum();
  }

  private void repairAndFinish(int start, int end) throws InterruptedException {
    Node spare = pool.start("spare");
    spare.finish(produce(3, start, end));
    consumer.learnOf(spare);
    assertThat(consumer.next(ToLeader.TaskFinished.class).task()).isEqualTo(100);
    assertRightSum();
  }

  private void assertRightSum() {
    assertThat(pool.arithmetic.sums.get(100L)).isEqualTo(expectedSum(0, BUCKETS, 4));
  }
}
