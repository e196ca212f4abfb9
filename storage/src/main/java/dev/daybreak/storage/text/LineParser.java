package dev.daybreak.storage.text;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.expr.Evaluator;
import dev.daybreak.engine.spark.CsvColumns;
import dev.daybreak.engine.spark.DocumentOptions;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSchema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes a struct of each line with from_csv or from_json, as Spark does for some of the columns.
 */
final class LineParser {
  static final Symbol LINE = new Symbol(0, "line", Type.VARCHAR);

  /** Options that play no part within a line. */
  private static final Pattern OF_FILES =
      Pattern.compile(
          "daybreak.(fortypes|inferred)|mode|multiline|encoding|comment|linesep|inferschema|samplingratio|enforceschema|mergeschema|compression|codec"
              + "|basepath|pathglobfilter|recursivefilelookup|may_be_empty|modified.*|ignore(corrupt|missing)files|maxcharspercolumn|maxcolumns"
              + "|\\w+rebasemode|locale|preferdate|allownonnumericnumbers|unescapedquotehandling|\\w+inf|nanvalue|emptyvalue|quoteall|escapequotes"
              + "|parserlib|treatemptyvaluesasnulls|quotemode|primitivesasstring|dropfieldifallnull|prefersdecimal|infertimestamp");

  /** Its last field is the line, if that does not fit. */
  final Symbol record;

  private final TableSchema schema;
  private final SparkReader reader;
  private final List<String> read;
  private final List<Field> fields = new ArrayList<>();
  private final Map<String, String> options;
  private final String zone;
  private final Evaluator parser;
  private final Evaluator corrupt;

  /**
   * @param id that of the record's symbol
   * @param columns those that are read, or null for all
   * @param flags of {@link DocumentOptions}
   */
  LineParser(int id, TableSchema schema, @Nullable Collection<String> columns, String... flags) {
    this.schema = schema;
    reader = requireNonNull(schema.text().options().reader());
    boolean csv = schema.format() == TableFormat.CSV;
    var marker = new Field(reader.corruptColumn(), Type.VARCHAR);
    List<Field> own =
        schema
            .columns()
            .subList(0, schema.columns().size() - schema.partitionColumnCount())
            .stream()
            .filter(field -> !field.equals(marker))
            .toList();
    List<String> names = own.stream().map(Field::name).toList();
    // Spark refuses to read nothing but the corrupt records, and advises a cache of all columns.
    read =
        columns == null
                || (columns.contains(marker.name()) && columns.stream().noneMatch(names::contains))
            ? names
            : names.stream().filter(columns::contains).toList();
    for (Field field : own) {
      if (reads(field.name())) {
        fields.add(field);
      } else if (csv) {
        fields.add(new Field(field.name(), Type.VARCHAR));
      }
    }

    options = new TreeMap<>(reader.options());
    options.keySet().removeIf(OF_FILES.asMatchPredicate());
    List.of(flags).forEach(flag -> options.put(flag, "true"));
    if (!csv && reader.option("encoding") == null) {
      options.put(DocumentOptions.AS_WRITTEN, "true");
    }
    if (csv && read.size() < own.size() && !reader.flag("multiline")) {
      options.put(DocumentOptions.ANY_WIDTH, "true");
    }
    zone = Objects.requireNonNullElse(schema.text().zone(), "UTC");
    record = new Symbol(id, "record", Type.struct(Nodes.concat(fields, List.of(marker))));
    parser =
        Evaluator.of(
            Call.of(
                Function.SPARK,
                record.type(),
                Literal.of(reader.isHiveText() ? "from_hive" : csv ? "from_csv" : "from_json"),
                LINE,
                Literal.of(zone),
                Literal.of(DocumentOptions.pack(options))),
            List.of(LINE));
    corrupt = Evaluator.of(NestedExprs.field(record, fields.size()), List.of(record));
  }

  boolean reads(String column) {
    return read.contains(column);
  }

  /** Among the record's fields, or -1 for the column of corrupt records. */
  int placeOf(String column) {
    return fields.stream().map(Field::name).toList().indexOf(column);
  }

  Expr field(String column) {
    int place = placeOf(column);
    return NestedExprs.field(record, place < 0 ? fields.size() : place);
  }

  /** The quicker reader of these fields, if the lines are CSV that it can read. */
  @Nullable CsvColumns plain(int[] places) {
    return schema.format() == TableFormat.CSV && !reader.isHiveText()
        ? CsvColumns.of(Type.struct(fields), places, zone, DocumentOptions.pack(options))
        : null;
  }

  Column parse(Batch lines) {
    return parser.evaluate(lines);
  }

  /** Null for each record that fits. */
  Column corrupt(Column records, int rows) {
    return corrupt.evaluate(new Batch(rows, new Column[] {records}));
  }
}
