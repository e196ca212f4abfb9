package dev.daybreak.reference;

import static dev.daybreak.plan.table.TableWrite.Mode.APPEND;
import static dev.daybreak.plan.table.TableWrite.Mode.OVERWRITE;
import static dev.daybreak.plan.table.TableWrite.Mode.OVERWRITE_PARTITIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.commit.TableSweep;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.table.Tables;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Others change a table at a path while a job writes to it. */
class IcebergFolderTest {
  private static final String VERSION = ".metadata.json";

  private TestTable t;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    t = new TestTable(folder.toRealPath());
  }

  @AfterEach
  void stop() {
    t.close();
  }

  private void append(int n) {
    t.write("SELECT %d AS n".formatted(n), APPEND);
  }

  private void drop() {
    t.store.list(t.root.toString(), 1000).forEach(file -> t.store.delete(file.url()));
  }

  private TableOperations operations() {
    return ((HasTableOperations) t.table()).operations();
  }

  /** What Hadoop's catalog writes before it renames that to the next version. */
  private Path temporaryVersion(String name) {
    Path file = t.metadata(name + VERSION);
    TableMetadata next = operations().current().replaceProperties(Map.of("comment", "theirs"));
    TableMetadataParser.write(next, org.apache.iceberg.Files.localOutput(file.toFile()));
    return file;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aVersionThatLandsAfterADropHidesNoNewTable(int commits) {
    append(1);
    append(2);
    Runnable replace =
        () -> {
          drop();
          for (int i = 0; i < commits; i++) {
            append(100 + i);
          }
        };
    assertThatThrownBy(() -> t.writeInterrupted("SELECT 3 AS n", APPEND, VERSION, replace))
        .hasMessageContaining("were deleted while the job ran");
    for (int i = commits; i < 4; i++) {
      append(100 + i);
      // The library goes on to each next number, as Hadoop's catalog does.
      assertThat(t.liveFiles()).hasSize(i + 1);
    }
    assertThat(t.query("FROM t")).containsExactly("100", "101", "102", "103");
  }

  @Test
  void aVersionThatTakesAFreedNumberIsCommittedAgain() {
    append(1);
    t.writeInterrupted(
        "SELECT 2 AS n",
        APPEND,
        VERSION,
        () -> {
          // Other writers need not move the hint, so its condition shows nothing.
          t.table().updateProperties().set("comment", "a").commit();
          t.table().updateProperties().set("comment", "b").commit();
          t.store.delete(t.metadata("v2" + VERSION).toString());
        });
    assertThat(t.query("FROM t")).containsExactly("1", "2");
  }

  @Test
  void onlyATemporaryVersionThatCouldReplaceTheJobsIsDeleted() throws IOException {
    append(1);
    Path stale = temporaryVersion(UUID.randomUUID().toString());
    byte[] content = Files.readAllBytes(stale);
    append(2);
    Files.write(stale, content);
    Path rival = temporaryVersion(UUID.randomUUID().toString());
    append(3);
    assertThat(rival).doesNotExist();
    assertThat(stale).exists();
  }

  @Test
  void aRenameThatComesAfterTheCommitLosesNoRows() {
    append(1);
    Path theirs = temporaryVersion(UUID.randomUUID().toString());
    t.writeInterrupted(
        "SELECT 2 AS n",
        APPEND,
        "version-hint.text",
        // The rename fails if its file is gone, and Hadoop then commits again.
        () -> theirs.toFile().renameTo(t.metadata("v2" + VERSION).toFile()));
    assertThat(t.query("FROM t")).containsExactly("1", "2");
  }

  @Test
  void aTemporaryVersionWhoseNameBeginsWithDigitsIsNoCatalogs() throws IOException {
    append(1);
    Path left = Files.createFile(t.metadata("01599853-c1e4-49ca-873b-05e2e059e47c" + VERSION));
    append(2);
    assertThat(t.query("FROM t")).containsExactly("1", "2");
    assertThat(left).exists();
  }

  @Test
  void twoVersionsOfOneNumberAreRefused() {
    append(1);
    TableMetadata first = operations().current();
    append(2);
    TableMetadataParser.write(
        first, org.apache.iceberg.Files.localOutput(t.metadata("v2.gz" + VERSION).toFile()));
    assertThatThrownBy(() -> t.query("FROM t")).hasMessageContaining("two versions of one number");
    assertThatThrownBy(() -> append(3)).hasMessageContaining("two versions of one number");
  }

  private void overwriteFirstDay(Runnable meanwhile) {
    t.write("FROM (VALUES (1, 1), (2, 2)) v(day, n)", APPEND, "day");
    t.writeInterrupted(
        "SELECT day, n + 10 AS n FROM t WHERE day = 1",
        OVERWRITE_PARTITIONS,
        ".parquet",
        meanwhile);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "NULL::INTEGER", "'a'", "DATE '2026-01-01'", "1.50", "true"})
  void aJobsCommitToThePartitionIsAConflictBehindCommitsToOthers(String value) {
    String own = "SELECT %s AS p, 1 AS n".formatted(value);
    String other = "SELECT %s AS p, 2 AS n".formatted(value.startsWith("NULL") ? "1" : "NULL");
    t.write(own, APPEND, "p");
    t.writeInterrupted(
        other, OVERWRITE_PARTITIONS, ".parquet", () -> t.write(own, OVERWRITE_PARTITIONS));
    Runnable both = () -> List.of(own, other).forEach(sql -> t.write(sql, OVERWRITE_PARTITIONS));
    assertThatThrownBy(() -> t.writeInterrupted(own, OVERWRITE_PARTITIONS, ".parquet", both))
        .hasMessageContaining("another writer changed");
  }

  private DataFile fileOf(int day) {
    return t.liveFiles().stream()
        .filter(file -> file.partition().get(0, Integer.class) == day)
        .findFirst()
        .orElseThrow();
  }

  private void expireAllButTheLast() {
    TableMetadata base = operations().current();
    List<Long> old = List.of(base.currentSnapshot().parentId());
    operations().commit(base, TableMetadata.buildFrom(base).removeSnapshots(old).build());
  }

  @Test
  void aTableThatIsEmptiedWithNoSnapshotIsNotFilledAgain() {
    Runnable replace =
        () -> {
          TableMetadata base = operations().current();
          operations().commit(base, TableMetadata.buildFrom(base).removeRef("main").build());
        };
    assertThatThrownBy(() -> overwriteFirstDay(replace))
        .hasMessageContaining("another writer changed the partitions");
    assertThat(t.query("FROM t")).isEmpty();
  }

  @Test
  void aDeleteThatTheHistoryDoesNotShowIsNotUndone() {
    // No entry says that the file was deleted. The other is listed twice, to keep the count.
    Runnable delete =
        () -> {
          Table table = t.table();
          ManifestFile manifest = table.currentSnapshot().dataManifests(table.io()).getFirst();
          var other = t.metadata("other.avro").toString();
          var writer = ManifestFiles.write(2, table.spec(), table.io().newOutputFile(other), null);
          try (writer) {
            writer.existing(fileOf(2), manifest.snapshotId(), 1, 1L);
            writer.existing(fileOf(2), manifest.snapshotId(), 1, 1L);
          } catch (IOException e) {
            throw new IllegalStateException(e);
          }
          table
              .rewriteManifests()
              .deleteManifest(manifest)
              .addManifest(writer.toManifestFile())
              .commit();
        };
    assertThatThrownBy(() -> overwriteFirstDay(delete))
        .hasMessageContaining("another writer changed the partitions");
  }

  @Test
  void aChangeToAnotherPartitionIsNoConflictThoughTheBaseHasExpired() {
    overwriteFirstDay(
        () -> {
          t.table().newDelete().deleteFile(fileOf(2)).commit();
          expireAllButTheLast();
        });
    assertThat(t.query("FROM t")).containsExactly("1,11");
  }

  @Test
  void aFileThatAnEarlierRunLeftIsNeitherTakenNorReplaced() {
    Path other = t.parquet("SELECT 1 AS n", "n: 1");
    byte[] bytes = t.store.get(other.toString()).orElseThrow().bytes();
    List<String> taken = new ArrayList<>();
    t.writeInterrupted(
        "SELECT 2 AS n",
        APPEND,
        ".parquet",
        url -> {
          taken.add(url);
          t.store.put(url, bytes, Condition.IF_ABSENT);
        });
    assertThat(t.query("FROM t")).containsExactly("2");
    assertThat(Path.of(taken.getFirst())).hasBinaryContent(bytes);
  }

  @Test
  void namesThatSqlTellsApartAreTwoColumns() {
    t.write("SELECT 1 AS \"sinir\", 2 AS \"sınır\"", APPEND);
    t.write("SELECT 4 AS \"sınır\", 3 AS \"SINIR\"", APPEND);
    assertThat(t.query("FROM t")).containsExactly("1,2", "3,4");
    assertThat(t.query("SELECT \"sınır\" FROM t")).containsExactly("2", "4");
  }

  @Test
  void theFilesOfATableThatWasNeverCommittedAreNotReadAsPlainOnes() {
    append(1);
    t.store.list(t.metadata("").toString(), 100).forEach(file -> t.store.delete(file.url()));
    assertThat(t.metadata("").toFile().delete()).isTrue();
    assertThatThrownBy(() -> new Tables(t.store).pin(TableSpec.of(t.root.toString())))
        .hasMessageContaining("is named as a data file of an Iceberg table");
  }

  @Test
  void newFilesAreNamedAsTheTableIs() {
    append(1);
    TableMetadata base = operations().current();
    operations().commit(base, base.updateLocation("file:" + t.root));
    append(2);
    assertThat(t.table().currentSnapshot().manifestListLocation()).startsWith("file:");
    assertThat(t.liveFiles()).filteredOn(file -> file.location().startsWith("file:")).hasSize(1);
    assertThat(t.query("FROM t")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSweepKeepsFilesThatOnlyAnOlderSnapshotHas(boolean unreadable) throws IOException {
    // A table would name the job that created it.
    t.write("SELECT 0 AS n WHERE false", APPEND);
    append(1);
    Path file = Path.of(t.liveFiles().getFirst().location());
    long own = t.table().currentSnapshot().snapshotId();
    t.table().rewriteManifests().clusterBy(_ -> 1).commit();
    Path list = Path.of(t.table().currentSnapshot().manifestListLocation());
    t.table().newDelete().deleteFile(file.toString()).commit();
    t.table().expireSnapshots().expireSnapshotId(own).commit();
    if (unreadable) {
      Files.write(list, new byte[1]);
    }
    String job = file.getParent().getFileName().toString();
    new TableSweep(t.store, Catalog.NONE, t.url(), job, _ -> {}).discard();
    assertThat(file).exists();
  }

  @Test
  void aVersionThatLandsAfterADropIsNotLeftForOtherEngines() {
    append(1);
    assertThatThrownBy(() -> t.writeInterrupted("SELECT 2 AS n", APPEND, VERSION, this::drop))
        .hasMessageContaining("were deleted while the job ran");
    assertThat(t.store.list(t.root.toString(), 100)).isEmpty();
  }

  /** Leaves the version 2 of a table that has been dropped, and returns the job that made it. */
  private String leaveStray() {
    append(1);
    append(2);
    String job = t.table().currentSnapshot().summary().get("daybreak.job-id");
    String stray = t.metadata("v2" + VERSION).toString();
    byte[] bytes = t.store.get(stray).orElseThrow().bytes();
    drop();
    t.store.put(stray, bytes, Condition.IF_ABSENT);
    return job;
  }

  @Test
  void aLateDeleteOfSuchAVersionSparesTheOneThatHasReplacedIt() {
    String job = leaveStray();
    ObjectStore late =
        t.storeThatFirst(
            (method, url) -> {
              if (method.equals("delete") && url.endsWith(VERSION)) {
                TestTable.aside(() -> List.of(10, 11).forEach(this::append));
              }
            });
    new TableSweep(late, Catalog.NONE, t.url(), job, _ -> {}).discard();
    assertThat(t.metadata("v2" + VERSION)).exists();
    assertThat(t.query("FROM t")).containsExactly("10", "11");
  }

  @Test
  void aStoreThatDeletesOnNoConditionIsSentNoDeleteOfAVersion() {
    String job = leaveStray();
    var careless =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  if (!method.getName().equals("delete")) {
                    return method.invoke(t.store, arguments);
                  }
                  t.store.delete((String) arguments[0]);
                  return null;
                });
    new TableSweep(careless, Catalog.NONE, t.url(), job, _ -> {}).discard();
    assertThat(t.store.list(t.root.toString(), 100)).allMatch(file -> file.url().endsWith(VERSION));
    assertThat(t.metadata("v2" + VERSION)).exists();
    append(10);
    assertThat(t.query("FROM t")).containsExactly("10");
  }

  @Test
  void aVersionThatCouldNotBeDeletedIsCoveredByTheNewTable() {
    leaveStray();
    append(10);
    assertThat(t.liveFiles()).hasSize(1);
    append(11);
    assertThat(t.query("FROM t")).containsExactly("10", "11");
  }

  /** Replaces a day's file by a copy, as a compaction does. */
  private void compact(int day) {
    DataFile old = fileOf(day);
    Table table = t.table();
    Path copy = t.parquet("FROM '%s'".formatted(old.location()), "day: 1, n: 2");
    DataFile packed = t.dataFile(table, copy).withPartition(old.partition()).build();
    table
        .newRewrite()
        .validateFromSnapshot(table.currentSnapshot().snapshotId())
        .deleteFile(old)
        .addFile(packed)
        .commit();
  }

  private void appendTo(int day) {
    t.write("SELECT %d AS day, 5 AS n".formatted(day), APPEND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCompactionIsNoConflict(boolean baseExpires) {
    overwriteFirstDay(
        () -> {
          compact(1);
          if (baseExpires) {
            expireAllButTheLast();
          }
          appendTo(2);
          compact(1);
        });
    assertThat(t.query("FROM t")).containsExactly("1,11", "2,2", "2,5");
  }

  @Test
  void aCompactionIsNoConflictForAWholeOverwrite() {
    t.write("FROM (VALUES (1, 1), (2, 2)) v(day, n)", APPEND, "day");
    t.writeInterrupted("SELECT day, n + 10 AS n FROM t", OVERWRITE, ".parquet", () -> compact(1));
    assertThat(t.query("FROM t")).containsExactly("1,11", "2,12");
  }

  @ParameterizedTest
  @ValueSource(strings = {"compacted", "base expires", "its own expires", "compacted first"})
  void rowsThatAnotherWriterAddsAreNeverOverwritten(String then) {
    Runnable add =
        () -> {
          if (then.equals("compacted first")) {
            compact(1);
          }
          appendTo(1);
          switch (then) {
            case "compacted" -> compact(1);
            case "base expires" -> expireAllButTheLast();
            case "its own expires" -> {
              compact(1);
              expireAllButTheLast();
            }
            default -> {}
          }
        };
    assertThatThrownBy(() -> overwriteFirstDay(add))
        .hasMessageContaining("another writer changed the partitions");
    assertThat(t.query("FROM t")).containsExactly("1,1", "1,5", "2,2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRollbackIsAConflictOnlyIfItChangesTheJobsRows(int day) {
    t.write("FROM (VALUES (1, 1), (2, 2)) v(day, n)", APPEND, "day");
    long first = t.table().currentSnapshot().snapshotId();
    appendTo(day);
    Throwable failure =
        catchThrowable(
            () ->
                t.writeInterrupted(
                    "SELECT day, n + 10 AS n FROM t WHERE day = 1",
                    OVERWRITE_PARTITIONS,
                    ".parquet",
                    () -> t.table().manageSnapshots().rollbackTo(first).commit()));
    assertThat(failure != null).isEqualTo(day == 1);
    assertThat(t.query("FROM t")).containsExactly(day == 1 ? "1,1" : "1,11", "2,2");
  }

  @Test
  void aSweepKeepsFilesThatOnlyACherryPickedSnapshotHas() {
    append(1);
    long first = t.table().currentSnapshot().snapshotId();
    append(2);
    Snapshot own = t.table().currentSnapshot();
    String job = own.summary().get("daybreak.job-id");
    DataFile file =
        t.liveFiles().stream()
            .filter(each -> each.location().contains(job))
            .findFirst()
            .orElseThrow();
    t.table().manageSnapshots().rollbackTo(first).commit();
    append(3);
    t.table().manageSnapshots().cherrypick(own.snapshotId()).commit();
    t.table().newDelete().deleteFile(file).commit();
    TableMetadata base = operations().current();
    operations()
        .commit(
            base, TableMetadata.buildFrom(base).removeSnapshots(List.of(own.snapshotId())).build());
    new TableSweep(t.store, Catalog.NONE, t.url(), job, _ -> {}).discard();
    assertThat(Path.of(file.location())).exists();
  }
}
