package dev.daybreak.sql;

import com.google.common.base.Splitter;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.plan.hep.HepPlanner;
import org.apache.calcite.plan.hep.HepProgram;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.RelFactories;
import org.apache.calcite.rel.rules.CoreRules;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.schema.SchemaPlus;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.babel.SqlBabelParserImpl;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.calcite.sql2rel.RelDecorrelator;
import org.apache.calcite.sql2rel.SqlToRelConverter;
import org.apache.calcite.tools.Frameworks;
import org.apache.calcite.tools.Planner;

/**
 * Compares two front ends: Calcite's whole pipeline, and its parser with our binder. The arguments
 * are "calcite" or "binder" and the folder of a night's SQL files, or "show" and a query.
 */
final class PlanningCost {
  private static final String SCANS =
      "scan_id BIGINT,shipment_id BIGINT,hub_id INTEGER,scan_date DATE,scan_time BIGINT,status VARCHAR,weight_g INTEGER,charge DECIMAL";
  private static final Map<String, TableSchema> TABLES =
      Map.of(
          "scans_day",
          schema(SCANS),
          "scans_week",
          schema(SCANS),
          "scans_month",
          schema(SCANS),
          "shipments",
          schema(
              "shipment_id BIGINT,tracking_no VARCHAR,customer_id INTEGER,lane_id INTEGER,service VARCHAR,ship_date DATE,declared_value DECIMAL"),
          "invoices",
          schema("tracking_no VARCHAR,customer_id INTEGER,invoice_date DATE,amount DECIMAL"),
          "customers",
          schema("customer_id INTEGER,customer_name VARCHAR,country VARCHAR"),
          "hubs",
          schema("hub_id INTEGER,hub_code VARCHAR,region VARCHAR"),
          "lanes",
          schema("lane_id INTEGER,origin_hub_id INTEGER,distance_km INTEGER"));

  private PlanningCost() {}

  public static void main(String[] args) throws Exception {
    if (args[0].equals("show")) {
      System.out.print(RelOptUtil.toString(withCalcite(args[1], catalog())));
      return;
    }
    SchemaPlus catalog = args[0].equals("calcite") ? catalog() : null;
    List<String> queries = new ArrayList<>();
    try (Stream<Path> files = Files.list(Path.of(args[1]))) {
      for (Path file : files.sorted().toList()) {
        queries.add(Files.readString(file));
      }
    }
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    for (int count : List.of(24, 80, 80)) {
      long thread = threads.getCurrentThreadCpuTime();
      Duration process = processTime();
      for (String sql : queries.subList(0, count)) {
        if (catalog == null) {
          SqlCompiler.compile(sql, TABLES, Environment.at(Instant.EPOCH));
        } else {
          withCalcite(sql, catalog);
        }
      }
      System.out.printf(
          "%s, %d queries: thread %d ms, process %d ms%n",
          args[0],
          count,
          (threads.getCurrentThreadCpuTime() - thread) / 1_000_000,
          processTime().minus(process).toMillis());
    }
  }

  private static Duration processTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  private static RelNode withCalcite(String sql, SchemaPlus catalog) throws Exception {
    Planner planner =
        Frameworks.getPlanner(
            Frameworks.newConfigBuilder()
                .parserConfig(
                    SqlParser.config()
                        .withParserFactory(SqlBabelParserImpl.FACTORY)
                        .withConformance(SqlConformanceEnum.BABEL)
                        .withCaseSensitive(false))
                .defaultSchema(catalog)
                .sqlToRelConverterConfig(
                    SqlToRelConverter.config()
                        .withExpand(false)
                        .withRelBuilderConfigTransform(builder -> builder.withSimplify(false)))
                .build());
    HepPlanner rules =
        new HepPlanner(
            HepProgram.builder()
                .addRuleCollection(
                    List.of(
                        CoreRules.FILTER_SUB_QUERY_TO_CORRELATE,
                        CoreRules.PROJECT_SUB_QUERY_TO_CORRELATE,
                        CoreRules.JOIN_SUB_QUERY_TO_CORRELATE))
                .build());
    rules.setRoot(planner.rel(planner.validate(planner.parse(sql))).project());
    RelNode plan = rules.findBestExp();
    return RelDecorrelator.decorrelateQuery(
        plan, RelFactories.LOGICAL_BUILDER.create(plan.getCluster(), null));
  }

  private static SchemaPlus catalog() {
    SchemaPlus catalog = Frameworks.createRootSchema(false);
    TABLES.forEach(
        (name, schema) ->
            catalog.add(
                name,
                new AbstractTable() {
                  @Override
                  public RelDataType getRowType(RelDataTypeFactory types) {
                    RelDataTypeFactory.Builder row = types.builder();
                    for (Field field : schema.columns()) {
                      Type type = field.type();
                      SqlTypeName kind = SqlTypeName.valueOf(type.kind().name());
                      (type.scale() > 0
                              ? row.add(field.name(), kind, type.precision(), type.scale())
                              : row.add(field.name(), kind))
                          .nullable(true);
                    }
                    return row.build();
                  }
                }));
    return catalog;
  }

  private static TableSchema schema(String columns) {
    return new TableSchema(
        Splitter.on(',')
            .splitToStream(columns)
            .map(Splitter.on(' ')::splitToList)
            .map(
                parts ->
                    new Field(
                        parts.getFirst(),
                        parts.getLast().equals("DECIMAL")
                            ? Type.decimal(12, 2)
                            : Type.of(Type.Kind.valueOf(parts.getLast()))))
            .toList(),
        0);
  }
}
