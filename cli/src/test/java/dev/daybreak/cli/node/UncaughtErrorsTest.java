package dev.daybreak.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.crashes.WorkMarks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class UncaughtErrorsTest {
  @ParameterizedTest
  @CsvSource({"Java heap space,true", "unable to create native thread,false"})
  void aSecondThreadThatLacksHeapLetsTheFirstRunTheHook(
      String lack, boolean hooked, @TempDir Path dir) throws Exception {
    Files.createDirectory(WorkMarks.underWay(dir));
    List<String> command = new ArrayList<>(CrashMain.coordinatorHooks(dir));
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx32m", "-XX:+ExitOnOutOfMemoryError"));
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), Node.class.getName(), lack));
    assertThat(new ProcessBuilder(command).start().waitFor()).isNotZero();
    assertThat(Files.exists(WorkMarks.atCrash(dir))).isEqualTo(hooked);
  }

  /** Its JVM comes to the hook only once another thread has gone as far as it can. */
  static final class Node {
    private Node() {}

    public static void main(String[] args) throws InterruptedException {
      UncaughtErrors.install();
      Thread second =
          Thread.ofPlatform()
              .start(
                  () -> {
                    throw new OutOfMemoryError(args[0]);
                  });
      while (second.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(10);
      }
      System.out.println(new byte[1 << 30].length);
    }
  }
}
