package dev.daybreak.storage.text;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.expr.Evaluator;
import dev.daybreak.engine.expr.Projection;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.spark.CsvColumns;
import dev.daybreak.engine.spark.DocumentOptions;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.BadRecords;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.RowSource;
import dev.daybreak.storage.source.ScanRequest;
import dev.daybreak.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV or JSON a line at a time, through from_csv or from_json.
 *
 * <p>Invariant: a record is judged by all declared columns, so every query sees the same rows.
 * Spark judges only those that its plan happens to read.
 */
final class SparkRecords implements RowSource {
  static final String ADVICE =
      "To set such records aside, give the option mode as PERMISSIVE or DROPMALFORMED";

  private static final Symbol LINE = new Symbol(0, "line", Type.VARCHAR);

  /** Options that play no part within a line. */
  private static final Pattern OF_FILES =
      Pattern.compile(
          "daybreak.(fortypes|inferred)|mode|multiline|encoding|comment|linesep|inferschema|samplingratio|enforceschema|mergeschema|compression|codec"
              + "|basepath|pathglobfilter|recursivefilelookup|may_be_empty|modified.*|ignore(corrupt|missing)files|maxcharspercolumn|maxcolumns"
              + "|\\w+rebasemode|locale|preferdate|allownonnumericnumbers|unescapedquotehandling|\\w+inf|nanvalue|emptyvalue|quoteall|escapequotes"
              + "|parserlib|treatemptyvaluesasnulls|quotemode|primitivesasstring|dropfieldifallnull|prefersdecimal|infertimestamp");

  private final TextSource lines;
  private final SparkReader.Mode mode;
  private final IntConsumer setAside;

  /** Whether each file is one text of JSON. */
  private final boolean whole;

  private final Evaluator parser;
  private final Evaluator corrupt;
  private final List<Evaluator> fields;

  /** Takes the fields in one pass, if all rows are wanted. */
  private final @Nullable Projection allFields;

  /** The place of each wanted column among a line's fields, or -1 for that of corrupt records. */
  private final int[] places;

  private final @Nullable CsvColumns plain;

  /** The current lines, if that has read them. */
  private @Nullable StringColumn plainLines;

  private @Nullable Batch wholeBatch;
  private final List<Gatherer> gatherers;
  private final Gatherer dropping = new Gatherer();
  private final int[] kept = new int[Batch.MAX_ROWS];
  private boolean hasDropped;
  private Column records = Columns.nulls(Type.VARCHAR);

  SparkRecords(ObjectStore store, ScanRequest request, List<FilePiece> pieces, TaskContext task) {
    TableSchema schema = request.schema();
    SparkReader reader = requireNonNull(schema.text().options().reader());
    mode = reader.mode();
    whole = schema.format() == TableFormat.JSONL && reader.flag("multiline");
    // No two scans have the same symbols.
    int scan = request.columns().isEmpty() ? -1 : request.columns().getFirst().id();
    SetAside counts = SetAside.of(task);
    setAside = records -> counts.add(new BadRecords(schema.url(), scan, records));
    List<Field> all =
        new ArrayList<>(
            schema.columns().subList(0, schema.columns().size() - schema.partitionColumnCount()));

    var marker = new Field(reader.corruptColumn(), Type.VARCHAR);
    List<String> asked = request.columns().stream().map(Symbol::name).toList();
    if (reader.flag(SparkReader.INFERRED)
        && mode == SparkReader.Mode.PERMISSIVE
        && !asked.contains(marker.name())) {
      // The other columns would change no row, and find no further bad record but by a "".
      all.removeIf(field -> !asked.contains(field.name()));
    }
    List<Field> own = all.stream().filter(field -> !field.equals(marker)).toList();
    if (!all.contains(marker)) {
      all.add(marker);
    }
    Map<String, String> options = new TreeMap<>(reader.options());
    options.keySet().removeIf(OF_FILES.asMatchPredicate());
    if (schema.format() == TableFormat.JSONL && reader.option("encoding") == null) {
      options.put(DocumentOptions.AS_WRITTEN, "true");
    }
    String zone = Objects.requireNonNullElse(schema.text().zone(), "UTC");
    places =
        request.columns().stream()
            .map(Symbol::name)
            .mapToInt(own.stream().map(Field::name).toList()::indexOf)
            .toArray();
    plain =
        schema.format() == TableFormat.CSV && !reader.isHiveText()
            ? CsvColumns.of(Type.struct(own), places, zone, DocumentOptions.pack(options))
            : null;
    var record = new Symbol(1, "record", Type.struct(all));
    parser =
        Evaluator.of(
            Call.of(
                Function.SPARK,
                record.type(),
                Literal.of(
                    reader.isHiveText()
                        ? "from_hive"
                        : schema.format() == TableFormat.CSV ? "from_csv" : "from_json"),
                LINE,
                Literal.of(zone),
                Literal.of(DocumentOptions.pack(options))),
            List.of(LINE));
    List<String> names = all.stream().map(Field::name).toList();
    corrupt = Evaluator.of(NestedExprs.field(record, all.indexOf(marker)), List.of(record));
    List<Expr> wanted =
        request.columns().stream()
            .<Expr>map(column -> NestedExprs.field(record, names.indexOf(column.name())))
            .toList();
    fields = wanted.stream().map(field -> Evaluator.of(field, List.of(record))).toList();
    allFields = request.filters().isEmpty() ? new Projection(wanted, List.of(record)) : null;
    gatherers = fields.stream().map(_ -> new Gatherer()).toList();
    lines =
        new TextSource(
            store,
            new ScanRequest(schema, List.of(LINE), List.of(), List.of(), List.of(LINE)),
            pieces,
            task);
  }

  @Override
  public void open(FilePiece piece) {
    lines.open(piece);
  }

  @Override
  public int advance() {
    wholeBatch = null;
    hasDropped = false;
    for (int rows; (rows = lines.advance()) > 0; ) {
      Column texts = lines.read(0, null, rows);
      plainLines =
          plain != null && texts instanceof StringColumn flat && plain.read(flat, rows)
              ? flat
              : null;
      if (plainLines != null) {
        return rows;
      }
      records = parser.evaluate(new Batch(rows, new Column[] {texts}));

      Column bad = corrupt.evaluate(new Batch(rows, new Column[] {records}));
      int count = 0;
      for (int row = 0; row < rows; row++) {
        if (bad.isNull(row)) {
          kept[count++] = row;
        } else if (whole || isOfArray(bad, row)) {
          // Spark would set aside all the text around it, and keep what it had read until then.
          throw lines.located(
              new MalformedException(
                  "an object does not fit the table's columns. A mode sets aside only a line that is one object, and nothing with multiLine"),
              row);
        } else if (mode == SparkReader.Mode.FAILFAST) {
          throw lines.located(
              new MalformedException("it does not fit the table's columns. " + ADVICE), row);
        }
      }
      if (count < rows) {
        setAside.accept(rows - count);
      }
      if (mode == SparkReader.Mode.PERMISSIVE) {
        return rows;
      }
      if (count > 0) {
        hasDropped = count < rows;
        records = hasDropped ? dropping.gather(records, kept, count) : records;
        return count;
      }
    }
    return 0;
  }

  private static boolean isOfArray(Column lines, int row) {
    return TextWriter.show(Type.VARCHAR, lines, row).indexOf(Lines.OF_ARRAY) == 0;
  }

  @Override
  public void places(long[] places, int rows) {
    lines.places(places, hasDropped ? kept[rows - 1] + 1 : rows);
    for (int row = 0; hasDropped && row < rows; row++) {
      places[row] = places[kept[row]];
    }
  }

  @Override
  public boolean allPass() {
    return false;
  }

  @Override
  public Column read(int column, int @Nullable [] rows, int count) {
    if (plain != null && plainLines != null) {
      Column all =
          places[column] < 0
              ? Columns.nulls(Type.VARCHAR)
              : plain.column(places[column], plainLines);
      return rows == null ? all : gatherers.get(column).gather(all, rows, count);
    }
    if (rows == null && allFields != null) {
      if (wholeBatch == null || wholeBatch.rows() != count) {
        wholeBatch = allFields.apply(new Batch(count, new Column[] {records}));
      }
      return wholeBatch.column(column);
    }
    Column wanted = rows == null ? records : gatherers.get(column).gather(records, rows, count);
    return fields.get(column).evaluate(new Batch(count, new Column[] {wanted}));
  }

  @Override
  public void close() {
    lines.close();
  }
}
