package dev.daybreak.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node exits when a thread dies for want of a thread, if its handler gets to hear of that. */
@Timeout(180)
class UncaughtErrorsTest {
  /** Ratis sets its own handler once in a process, so this needs a new one. */
  @Test
  void aCoordinatorLeavesThemToItsProcess(@TempDir Path root) throws Exception {
    Process node =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Node.class.getName(),
                root.toString())
            .redirectErrorStream(true)
            .start();
    try {
      assertThat(new String(node.getInputStream().readAllBytes(), UTF_8))
          .contains("Handled: no thread");
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  static final class Node {
    private Node() {}

    public static void main(String[] args) throws InterruptedException {
      Thread.setDefaultUncaughtExceptionHandler(
          (_, error) -> System.out.println("Handled: " + error.getMessage()));
      try (var cluster = new TestCluster(Path.of(args[0]), false, 1)) {
        cluster.submit("job");
        Thread.ofPlatform()
            .start(
                () -> {
                  throw new OutOfMemoryError("no thread");
                })
            .join();
      } finally {
        Runtime.getRuntime().halt(0);
      }
    }
  }
}
