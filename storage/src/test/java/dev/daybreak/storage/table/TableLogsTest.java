package dev.daybreak.storage.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.MemoryStore;
import dev.daybreak.storage.Reading;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableLogsTest {
  private static final String ROWS = "n\n1\n";

  @TempDir Path folder;
  private final MemoryStore store = new MemoryStore();

  /** Both locally and in the store. */
  private void write(String name) {
    ObjectStores.fromEnvironment().put(folder + "/" + name, ROWS.getBytes(UTF_8), Condition.ALWAYS);
    store.put("s3://b/" + name, ROWS.getBytes(UTF_8), Condition.ALWAYS);
  }

  private String readRemote(String url) {
    return new Reading(store, TableSpec.of("s3://b/" + url)).csv();
  }

  @ParameterizedTest
  @CsvSource({
    "_delta_log/00000000000000000007.json, Delta Lake",
    ".hoodie/hoodie.properties, Hudi",
    "_spark_metadata/9.compact, Spark streaming",
    "metadata/00001-6f1d3c52-0b7e-4d0a-9a55-1c2f3e4d5a6b.metadata.json, Iceberg",
    "metadata/v3.metadata.json, Iceberg"
  })
  void noUrlReachesTheFilesOfATableWithALog(String entry, String format) throws IOException {
    write("lake/t/" + entry);
    write("lake/t/data/d=1/a.csv");
    write("lake/plain/a.csv");
    for (String url :
        List.of(
            "lake",
            "lake/t",
            "lake/t/",
            "lake/t/data",
            "lake/t/data/d=1/",
            "lake/t/data/d=1/a.csv",
            "lake/t/**/*.csv",
            "lake/t/data/*/*.csv",
            "lake/*/data",
            "**/*.csv")) {
      assertThatThrownBy(() -> Reading.of(folder + "/" + url), url)
          .hasMessageContaining(folder + "/lake/t is a table of " + format);
      assertThatThrownBy(() -> readRemote(url), url)
          .hasMessageContaining("s3://b/lake/t is a table of " + format)
          .hasMessageNotContaining("glob");
    }
    assertThat(readRemote("lake/p*")).isEqualTo(ROWS);

    Files.createSymbolicLink(folder.resolve("day"), folder.resolve("lake/t/data/d=1"));
    Files.createSymbolicLink(folder.resolve("lake/plain/b.csv"), folder.resolve("day/a.csv"));
    for (String url : List.of("day", "lake/plain")) {
      assertThatThrownBy(() -> Reading.of(folder.resolve(url)), url).hasMessageContaining(format);
    }
  }

  @Test
  void anotherFolderNamedMetadataIsNoLog() {
    write("lake/metadata/depots.csv");
    write("lake/metadata/depots.metadata.json");
    write("lake/t/a.csv");
    assertThat(readRemote("lake/t")).isEqualTo(ROWS);
  }

  @Test
  void aFolderAboveMayBeForbiddenButNotOutOfReach() {
    write("lake/t/a.csv");
    failListsAbove(StoreException.Kind.REFUSED);
    assertThat(readRemote("lake/t")).isEqualTo(ROWS);
    write("lake/.hoodie/hoodie.properties");
    assertThatThrownBy(() -> readRemote("lake/t")).hasMessageContaining("Hudi");
    failListsAbove(StoreException.Kind.TRY_AGAIN);
    assertThatThrownBy(() -> readRemote("lake/t")).hasMessageContaining("TRY_AGAIN");
  }

  @Test
  void aLogThatAloneIsClosedCountsUnlessTheFormatIsDeclared() {
    write("lake/t/x/a.csv");
    store.beforeList =
        url -> {
          if (url.equals("s3://b/lake/t/_delta_log/")) {
            throw new StoreException(StoreException.Kind.REFUSED, "denied");
          }
        };
    assertThatThrownBy(() -> readRemote("lake/t/x")).hasMessageContaining("lake/t/_delta_log/");
    var plain =
        new TableSpec("s3://b/lake/t/x", TableFormat.CSV, List.of(), List.of(), TextOptions.NONE);
    assertThat(new Reading(store, plain).csv()).isEqualTo(ROWS);
  }

  @Test
  void aPartitionIsRefusedIfItsTablesTopFolderIsClosed() {
    write("lake/t/d=1/part-0.csv");
    failListsAbove(StoreException.Kind.REFUSED);
    assertThat(readRemote("lake/t/d=1")).isEqualTo(ROWS);
    store.beforeList =
        url -> {
          if (!url.startsWith("s3://b/lake/t/d=1/")) {
            throw new StoreException(StoreException.Kind.REFUSED, "denied");
          }
        };
    assertThatThrownBy(() -> readRemote("lake/t/d=1")).hasMessageContaining("lake/t/_delta_log/");
  }

  @Test
  void keysThatAreRefusedForAMomentHideNoLog() {
    write("lake/t/a.csv");
    write("lake/_delta_log/00000000000000000007.json");
    store.beforeList =
        url -> {
          if (!url.startsWith("s3://b/lake/t/")) {
            throw new StoreException(StoreException.Kind.REFUSED, JobException.BAD_KEYS);
          }
        };
    assertThatThrownBy(() -> readRemote("lake/t")).hasMessageContaining(JobException.BAD_KEYS);
  }

  private void failListsAbove(StoreException.Kind kind) {
    store.beforeList =
        url -> {
          if (!url.startsWith("s3://b/lake/t/")) {
            throw new StoreException(kind, kind.name());
          }
        };
  }

  private void mark(String name, String text) {
    store.put("s3://b/" + name, text.getBytes(UTF_8), Condition.ALWAYS);
  }

  @Test
  void filesThatDatabricksRemovedOrNeverCommittedAreRefused() {
    write("t/d=1/part-0-tid-11-a.csv");
    write("t/d=1/part-0-tid-22-a.csv");
    mark("t/d=1/_started_22", "");
    assertThatThrownBy(() -> readRemote("t"))
        .hasMessageContainingAll("tid-22-a.csv", "never committed");

    mark("t/d=1/_committed_22", "{\"added\":[\"part-0-tid-22-a.csv\"],\"removed\":[]}");
    assertThat(readRemote("t")).hasLineCount(3);

    mark("t/d=1/_committed_22", "{\"added\":[],\"removed\":[\"part-0-tid-11-a.csv\"]}");
    for (String url : List.of("t", "t/d=1", "t/*/*.csv")) {
      assertThatThrownBy(() -> readRemote(url), url)
          .hasMessageContainingAll("tid-11-a.csv", "_committed_22", "replaced");
    }
    assertThat(readRemote("t/*/*-22-*")).hasLineCount(2);

    mark("t/d=1/_committed_22", "{\"added\":[");
    assertThatThrownBy(() -> readRemote("t")).hasMessageContaining("_committed_22");
  }

  @Test
  void aRemovedFileThatIsNamedAloneIsRefused() {
    write("t/part-0-tid-11-a.csv");
    mark("t/_committed_22", "{\"added\":[],\"removed\":[\"part-0-tid-11-a.csv\"]}");
    assertThatThrownBy(() -> readRemote("t/part-0-tid-11-a.csv")).hasMessageContaining("replaced");

    write("t/part-0-tid-22-b.csv");
    assertThat(readRemote("t/part-0-tid-22-b.csv")).hasLineCount(2);
    write("t/part-0-tid-33-c.csv");
    mark("t/_started_33", "");
    assertThatThrownBy(() -> readRemote("t/part-0-tid-33-c.csv"))
        .hasMessageContaining("never committed");
  }

  @Test
  void hudisFilesAreKnownByTheirNames() {
    write("t/5c3f1e2a-1111-2222-3333-444455556666-0_0-21-34_20260101120000000.parquet");
    assertThatThrownBy(() -> readRemote("t")).hasMessageContaining("Hudi");
  }

  @Test
  void aNameThatIsNotUtf8IsGivenAsTheCause() throws IOException, InterruptedException {
    write("t/a.csv");
    // Java has no way to spell such a name.
    Process copy =
        new ProcessBuilder("sh", "-c", "cp a.csv \"$(printf 'caf\\351.csv')\"")
            .directory(folder.resolve("t").toFile())
            .start();
    assertThat(copy.waitFor()).isZero();
    assertThatThrownBy(() -> Reading.of(folder + "/t")).hasMessageContainingAll("caf", "UTF-8");
    assertThat(Reading.of(folder + "/t/a*").csv()).isEqualTo(ROWS);
  }
}
