package dev.daybreak.connect;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.connect.plan.PlanText;
import dev.daybreak.engine.spark.CsvTypes;
import dev.daybreak.engine.spark.JsonColumns;
import dev.daybreak.engine.spark.JsonSkeletons;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.sql.FileTables;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.TypeName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/**
 * Settles what Spark settles at the first use of a {@code spark.read}: its files, and the types of
 * CSV and JSON. For those, a job of its own reads every row.
 */
record FileReads(Statements statements) {
  private static final int MAX_REMEMBERED_CHARACTERS = 100_000;

  private static final String LINE = "line of json";

  /** Above the kinds of values that one key has, but for the widths of large numbers. */
  private static final int KINDS_OF_VALUES = 10;

  /** A row that has so many of the header's names is taken for it. */
  private static final int MAX_COMPARED_COLUMNS = 50;

  /** The client gives each call of the reader an id of its own. */
  Relation of(Relation read) {
    Read.DataSource source = read.getRead().getDataSource();
    if (source.containsOptions(FileTables.KEPT_AS)
        || source.getFormat().matches("(?i)iceberg|delta")
        || source.getFormat().equals(FileTables.UPLOADS)) {
      return read;
    }
    Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    options.putAll(source.getOptionsMap());
    String format = Names.fold(source.getFormat()).replaceFirst("^com\\.databricks\\.spark\\.", "");
    boolean json = format.equals("json");
    boolean infers =
        (json || (format.equals("csv") && Boolean.parseBoolean(options.remove("inferSchema"))))
            && source.getSchema().isEmpty();
    options.keySet().removeIf(name -> FileTables.meansNothing(name, format));
    if (format.matches("csv|json")) {
      options.putIfAbsent("mode", SparkReader.Mode.PERMISSIVE.name());
    }
    Relation.Builder typed = read.toBuilder();
    var reader =
        typed
            .getReadBuilder()
            .getDataSourceBuilder()
            .setFormat(format)
            .clearOptions()
            .putAllOptions(options);
    if (!infers) {
      return kept(typed.build());
    }
    String name = nameOf(read);
    if (!statements.session.state().inferred.containsKey(name)) {
      Relation.Builder strings = typed.clone();
      var plain = strings.getReadBuilder().getDataSourceBuilder();
      // A record that will be dropped still counts.
      plain
          .clearOptions()
          .putAllOptions(
              Maps.transformEntries(
                  options, (key, value) -> key.equalsIgnoreCase("mode") ? "PERMISSIVE" : value));
      if (json) {
        plain.setSchema(Sql.word(LINE) + " STRING");
      }
      if (json || !Boolean.parseBoolean(options.get("multiLine"))) {
        plain.putOptions(SparkReader.FOR_TYPES, "true");
      }
      String schema =
          json
              ? ofJson(kept(strings.build()), options, String.join(", ", source.getPathsList()))
              : ofCsv(kept(strings.build()), options);
      statements.session.change(next -> remember(next.inferred, name, schema));
    }
    if (json) {
      reader.putOptions(SparkReader.INFERRED, "true");
    }
    reader.setSchema(requireNonNull(statements.session.state().inferred.get(name)));
    return kept(typed.build());
  }

  private String ofJson(Relation lines, Map<String, String> options, String paths) {
    Map<String, String> folded = new TreeMap<>();
    options.forEach((name, value) -> folded.put(Names.fold(name), value));
    folded.computeIfPresent("mode", (_, mode) -> mode.toUpperCase(Locale.ROOT));
    int most = KINDS_OF_VALUES * JsonColumns.MAX_KEYS;
    List<List<@Nullable String>> leaves =
        statements.ask(
            "SELECT DISTINCT explode(%s(s)) FROM (SELECT DISTINCT %s(%s, map(%s)) s FROM (%s)) LIMIT %d"
                .formatted(
                    Sql.word(JsonSkeletons.LEAVES),
                    Sql.word(JsonSkeletons.OF_LINE),
                    Sql.word(LINE),
                    entries(folded, "allow.*"),
                    PlanText.query(lines, PlanText.Form.TABLE),
                    most));
    if (leaves.size() == most) {
      throw JsonColumns.tooManyKeys();
    }
    var columns = new JsonColumns(new SparkReader(folded, List.of(), true));
    leaves.forEach(leaf -> columns.add(requireNonNull(leaf.getFirst())));
    List<Field> found = columns.columns(paths);
    if (found.isEmpty()) {
      throw new JobException(
          ErrorCode.BAD_DATA, "The JSON at %s has no keys. Give it a schema.".formatted(paths));
    }
    return DataTypes.sqlOf(DataTypes.nameOf(Type.struct(found)));
  }

  /** The options whose names match, as the arguments of a map. */
  private static String entries(Map<String, String> options, String names) {
    return options.entrySet().stream()
        .filter(option -> option.getKey().matches(names))
        .map(option -> Sql.text(option.getKey()) + ", " + Sql.text(option.getValue()))
        .collect(Collectors.joining(", "));
  }

  private String ofCsv(Relation strings, Map<String, String> options) {
    List<DataType.StructField> fields = statements.schemaOf(strings).getStruct().getFieldsList();
    String formats = entries(options, "(?i)(date|timestamp)Format");
    // Only the columns of folders are no strings.
    List<String> names =
        fields.stream()
            .filter(field -> field.getDataType().hasString())
            .map(DataType.StructField::getName)
            .toList();
    List<@Nullable String> marks =
        statements
            .ask(
                "SELECT %s FROM (%s) WHERE NOT (%s)"
                    .formatted(
                        names.stream()
                            .map(
                                name ->
                                    "coalesce(bit_or(%s(%s, map(%s))), 0)"
                                        .formatted(
                                            Sql.word(CsvTypes.MARK), Sql.word(name), formats))
                            .collect(Collectors.joining(", ")),
                        PlanText.query(strings, PlanText.Form.TABLE),
                        isHeader(fields, options)))
            .getFirst();
    return DataTypes.sqlOf(
        new TypeName.StructOf(
            names,
            marks.stream()
                .map(
                    each -> DataTypes.nameOf(CsvTypes.typeOf(Long.parseLong(requireNonNull(each)))))
                .toList()));
  }

  /**
   * Files that were joined have their headers within. A missing or repeated name has its position,
   * and the columns of folders are in no header.
   */
  private static String isHeader(List<DataType.StructField> fields, Map<String, String> options) {
    if (!Boolean.parseBoolean(options.get("header"))
        || Boolean.parseBoolean(options.get("multiLine"))) {
      return "false";
    }
    return IntStream.range(0, Math.min(fields.size(), MAX_COMPARED_COLUMNS))
        .filter(i -> fields.get(i).getDataType().hasString())
        .mapToObj(
            i ->
                ("(%2$s IN (coalesce(%1$s, ''), coalesce(%1$s, '_c') || '%3$d')"
                        + " OR contains(input_file_name(), '/' || %2$s || '='))")
                    .formatted(
                        Sql.word(fields.get(i).getName()), Sql.text(fields.get(i).getName()), i))
        .collect(Collectors.joining(" AND "));
  }

  /** One that is forgotten is inferred again. */
  private static void remember(SequencedMap<String, String> schemas, String name, String schema) {
    schemas.putIfAbsent(name, schema);
    while (schemas.size() > 1 && schemas.toString().length() > MAX_REMEMBERED_CHARACTERS) {
      schemas.pollFirstEntry();
    }
  }

  private static String nameOf(Relation read) {
    return PlanText.digestOf(read).substring(0, 32);
  }

  private Relation kept(Relation read) {
    Relation.Builder kept = read.toBuilder();
    kept.getReadBuilder()
        .getDataSourceBuilder()
        .putOptions(FileTables.KEPT_AS, statements.session.id + "/" + nameOf(read));
    return kept.build();
  }
}
