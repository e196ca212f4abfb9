package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.coordinator.FakeTable;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.commit.TableCommit;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The table alone stops a second effect, when the pool has forgotten the first. */
class ForgottenCommitsTest {
  private final ObjectStore store = ObjectStores.fromEnvironment();
  @TempDir private Path root;

  @ParameterizedTest
  @CsvSource({
    "s-2_m1x, s-2, false",
    "s-2, s-2_try2_m1x, false",
    "s-10, s-9_m1x, false",
    "s-2_insert2, s-2_m1x, false",
    "s-2_m1x_insert2, s-2_insert2, false",
    "s-2, s-2_try2_m1x_insert2, true",
    "s-9, s-10, true",
    "other-3, s-2, true",
    "reference-99999999-1, reference-11111111-1, true"
  })
  void aStatementCommitsOnlyAfterEarlierOnesOfItsScript(
      String first, String second, boolean commits) {
    String table = IcebergUrl.of(root + "/t");
    FakeTable.append(store, table, first);

    assertThat(FakeTable.append(store, table, second, null))
        .isInstanceOf(commits ? TableCommit.Committed.class : TableCommit.Rejected.class);
    assertThat(FakeTable.jobsIn(store, table)).hasSize(commits ? 2 : 1);
  }

  @Test
  void aLoserWhoseFilesWereSweptWaitsForNoLateRequest() {
    String table = IcebergUrl.of(root + "/t");
    FakeTable.append(store, table, "first");
    var files = FakeTable.overwriting(store, table, "loser");
    store.delete(TableOutput.dataFolder(table, "loser") + "/0.parquet");
    Supplier<TableCommit.Outcome> inherit =
        () ->
            new TableCommit(store, Catalog.NONE, table, "loser", _ -> {})
                .publish(() -> files, TableCommit.Doubt.LIVE);
    assertThat(inherit.get()).isInstanceOf(TableCommit.Unsettled.class);

    FakeTable.append(store, table, "winner");
    assertThat(inherit.get()).isInstanceOf(TableCommit.Rejected.class);
    assertThat(FakeTable.jobsIn(store, table)).containsExactlyInAnyOrder("first", "winner");
  }

  @ParameterizedTest
  @ValueSource(strings = {"script-1_again", "script-2"})
  void norDoesOneWhoseScriptHasCommittedSince(String later) {
    String table = IcebergUrl.of(root + "/t");
    FakeTable.append(store, table, "first");
    var files = FakeTable.overwriting(store, table, "script-1");
    FakeTable.append(store, table, later);
    FakeTable.append(store, table, "other");

    assertThat(
            new TableCommit(store, Catalog.NONE, table, "script-1", _ -> {})
                .publish(() -> files, TableCommit.Doubt.LIVE))
        .isInstanceOfSatisfying(
            TableCommit.Rejected.class,
            end -> assertThat(end.cause().code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
    assertThat(FakeTable.jobsIn(store, table)).containsExactlyInAnyOrder("first", later, "other");
  }

  @Test
  void aKeyOutlivesItsSnapshot() throws IOException {
    String table = IcebergUrl.of(root + "/t");
    assertThat(FakeTable.append(store, table, "first", "monday"))
        .isInstanceOf(TableCommit.Committed.class);
    assertThat(FakeTable.append(store, table, "second", "tuesday"))
        .isInstanceOf(TableCommit.Committed.class);
    TableMetadata both =
        TableMetadataParser.fromJson(Files.readString(root.resolve("t/metadata/v2.metadata.json")));
    Files.writeString(
        root.resolve("t/metadata/v3.metadata.json"),
        TableMetadataParser.toJson(
            TableMetadata.buildFrom(both)
                .removeSnapshots(List.of(both.snapshots().getFirst()))
                .build()));

    assertThat(FakeTable.append(store, table, "repeat", "monday"))
        .isInstanceOf(TableCommit.Rejected.class);
    assertThat(FakeTable.jobsIn(store, table)).containsExactlyInAnyOrder("first", "second");
  }
}
