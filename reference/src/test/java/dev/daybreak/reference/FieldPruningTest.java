package dev.daybreak.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.ColumnPruning;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.planner.rewrite.FieldPruning;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.sql.scalar.spark.SparkTypes;
import dev.daybreak.sql.syntax.Language;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which fields a scan reads. One that it leaves out has the type void. */
class FieldPruningTest {
  private static final Type ORDER =
      SqlCompiler.type(
          "STRUCT(id INT, items STRUCT(sku VARCHAR, qty INT)[], notes MAP(VARCHAR, STRUCT(a INT, b INT)))");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
"""
SELECT o.id FROM t | id:int,items:void,notes:void
SELECT o IS NULL FROM t | id:int,items:void,notes:void
SELECT size(o.items) FROM t | id:void,items:array<struct<sku:string,qty:void>>,notes:void
SELECT o.notes['k'].b FROM t ORDER BY o.id | id:int,items:void,notes:map<string,struct<a:void,b:int>>
SELECT pos, i.qty FROM t LATERAL VIEW OUTER posexplode(o.items) e AS pos, i | id:void,items:array<struct<sku:void,qty:int>>,notes:void
SELECT filter(o.items, i -> i.qty > 1)[0].sku FROM t | id:void,items:array<struct<sku:string,qty:int>>,notes:void
SELECT array_distinct(o.items).qty FROM t | id:void,items:array<struct<sku:string,qty:int>>,notes:void
SELECT o.id FROM (SELECT o FROM t LIMIT 1) | id:int,items:array<struct<sku:string,qty:int>>,notes:map<string,struct<a:int,b:int>>
          SELECT o.id, row_number() OVER (ORDER BY o.id) FROM t | id:int,items:array<struct<sku:string,qty:int>>,notes:map<string,struct<a:int,b:int>>
          SELECT o.id FROM (SELECT DISTINCT o FROM t) | id:int,items:array<struct<sku:string,qty:int>>,notes:map<string,struct<a:int,b:int>>
""")
  void readsOnlyWhatCouldShow(String sql, String fields) {
    assertReads(Language.SPARK, sql, fields);
  }

  @Test
  void mapsThatAreConcatenatedAreReadWhole() {
    assertReads(
        Language.DUCKDB,
        "SELECT map_concat(o.notes, o.notes) FROM t",
        "id:void,items:void,notes:map<string,struct<a:int,b:int>>");
  }

  private static void assertReads(Language language, String sql, String fields) {
    var environment = new Environment(Instant.EPOCH, ZoneOffset.UTC, Map.of(), language);
    Select select =
        SqlCompiler.compile(
            sql, Map.of("t", new TableSchema(List.of(new Field("o", ORDER)), 0)), environment);
    Node root =
        FieldPruning.apply(
            ColumnPruning.apply(
                select.root(),
                Nodes.concat(
                    select.columns(), select.order().stream().map(SortKey::symbol).toList())));
    assertThat(
            SparkTypes.name(
                Nodes.find(root, Node.Scan.class).getFirst().columns().getFirst().type()))
        .isEqualTo("struct<" + fields + ">");
  }
}
