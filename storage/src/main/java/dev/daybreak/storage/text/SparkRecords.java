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
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.BadRecords;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.Judged;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.RowSource;
import dev.daybreak.storage.source.ScanRequest;
import dev.daybreak.storage.store.ObjectStore;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads CSV or JSON a line at a time, and judges each by the scan's {@link Judged} columns. */
final class SparkRecords implements RowSource {
  static final String ADVICE =
      "To set such records aside, give the option mode as PERMISSIVE or DROPMALFORMED";

  private final TextSource lines;
  private final SparkReader.Mode mode;
  private final IntConsumer setAside;

  /** Whether each file is one text of JSON. */
  private final boolean whole;

  private final LineParser parser;

  /** For wanted columns that are not judged, such as those that only seed {@code rand()}. */
  private final @Nullable LineParser ofOthers;

  /** Makes one struct of what the two parsers give. */
  private final @Nullable Evaluator merger;

  private final @Nullable BrokenJson broken;
  private final @Nullable DoubtedColumns doubted;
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
    boolean json = schema.format() == TableFormat.JSONL;
    whole = json && reader.flag("multiline");
    // No two scans have the same symbols.
    int scan = request.columns().isEmpty() ? -1 : request.columns().getFirst().id();
    SetAside counts = SetAside.of(task);
    setAside = records -> counts.add(new BadRecords(schema.url(), scan, records));

    List<String> asked = request.columns().stream().map(Symbol::name).toList();
    Judged judged = request.judged();
    // Inferred columns fit every line, so the others would change no row.
    boolean allFit = reader.flag(SparkReader.INFERRED) && mode == SparkReader.Mode.PERMISSIVE;
    parser = new LineParser(1, schema, judged != null ? judged.columns() : allFit ? asked : null);
    broken =
        judged != null && json && mode == SparkReader.Mode.PERMISSIVE
            ? new BrokenJson(request, judged.columns())
            : null;
    doubted =
        judged == null || judged.sure().equals(judged.columns())
            ? null
            : new DoubtedColumns(request, judged, broken);

    Symbol record = parser.record;
    List<Expr> wanted = asked.stream().map(parser::field).toList();
    if (judged == null || judged.columns().containsAll(asked)) {
      ofOthers = null;
      merger = null;
    } else {
      var all = new LineParser(2, schema, null);
      Expr merged =
          NestedExprs.struct(
              asked,
              asked.stream()
                  .map(name -> (judged.columns().contains(name) ? parser : all).field(name))
                  .toList());
      ofOthers = all;
      merger = Evaluator.of(merged, List.of(parser.record, all.record));
      record = new Symbol(3, "merged", merged.type());
      wanted = fieldsOf(record);
    }
    LineParser ofAll = Objects.requireNonNullElse(ofOthers, parser);
    places = asked.stream().mapToInt(ofAll::placeOf).toArray();
    plain = ofAll.plain(places);
    List<Symbol> layout = List.of(record);
    fields = wanted.stream().map(field -> Evaluator.of(field, layout)).toList();
    allFields = request.filters().isEmpty() ? new Projection(wanted, layout) : null;
    gatherers = fields.stream().map(_ -> new Gatherer()).toList();
    lines = new TextSource(store, ScanRequest.of(schema, List.of(LineParser.LINE)), pieces, task);
  }

  private static List<Expr> fieldsOf(Symbol struct) {
    return IntStream.range(0, struct.type().children().size())
        .mapToObj(place -> NestedExprs.field(struct, place))
        .toList();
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
      var batch = new Batch(rows, new Column[] {texts});
      records = parser.parse(batch);
      BitSet dropped = dropped(batch, parser.corrupt(records, rows));
      if (ofOthers != null && merger != null) {
        records = merger.evaluate(new Batch(rows, new Column[] {records, ofOthers.parse(batch)}));
      }
      if (dropped.isEmpty()) {
        return rows;
      }
      int count = 0;
      for (int row = dropped.nextClearBit(0); row < rows; row = dropped.nextClearBit(row + 1)) {
        kept[count++] = row;
      }
      if (count > 0) {
        hasDropped = true;
        records = dropping.gather(records, kept, count);
        return count;
      }
    }
    return 0;
  }

  /** Counts the bad records, or fails for the first. */
  private BitSet dropped(Batch texts, Column corrupt) {
    var bad = new BitSet();
    for (int row = 0; row < texts.rows(); row++) {
      if (corrupt.isNull(row)) {
        continue;
      }
      if (whole || isOfArray(corrupt, row)) {
        // Spark would set aside all the text around it, and keep what it had read until then.
        throw lines.located(
            new MalformedException(
                "an object does not fit the table's columns. A mode sets aside only a line that is one object, and nothing with multiLine"),
            row);
      }
      if (mode == SparkReader.Mode.FAILFAST) {
        throw lines.located(
            new MalformedException("it does not fit the table's columns. " + ADVICE), row);
      }
      bad.set(row);
    }
    if (bad.isEmpty()) {
      return bad;
    }
    if (doubted != null && doubted.firstChanged(texts, bad) instanceof Integer row) {
      throw lines.located(new MalformedException(doubted.refusal()), row);
    }
    setAside.accept(bad.cardinality());
    return mode == SparkReader.Mode.DROPMALFORMED
        ? bad
        : broken == null ? new BitSet() : broken.skipped(texts);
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
