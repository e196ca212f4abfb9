package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.planner.cost.Estimator;
import dev.daybreak.planner.rewrite.FieldPruning;
import dev.daybreak.planner.stage.Sizing;
import dev.daybreak.planner.stage.TableUses;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlCompiler;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which scans may be served by an exchange that other jobs share. */
class SharedScanTypesTest {
  private static TableSchema schemaWith(String type) {
    return new TableSchema(List.of(new Field("p", SqlCompiler.type(type))), 0);
  }

  /** A view of 0.4.0 reads nested JSON in other types than its table has. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "STRUCT(a DATE, b DATE) | p | 1",
        "STRUCT(a DATE, b DATE) | p.b | 1",
        "STRUCT(a DATE, b VARCHAR) | p.b | 0",
        "STRUCT(b DATE, a DATE) | p.b | 0"
      })
  void onlyOneThatReadsTheTablesOwnTypes(String scanned, String used, int uses) {
    var files = List.of(new PinnedFile("s3://lake/1.json", 1L << 34, "tag"));
    var table = new PinnedTable(schemaWith("STRUCT(a DATE, b DATE)"), files, 1L << 28, Map.of());
    Node root =
        FieldPruning.apply(
            SqlCompiler.compile(
                    "SELECT %s FROM t".formatted(used),
                    Map.of("t", schemaWith(scanned)),
                    Environment.at(Instant.EPOCH))
                .root());
    assertThat(TableUses.of(root, new Estimator(Map.of("t", table), root), Sizing.DEFAULT))
        .hasSize(uses);
  }
}
