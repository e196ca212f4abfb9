package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a warehouse keeps beside its tables. Never replace the sample. */
class StoredWarehouseTest {
  private static final Path SAMPLE = Path.of("src/test/resources/stored-warehouse");

  @Test
  void aSavedWarehouseIsReadWhole(@TempDir Path scratch) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.WAREHOUSE, scratch);
        Stream<Path> files = Files.walk(SAMPLE)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = Path.of(rig.folder).resolve(SAMPLE.relativize(file));
        Files.createDirectories(copy.getParent());
        Files.copy(file, copy);
      }

      assertThat(rig.run("SHOW SCHEMAS")).containsExactly("default", "lake", "ops");
      assertThat(rig.run("DESCRIBE SCHEMA ops")).contains("Comment,Nightly");
      assertThat(rig.run("SHOW TABLES IN ops")).containsExactly("ops,lenient,false");
      assertThat(rig.run("SELECT n, ops.twice(2) FROM ops.lenient")).containsExactly(",4");
      assertThat(rig.run("SHOW TBLPROPERTIES ops.lenient")).containsExactly("owner_team,red");

      rig.run("CREATE TABLE ops.dropped (n INT)");
      assertThat(Path.of(rig.folder, "ops/dropped/metadata/v3.metadata.json")).exists();
    }
  }
}
