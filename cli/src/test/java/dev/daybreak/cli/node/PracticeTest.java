package dev.daybreak.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PracticeTest {
  @TempDir private Path dir;

  @Test
  void anIdleWorkerRunsEveryQueryOverWhatAKilledOneLeft() throws IOException {
    Path folder = Files.createDirectory(dir.resolve("practice"));
    Files.writeString(folder.resolve("clicks.parquet"), "cut short");
    assertThat(new Practice(folder, () -> false, 0).run(List.of(2)))
        .isEqualTo(Practice.queries().size());
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aCoordinatorTakesEveryQueryInUnlessItLeadsAJob() throws IOException {
    Path folder = dir.resolve("practice");
    assertThat(IntakePractice.run(folder, () -> false, 1, 3)).isEqualTo(Practice.queries().size());

    var looks = new AtomicInteger();
    assertThat(IntakePractice.run(folder, () -> looks.incrementAndGet() > 2, 2, 3)).isOne();
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void realWorkEndsItAtTheNextStage() throws IOException {
    var looks = new AtomicInteger();
    var practice = new Practice(dir.resolve("practice"), () -> looks.incrementAndGet() > 1, 1);
    assertThat(practice.run(List.of(2))).isZero();
    assertThat(looks).hasValue(3);
    assertThat(dir).isEmptyDirectory();
  }
}
