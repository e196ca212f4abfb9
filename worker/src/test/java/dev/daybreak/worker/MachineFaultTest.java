package dev.daybreak.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.wire.Frames;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.worker.control.Command;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Errors in a task that are its machine's, and not its job's. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MachineFaultTest {
  @TempDir private Path dir;

  private TestPool throwing(Error error) {
    return running(
        _ -> {
          throw error;
        });
  }

  private TestPool running(Function<Command.Work, StageSummary> task) {
    var pool = new TestPool(dir, NodeCredentials.generate());
    pool.computation =
        (Computation)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Computation.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("run")) {
                    return task.apply((Command.Work) arguments[0]);
                  }
                  return method.invoke(pool.arithmetic, arguments);
                });
    return pool;
  }

  @Test
  void aThreadThatCannotStartIsNoLackOfMemory() throws InterruptedException {
    try (TestPool pool = throwing(new OutOfMemoryError("unable to create native thread"))) {
      TestPool.Node node = pool.start("w");
      node.send(Orders.produce(1, 0, 1));
      assertThat(node.next(ToLeader.TaskFailed.class).code()).isEqualTo(ErrorCode.NODE_FAILED);
    }
  }

  @Test
  void aDiskThatTakesNoRunsDoesNotOutlastTheGrace() throws InterruptedException {
    var disk = new Semaphore(0);
    try (var pool = new TestPool(dir, NodeCredentials.generate())) {
      Worker worker = pool.start("w").worker;
      assertTimeoutPreemptively(
          Duration.ofSeconds(40),
          () -> worker.drain(Duration.ofMillis(100), disk::acquireUninterruptibly));
    } finally {
      disk.release();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aWorkerThatPassesItsMemorySaysSoInEachSession() throws InterruptedException {
    try (var pool = new TestPool(dir, NodeCredentials.generate())) {
      pool.memoryBytes = 1 << 20;
      TestPool.Node node = pool.start("w");
      assertThat(node.next(ToLeader.OverMemory.class).excessBytes()).isPositive();
      node.send(new ToWorker.Lead(2));
      node.next(ToLeader.Register.class);
      node.next(ToLeader.Metered.class);
      assertThat(node.next(ToLeader.OverMemory.class).excessBytes()).isPositive();
    }
  }

  @Test
  void aSummaryThatFitsNoMessageIsReportedOnALinkThatStaysOpen() throws InterruptedException {
    String names = "x".repeat(Frames.MAX_MESSAGE_BYTES / 8);
    try (TestPool pool =
        running(
            work -> {
              var result = new StageSummary.Result(work.run().range().start(), 1, names);
              long[] none = new long[Orders.BUCKETS];
              return new StageSummary(none, none, List.of(), List.of(), List.of(), List.of(result));
            })) {
      TestPool.Node node = pool.start("w");
      List<Range> ranges = IntStream.range(0, 9).mapToObj(i -> new Range(i, i + 1)).toList();
      for (Range range : ranges) {
        node.finish(Orders.produce(range.end(), range.start(), range.end()));
      }
      node.send(new ToWorker.Summarize(1, Orders.PRODUCER, ranges));
      assertThat(node.next(ToLeader.SummaryUnsent.class).cause()).contains("limit of 64 MiB");
      node.send(new ToWorker.Summarize(2, Orders.PRODUCER, ranges.subList(0, 1)));
      assertThat(node.next(ToLeader.Summarized.class).request()).isEqualTo(2);
    }
  }

  @Test
  void aClassThatStaysBrokenStopsTheWorker() throws InterruptedException {
    var broken = new NoClassDefFoundError("Could not initialize class");
    TestPool pool = throwing(broken);
    TestPool.Node node = pool.start("w");
    node.send(Orders.produce(1, 0, 1));
    assertThatThrownBy(node.worker::awaitClosed).hasCause(broken);
    assertThatThrownBy(pool::close).hasCause(broken);
  }
}
