package dev.daybreak.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.cli.node.PoolConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCommandTest {
  private Path lake;
  private Path config;

  @BeforeEach
  void markAPoolOfAnEarlierRelease(@TempDir Path folder) throws IOException {
    lake = Files.createDirectory(folder.resolve("lake"));
    String pool =
        Files.readString(Path.of("src/test/resources/samples/pool-v1.json"))
            .replace("\"allowed\": []", "\"allowed\": [\"/\", \"%s\"]".formatted(lake));
    config = Files.writeString(folder.resolve("pool.json"), pool);
    Files.setPosixFilePermissions(config, PosixFilePermissions.fromString("rw-r-----"));
    new DiskCommand().mark(null, config);
  }

  @Test
  void thePoolsFileGainsTheIdsOnceAndKeepsTheRest() throws IOException {
    String id = Files.readString(lake.resolve(".daybreak-disk")).strip();
    new DiskCommand().mark(null, config);
    assertThat(PoolConfig.read(config).disks()).isEqualTo(Map.of(lake.toString(), id));
    assertThat(config).content().contains(": \"credentials\"");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(config)))
        .isEqualTo("rw-r-----");
  }

  @Test
  void aMachineThatLacksTheDiskMarksNothing() throws IOException {
    Files.delete(lake.resolve(".daybreak-disk"));
    assertThatThrownBy(() -> new DiskCommand().mark(null, config)).hasMessageContaining("Mount it");
    assertThat(lake).isEmptyDirectory();
  }
}
