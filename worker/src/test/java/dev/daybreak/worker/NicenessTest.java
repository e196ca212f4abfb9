package dev.daybreak.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class NicenessTest {
  private static int nice() throws IOException {
    String stat = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
  }

  @Test
  void onlyItsThreadsAreLoweredAndNoFurtherWhenOneStartsAnother() throws Exception {
    int own = nice();
    try (var threads = Executors.newThreadPerTaskExecutor(Niceness.lowered(3, Thread::new))) {
      int nested = threads.submit(() -> threads.submit(NicenessTest::nice).get()).get();

      assertThat(nested).isEqualTo(Math.min(19, own + 3));
      assertThat(nice()).isEqualTo(own);
    }
  }
}
