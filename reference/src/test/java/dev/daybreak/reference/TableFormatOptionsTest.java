package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogPlace;
import dev.daybreak.storage.store.ObjectStores;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableFormatOptionsTest {
  @TempDir Path folder;

  private Path rowsOfTable(String format) {
    Path output = folder.resolve("out.csv");
    try (ObjectStores store = ObjectStores.fromEnvironment()) {
      ReferenceScript.run(
          "CREATE TABLE t USING %s AS SELECT 1 AS n; TABLE t".formatted(format),
          Map.of(),
          output.toString(),
          store,
          TestTable.options()
              .withEnvironment(
                  new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), Language.SPARK))
              .withCatalog(Catalog.at(new CatalogPlace.Folder(folder + "/lake"), store)));
    }
    return output;
  }

  @Test
  void anOptionThatParquetIgnoresIsAccepted() {
    assertThat(rowsOfTable("parquet OPTIONS (header 'true', overwriteSchema 'true')"))
        .hasContent("n\n1\n");
  }

  @Test
  void oneThatCouldChangeTheRowsIsRefused() {
    assertThatThrownBy(() -> rowsOfTable("orc OPTIONS (pathGlobFilter 'a*')"))
        .hasMessageContaining("The table's option");
  }
}
