package dev.daybreak.worker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.task.run.RunFile;
import dev.daybreak.task.run.RunWriter;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SoftIndexTest {
  @Test
  void aDroppedIndexIsReadAgainUnlessItsFileIsDamaged(@TempDir Path folder) throws IOException {
    Path path = folder.resolve("run");
    RunFile run;
    try (var writer = new RunWriter(path)) {
      writer.append(3, 1, new byte[9], 0, 9);
      run = writer.seal(new byte[1]);
    }
    assertThat(new SoftIndex(path, new SoftReference<>(null)).get().index().encode())
        .isEqualTo(run.index().encode());
    Files.write(path, new byte[9]);
    assertThat(new SoftIndex(path, new SoftReference<>(null)).get()).isNull();
  }
}
