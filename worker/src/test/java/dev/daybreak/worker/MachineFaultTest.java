package dev.daybreak.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.wire.NodeCredentials;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Errors in a task that are its machine's, and not its job's. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MachineFaultTest {
  @TempDir private Path dir;

  private TestPool throwing(Error error) {
    var pool = new TestPool(dir, NodeCredentials.generate());
    pool.computation =
        (Computation)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Computation.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("run")) {
                    throw error;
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
  void aClassThatStaysBrokenStopsTheWorker() throws InterruptedException {
    var broken = new NoClassDefFoundError("Could not initialize class");
    TestPool pool = throwing(broken);
    TestPool.Node node = pool.start("w");
    node.send(Orders.produce(1, 0, 1));
    assertThatThrownBy(node.worker::awaitClosed).hasCause(broken);
    assertThatThrownBy(pool::close).hasCause(broken);
  }
}
