package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.submit.RealScripts;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.CountUnit;
import dev.daybreak.plan.table.Doubt;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.plan.table.TextSchema;
import dev.daybreak.planner.Explain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A job that is running during an upgrade is loaded from what the earlier version logged. If this
 * fails, a plan's record has changed: raise the version in {@link Stored}, and save new samples.
 */
class StoredPlansTest {
  private static final Path SAMPLES = Path.of("src/test/resources/stored-v1/plans");

  @ParameterizedTest
  @ValueSource(strings = {"filter", "join", "shared", "union", "window"})
  void aSavedQueryAndItsStepsAreReadWhole(String name) throws IOException {
    readQueryAndSteps(SAMPLES.resolve(name));
  }

  @Test
  void theSecondVersionsOperatorsAndFieldsAreReadWhole() throws IOException {
    Query query = readQueryAndSteps(Path.of("src/test/resources/stored-v2/plans/unnest"));
    assertThat(Nodes.find(query.select().root(), Node.Unnest.class))
        .extracting(Node.Unnest::separator)
        .containsExactly(",");
    assertThat(Explain.of(query)).contains("quotient(", "try_cast(cast(code as VARCHAR), true)");
    Map<String, TableSchema> tables = Maps.transformValues(query.tables(), PinnedTable::schema);
    assertThat(tables.get("waits").units()).isEqualTo(Map.of("took", CountUnit.MILLIS));
    assertThat(tables.get("waits").ofFirstVersion()).isTrue();
    assertThat(tables.get("big").text().doubts().get("kg").extent())
        .isEqualTo(Doubt.Extent.READING);
    assertThat(tables.get("big").text().dateSeparators()).isEqualTo(Map.of("sent", "/"));
    assertThat(tables.get("hubs").text().refusesEmptyEnd()).isTrue();
    assertThat(tables.get("rates").text().refusesOnlyEmpty()).isTrue();
    assertThat(tables.get("rates").text().options().emptyRows())
        .isEqualTo(TextOptions.EmptyRows.SKIP);
  }

  @Test
  void theThirdVersionsStatementsAreReadWhole() throws IOException {
    Query merge = readWhole(Path.of("src/test/resources/stored-v3/query-merge"), Query.class);
    assertThat(Explain.of(merge)).contains("extra");
    Query export = readWhole(Path.of("src/test/resources/stored-v3/query-export"), Query.class);
    assertThat(Explain.of(export)).contains("Recursive", "Unnest", "lambda(");
  }

  @Test
  void whatScansMustCheckOfATextTableIsReadWhole() throws IOException {
    Query query =
        readWhole(Path.of("src/test/resources/stored-v2/query-assumed-commas"), Query.class);
    TextSchema text = query.tables().get("big").schema().text();
    assertThat(text.options().emptyRows()).isEqualTo(TextOptions.EmptyRows.KEEP);
    assertThat(text.doubts().get("sent").extent()).isEqualTo(Doubt.Extent.SPELLING);
    assertThat(text.doubts().get("sent").shape()).isEqualTo("99.99.9999");
    assertThat(text.assumed().shapes()).isEqualTo(Map.of("code", "99999"));
    assertThat(text.assumed().thousandsLike()).containsExactly("kg");
    assertThat(text.assumed().onlyStrings()).containsExactly("id");
    assertThat(text.assumed().withoutStandIns()).containsExactly("code");
    assertThat(text.assumed().otherCommas()).isEqualTo(Map.of("stops", 3));
  }

  /** No release wrote its {@code withOtherCommas}, which is passed over. */
  @Test
  void anEarlierFormOfThatIsStillRead() throws IOException {
    byte[] saved = Files.readAllBytes(Path.of("src/test/resources/stored-v2/query-assumed"));
    TextSchema text = Stored.decode(saved, Query.class).tables().get("big").schema().text();
    assertThat(text.assumed().shapes()).isEqualTo(Map.of("code", "99999"));
    assertThat(text.assumed().thousandsLike()).containsExactly("kg");
  }

  private static Query readQueryAndSteps(Path folder) throws IOException {
    Query query = readWhole(folder.resolve("query"), Query.class);
    assertThat(Explain.of(query)).contains("big");
    List<BlockingCall.LoggedStep> steps = new ArrayList<>();
    do {
      Path file = folder.resolve("step-%02d".formatted(steps.size()));
      steps.add(readWhole(file, BlockingCall.LoggedStep.class));
    } while (steps.getLast().step().remainder() != null);
    assertThat(steps).hasSizeGreaterThan(1);
    return query;
  }

  /** It has {@code t JOIN k USING (id) WHERE try(term::INTERVAL) > INTERVAL 1 DAY}. */
  @Test
  void aSavedQueryFailsOnNoRowThatItsJoinDrops(@TempDir Path root) throws IOException {
    Query saved = readWhole(SAMPLES.resolveSibling("query-guarded-cast"), Query.class);
    Path t = Files.writeString(root.resolve("t.csv"), "id,term\n1,2 days\n2,3 months\n");
    Path k = Files.writeString(root.resolve("k.csv"), "id\n1\n");
    var job =
        new Submission(
            "SELECT id FROM t JOIN k USING (id) WHERE try(term::INTERVAL) > INTERVAL 1 DAY",
            Map.of("t", TableDefinition.of(t.toString()), "k", TableDefinition.of(k.toString())),
            Map.of(),
            root + "/out.csv",
            false,
            "a",
            null,
            null,
            null,
            List.of());
    BlockingCalls calls = RealScripts.in(root).calls();
    var earlier =
        new Query(saved.select(), calls.compile(job, Instant.EPOCH, null).tables(), saved.format());

    var pinned =
        (BlockingCall.Pinned)
            calls.run(new BlockingCall.Pin("job", job, Instant.EPOCH, null, Blob.of(earlier)));

    assertThat(scanFiltersOf(saved)).anyMatch(Failures::mayReject);
    assertThat(scanFiltersOf(pinned.query().decode(Query.class))).noneMatch(Failures::mayReject);
  }

  private static Stream<Expr> scanFiltersOf(Query query) {
    return Nodes.find(query.select().root(), Node.Scan.class).stream()
        .flatMap(scan -> scan.filters().stream());
  }

  /** The codec skips fields that it does not know, so only writing them again shows a loss. */
  static <T> T readWhole(Path file, Class<T> type) throws IOException {
    byte[] saved = Files.readAllBytes(file);
    T value = Stored.decode(saved, type);
    assertThat(Stored.decode(Stored.encode(value), Object.class))
        .as(file.toString())
        .isEqualTo(Stored.decode(saved, Object.class));
    return value;
  }
}
