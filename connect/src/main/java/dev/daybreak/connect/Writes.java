package dev.daybreak.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.connect.plan.Messages;
import dev.daybreak.connect.plan.PlanText;
import dev.daybreak.connect.plan.Trees;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.script.Exports;
import dev.daybreak.sql.FileTables;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.TypeName;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Expression.UnresolvedAttribute;
import org.apache.spark.connect.proto.MergeAction;
import org.apache.spark.connect.proto.MergeIntoTableCommand;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.WriteOperation;
import org.apache.spark.connect.proto.WriteOperationV2;

/** Writes the statement for each of {@code write}, {@code writeTo} and {@code mergeInto}. */
record Writes(Statements statements, String operation) {
  static final String OVERWRITE_MODE = "spark.sql.sources.partitionOverwriteMode";

  /**
   * Options that change no row of a table. A null is refused as it is written, and columns go by
   * name.
   */
  private static final Pattern ONLY_TUNE =
      Pattern.compile(
          "(?i)fanout-enabled|check-(nullability|ordering)|distribution-mode|use-table-distribution-and-ordering|target-file-size-bytes|advisory-partition-size|compression(-codec|-level)?|maxRecordsPerFile");

  private static final Pattern MERGES_SCHEMA = Pattern.compile("(?i)merge-?schema");

  String queryOf(Relation input) {
    return PlanText.query(new Preparation(statements).of(input), PlanText.Form.TABLE);
  }

  private String namedRowsOf(Relation input) {
    return PlanText.query(new Preparation(statements).of(input), PlanText.Form.NAMED);
  }

  Statements.Order of(WriteOperation write) {
    Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    options.putAll(write.getOptionsMap());
    String overwriteMode = options.remove("partitionOverwriteMode");
    String format = Names.fold(write.getSource());
    String path = write.hasPath() ? write.getPath() : options.get("path");
    boolean inserts =
        write.getTable().getSaveMethod()
            == WriteOperation.SaveTable.TableSaveMethod.TABLE_SAVE_METHOD_INSERT_INTO;
    boolean savesIceberg =
        !write.hasTable() && format.equals("iceberg") && path != null && !path.contains("/");
    boolean icebergDynamic =
        (inserts || savesIceberg) && "dynamic".equalsIgnoreCase(options.remove("overwrite-mode"));
    boolean byPosition =
        inserts
            || format.equals("noop")
            || (format.equals("csv")
                && !write.hasTable()
                && !Boolean.parseBoolean(options.get("header")));
    String rows = byPosition ? queryOf(write.getInput()) : namedRowsOf(write.getInput());
    String sql;
    if (format.equals("noop")) {
      sql = "SELECT count(*) FROM (" + rows + ")";
    } else if (inserts) {
      requireNone(options);
      sql =
          "INSERT %s TABLE %s %s"
              .formatted(
                  overwrites(write) ? "OVERWRITE" : "INTO",
                  Sql.name(write.getTable().getTableName()),
                  rows);
    } else if (write.hasTable()) {
      sql = saveAsTable(write, options, rows);
    } else if (path == null) {
      throw Messages.unsupported("A write in the format %s with no path".formatted(format));
    } else if (savesIceberg
        && (overwrites(write) || write.getMode() == WriteOperation.SaveMode.SAVE_MODE_APPEND)) {
      options.remove("path");
      requireNone(options);
      sql =
          widening(path, write.getInput(), options)
              + "INSERT %s TABLE %s BY NAME %s"
                  .formatted(overwrites(write) ? "OVERWRITE" : "INTO", Sql.name(path), rows);
    } else {
      options.remove("path");
      sql = export(write, path, options, rows);
    }
    // A table has Iceberg's option in place of Spark's, and only insertInto heeds the session.
    String mode =
        icebergDynamic
            ? "dynamic"
            : savesIceberg ? "static" : write.hasTable() ? null : overwriteMode;
    return new Statements.Order(sql, mode == null ? Map.of() : Map.of(OVERWRITE_MODE, mode), null);
  }

  private static boolean overwrites(WriteOperation write) {
    return write.getMode() == WriteOperation.SaveMode.SAVE_MODE_OVERWRITE;
  }

  private String export(
      WriteOperation write, String path, Map<String, String> options, String rows) {
    if (Names.fold(write.getSource()).matches("delta|hudi|iceberg|jdbc|xml")) {
      throw Messages.unsupported(
          "Writing the format %s to a path (save an Iceberg table by its name)"
              .formatted(write.getSource()));
    }
    // Spark passes over clusterBy for a folder.
    if (write.hasBucketBy()) {
      throw Messages.unsupported("For a folder, bucketBy (use saveAsTable)");
    }
    if (isOnePartition(write.getInput())) {
      options.put(Exports.ONE_FILE, "true");
    }
    switch (write.getMode()) {
      case SAVE_MODE_OVERWRITE -> {}
      case SAVE_MODE_APPEND ->
          options.put(
              Exports.APPEND,
              UUID.nameUUIDFromBytes((statements.session.id + operation).getBytes(UTF_8))
                  .toString());
      case SAVE_MODE_IGNORE -> options.put(Exports.IF_EXISTS, "ignore");
      default -> options.put(Exports.IF_EXISTS, "error");
    }
    return "INSERT OVERWRITE DIRECTORY %s USING %s%s%s %s"
        .formatted(
            Sql.text(path),
            write.hasSource() ? Sql.keyword(write.getSource()) : "parquet",
            Sql.properties("OPTIONS", options),
            listed(" PARTITIONED BY ", write.getPartitioningColumnsList()),
            rows);
  }

  /**
   * Programs count on the one file of {@code coalesce(1)}, which later steps of single rows keep.
   */
  private static boolean isOnePartition(Relation last) {
    return switch (last.getRelTypeCase()) {
      case REPARTITION -> last.getRepartition().getNumPartitions() == 1;
      case REPARTITION_BY_EXPRESSION -> last.getRepartitionByExpression().getNumPartitions() == 1;
      default -> Messages.inputOf(last) instanceof Relation input && isOnePartition(input);
    };
  }

  private String saveAsTable(WriteOperation write, Map<String, String> options, String rows) {
    String table = write.getTable().getTableName();
    if (write.getMode() == WriteOperation.SaveMode.SAVE_MODE_APPEND
        && new CatalogCalls(statements, "").exists(table)) {
      if (options.remove("path") instanceof String path) {
        requireLocation(table, path);
      }
      requireNone(options);
      String widening = widening(table, write.getInput(), options);
      if (widening.isEmpty() && !write.getSource().matches("(?i)|iceberg|delta")) {
        requireAllColumns(write.getInput(), table);
      }
      return widening + "INSERT INTO TABLE %s BY NAME %s".formatted(Sql.name(table), rows);
    }
    if (overwrites(write)) {
      // The table is replaced, schema and all.
      options.remove("overwriteSchema");
    } else if (write.getMode() == WriteOperation.SaveMode.SAVE_MODE_APPEND
        && !options.containsKey("path")) {
      // Another writer may create the table first.
      options.put(CatalogStatement.CreateTable.APPEND, "true");
    }
    return (overwrites(write)
            ? "CREATE OR REPLACE TABLE "
            : write.getMode() == WriteOperation.SaveMode.SAVE_MODE_IGNORE
                ? "CREATE TABLE IF NOT EXISTS "
                : "CREATE TABLE ")
        + Sql.name(table)
        + using(write.hasSource() || !options.containsKey("path") ? write.getSource() : "parquet")
        + Sql.properties("OPTIONS", withoutTuning(options))
        + listed(" PARTITIONED BY ", write.getPartitioningColumnsList())
        + listed(" CLUSTER BY ", write.getClusteringColumnsList())
        + (write.hasBucketBy()
            ? listed(" CLUSTERED BY ", write.getBucketBy().getBucketColumnNamesList())
                + listed(" SORTED BY ", write.getSortColumnNamesList())
                + " INTO %d BUCKETS".formatted(write.getBucketBy().getNumBuckets())
            : "")
        + " AS "
        + rows;
  }

  private void requireLocation(String table, String path) {
    String wanted = FileTables.located(path).replaceFirst("/+$", "");
    // An external table is described as a view of its files.
    Pattern place = Pattern.compile(Pattern.quote(wanted) + "/*('|$)");
    if (statements.ask("DESCRIBE TABLE EXTENDED " + Sql.name(table)).stream()
        .noneMatch(row -> place.matcher(String.valueOf(row.get(1))).find())) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "The table %s does not lie at %s.".formatted(table, path));
    }
  }

  /**
   * An insert by name would fill a missing column with nulls, which Spark's append to a table of
   * plain files refuses.
   */
  private void requireAllColumns(Relation input, String table) {
    int wanted = fieldsOf(table).size();
    int given =
        statements.schemaOf(new Preparation(statements).of(input)).getStruct().getFieldsCount();
    if (given != wanted) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          "The table %s has %d columns, and the DataFrame %d.".formatted(table, wanted, given));
    }
  }

  private List<DataType.StructField> fieldsOf(String table) {
    Relation target =
        Relation.newBuilder()
            .setRead(
                Read.newBuilder()
                    .setNamedTable(Read.NamedTable.newBuilder().setUnparsedIdentifier(table)))
            .build();
    return statements.schemaOf(target).getStruct().getFieldsList();
  }

  Statements.Order of(WriteOperationV2 write) {
    String table = Sql.name(write.getTableName());
    String rows = namedRowsOf(write.getInput());
    String definition =
        table
            + using(write.getProvider())
            + Sql.properties("OPTIONS", withoutTuning(write.getOptionsMap()))
            + (write.getPartitioningColumnsCount() == 0
                ? ""
                : write.getPartitioningColumnsList().stream()
                    .map(Writes::partition)
                    .collect(Collectors.joining(", ", " PARTITIONED BY (", ")")))
            + listed(" CLUSTER BY ", write.getClusteringColumnsList())
            + Sql.properties("TBLPROPERTIES", write.getTablePropertiesMap())
            + " AS "
            + rows;
    String sql =
        switch (write.getMode()) {
          case MODE_CREATE -> "CREATE TABLE " + definition;
          case MODE_REPLACE -> "REPLACE TABLE " + definition;
          case MODE_CREATE_OR_REPLACE -> "CREATE OR REPLACE TABLE " + definition;
          case MODE_APPEND -> "INSERT INTO TABLE %s BY NAME %s".formatted(table, rows);
          case MODE_OVERWRITE_PARTITIONS ->
              "INSERT OVERWRITE TABLE %s BY NAME %s".formatted(table, rows);
          case MODE_OVERWRITE ->
              "INSERT INTO TABLE %s BY NAME REPLACE WHERE %s %s"
                  .formatted(table, PlanText.value(write.getOverwriteCondition()), rows);
          case MODE_UNSPECIFIED, UNRECOGNIZED -> throw Messages.unsupported(write.getMode());
        };
    if (sql.startsWith("INSERT")) {
      boolean dynamic = write.getMode() == WriteOperationV2.Mode.MODE_OVERWRITE_PARTITIONS;
      requireNone(
          Maps.filterKeys(
              write.getOptionsMap(),
              name -> !(dynamic && name.equalsIgnoreCase("overwrite-mode"))));
      sql = widening(write.getTableName(), write.getInput(), write.getOptionsMap()) + sql;
    }
    return new Statements.Order(
        sql,
        write.getMode() == WriteOperationV2.Mode.MODE_OVERWRITE_PARTITIONS
            ? Map.of(OVERWRITE_MODE, "dynamic")
            : Map.of(),
        null);
  }

  private static String partition(org.apache.spark.connect.proto.Expression field) {
    return switch (field.getExprTypeCase()) {
      case UNRESOLVED_ATTRIBUTE -> Sql.name(field.getUnresolvedAttribute().getUnparsedIdentifier());
      case LITERAL -> Integer.toString(field.getLiteral().getInteger());
      case UNRESOLVED_FUNCTION ->
          field.getUnresolvedFunction().getArgumentsList().stream()
              .map(Writes::partition)
              .collect(
                  Collectors.joining(
                      ", ",
                      Sql.keyword(field.getUnresolvedFunction().getFunctionName()) + "(",
                      ")"));
      default -> throw Messages.unsupported("A partitioning that is no column or transform");
    };
  }

  Statements.Order of(MergeIntoTableCommand merge) {
    Relation source = merge.getSourceTablePlan();
    List<String> parts =
        Trees.partsOf(
            source.hasSubqueryAlias()
                ? source.getSubqueryAlias().getAlias()
                : source.getRead().getNamedTable().getUnparsedIdentifier());
    String alias = Sql.word(parts.getLast().isEmpty() ? "#source" : parts.getLast());
    Function<org.apache.spark.connect.proto.Expression, String> value =
        written ->
            PlanText.value(
                (org.apache.spark.connect.proto.Expression)
                    Messages.rewrite(
                        written,
                        part ->
                            part instanceof UnresolvedAttribute column && column.hasPlanId()
                                ? ofSide(
                                    column, source, alias, Sql.name(merge.getTargetTableName()))
                                : part));
    var sql =
        new StringBuilder(
            "MERGE %sINTO %s USING (%s) AS %s ON %s"
                .formatted(
                    merge.getWithSchemaEvolution() ? "WITH SCHEMA EVOLUTION " : "",
                    Sql.name(merge.getTargetTableName()),
                    queryOf(source),
                    alias,
                    value.apply(merge.getMergeCondition())));
    merge
        .getMatchActionsList()
        .forEach(action -> sql.append(rule("MATCHED", action.getMergeAction(), value)));
    merge
        .getNotMatchedActionsList()
        .forEach(action -> sql.append(rule("NOT MATCHED", action.getMergeAction(), value)));
    merge
        .getNotMatchedBySourceActionsList()
        .forEach(
            action -> sql.append(rule("NOT MATCHED BY SOURCE", action.getMergeAction(), value)));
    return Statements.Order.of(sql.toString());
  }

  /** In a merge, {@code df.x} must be a column of the source itself. */
  private static UnresolvedAttribute ofSide(
      UnresolvedAttribute column, Relation source, String alias, String target) {
    if (column.getPlanId() != source.getCommon().getPlanId()
        && !(source.hasSubqueryAlias()
            && column.getPlanId()
                == source.getSubqueryAlias().getInput().getCommon().getPlanId())) {
      throw Messages.unsupported(
          "In mergeInto, a column of a DataFrame other than the source (write col(\"%s.x\"))"
              .formatted(target));
    }
    return UnresolvedAttribute.newBuilder()
        .setUnparsedIdentifier(alias + "." + column.getUnparsedIdentifier())
        .build();
  }

  private static String rule(
      String rows,
      MergeAction action,
      Function<org.apache.spark.connect.proto.Expression, String> value) {
    List<String> columns =
        action.getAssignmentsList().stream()
            .map(
                each ->
                    Sql.name(
                        each.getKey().hasExpressionString()
                            ? each.getKey().getExpressionString().getExpression()
                            : each.getKey().getUnresolvedAttribute().getUnparsedIdentifier()))
            .toList();
    List<String> values =
        action.getAssignmentsList().stream().map(each -> value.apply(each.getValue())).toList();
    return " WHEN "
        + rows
        + (action.hasCondition() ? " AND " + value.apply(action.getCondition()) : "")
        + " THEN "
        + switch (action.getActionType()) {
          case ACTION_TYPE_DELETE -> "DELETE";
          case ACTION_TYPE_INSERT_STAR -> "INSERT *";
          case ACTION_TYPE_UPDATE_STAR -> "UPDATE SET *";
          case ACTION_TYPE_INSERT ->
              "INSERT (%s) VALUES (%s)"
                  .formatted(String.join(", ", columns), String.join(", ", values));
          case ACTION_TYPE_UPDATE ->
              Streams.zip(columns.stream(), values.stream(), (column, to) -> column + " = " + to)
                  .collect(Collectors.joining(", ", "UPDATE SET ", ""));
          case ACTION_TYPE_INVALID, UNRECOGNIZED ->
              throw Messages.unsupported(action.getActionType());
        };
  }

  private static String using(String format) {
    return format.isEmpty() ? "" : " USING " + Sql.keyword(format);
  }

  private static String listed(String keywords, List<String> columns) {
    return columns.isEmpty() ? "" : keywords + Sql.words(columns);
  }

  private static Map<String, String> withoutTuning(Map<String, String> options) {
    return Maps.filterKeys(
        options,
        name -> !ONLY_TUNE.matcher(name).matches() && !MERGES_SCHEMA.matcher(name).matches());
  }

  /** The statement that must come before an insert by name, if it is to merge schemas. */
  private String widening(String table, Relation input, Map<String, String> options) {
    if (options.entrySet().stream()
        .noneMatch(
            each ->
                MERGES_SCHEMA.matcher(each.getKey()).matches()
                    && Boolean.parseBoolean(each.getValue()))) {
      return "";
    }
    List<DataType.StructField> known = fieldsOf(table);
    var added = DataType.newBuilder();
    statements.schemaOf(new Preparation(statements).of(input)).getStruct().getFieldsList().stream()
        .filter(
            field -> known.stream().noneMatch(old -> NameCase.same(old.getName(), field.getName())))
        .forEach(field -> added.getStructBuilder().addFields(field));
    return added.hasStruct()
        ? "ALTER TABLE %s ADD COLUMNS (%s); "
            .formatted(
                Sql.name(table),
                DataTypes.sqlOfFields((TypeName.StructOf) DataTypes.nameOf(added.build()), " "))
        : "";
  }

  private static void requireNone(Map<String, String> given) {
    Map<String, String> options = withoutTuning(given);
    if (!options.isEmpty()) {
      throw Messages.unsupported("For an insert, the option " + Collections.min(options.keySet()));
    }
  }
}
