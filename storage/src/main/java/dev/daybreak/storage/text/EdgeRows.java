package dev.daybreak.storage.text;

import com.github.luben.zstd.Zstd;
import dev.daybreak.storage.source.MalformedException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some neighbouring rows of a CSV file: those that may be at its ends as they are, and the others
 * as sums. Once it has the whole file, it finds a row at either end that totals or averages the
 * others, or a last one that counts them. A footer may follow a total.
 */
final class EdgeRows {
  /** What a database's shell prints below a result. */
  private static final Pattern ROW_COUNT =
      Pattern.compile(
          "(?i)\\(\\d+ (rows?|row\\(s\\))( affected)?\\)|\\d+ rows? (selected|in set).{0,30}");

  /** That a clean table of any size is refused for a row which has no label. */
  private static final double CHANCE_FOR_TABLE = 1e-6;

  /** A total, and a footer of ten rows. */
  private static final int EDGE_ROWS = 11;

  /**
   * A footer may be longer if its further rows have no number, or the total says that it is one.
   */
  private static final int HELD_ROWS = 100;

  private static final class Row {
    final RowText text;
    long offset;

    Row(RowText text, long offset) {
      this.text = text;
      this.offset = offset;
    }
  }

  /** What is wrong with the row at this offset. */
  record Refusal(long offset, MalformedException problem) {}

  /** The first row, once it is no longer among the last. */
  private final List<Row> top = new ArrayList<>(1);

  private final RowSums body;

  /** The last rows so far. */
  private final Deque<Row> held = new ArrayDeque<>();

  /** Of the table. */
  private final int files;

  EdgeRows(RowSums empty, int files) {
    this.files = files;
    body = empty;
  }

  /** Adds a row that is not empty, which the caller fills in. */
  RowText add(long offset) {
    Row row = held.size() < HELD_ROWS ? null : release();
    row = row == null ? new Row(new RowText(body.width), offset) : row;
    row.offset = offset;
    held.addLast(row);
    return row.text;
  }

  /** Lets the earliest of the last rows go, and gives it back if it can be used again. */
  private @Nullable Row release() {
    Row row = held.removeFirst();
    if (top.isEmpty()) {
      top.add(row);
      return null;
    }
    body.add(row.text);
    return row;
  }

  /** Says that none of the rows so far is at the file's end. */
  void releaseAll() {
    while (!held.isEmpty()) {
      release();
    }
  }

  /** Keeps the last row, and those from the first that may be a total. */
  private void releaseAboveEdge() {
    int kept = 0;
    int numbered = 0;
    int seen = 0;
    for (Row row : held.reversed()) {
      List<String> fields = row.text.fields();
      seen++;
      kept = numbered < EDGE_ROWS || TotalLabels.saysTotal(fields) ? seen : kept;
      numbered += hasNumber(fields) ? 1 : 0;
    }
    while (held.size() > kept) {
      release();
    }
  }

  /** Adds the rows that follow these in the file. */
  void append(EdgeRows later) {
    held.addAll(later.top);
    if (!later.body.isEmpty()) {
      releaseAll();
      body.add(later.body);
    }
    held.addAll(later.held);
    while (held.size() > HELD_ROWS) {
      release();
    }
  }

  private static boolean hasNumber(List<String> row) {
    return row.stream().anyMatch(AmountSum::isAmount);
  }

  private static boolean isCount(List<String> row) {
    return ROW_COUNT.matcher(row.getFirst()).matches()
        && row.stream().skip(1).allMatch(String::isEmpty);
  }

  /** Judges these rows as a whole file. */
  @Nullable Refusal refusal() {
    releaseAboveEdge();
    List<Row> rows = List.copyOf(held);
    List<List<String>> fields = rows.stream().map(row -> row.text.fields()).toList();
    if (!rows.isEmpty() && isCount(fields.getLast())) {
      return refuse(rows.getLast(), "it counts the rows above, and would be read as one more");
    }
    List<List<String>> edge =
        Stream.concat(top.stream().map(row -> row.text.fields()), fields.stream()).toList();
    RowSums above = body.newEmpty();
    top.forEach(row -> above.add(row.text));
    above.add(body);
    RowSums all = body.newEmpty();
    all.add(above);
    rows.forEach(row -> all.add(row.text));
    RowSums.Sums whole = all.all();
    RowSums below = body.newEmpty();
    below.add(body);
    Row first = top.isEmpty() ? held.peekFirst() : top.getFirst();
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      if (hasNumber(fields.get(i)) && !above.isEmpty()) {
        var judged = new TotalRow(fields.get(i), above, whole, edge);
        if (problemOf(fields.subList(i, rows.size()), judged) instanceof String problem) {
          return refuse(row, problem);
        }
        below.add(row.text);
      }
      above.add(row.text);
    }
    if (first == null || below.isEmpty()) {
      return null;
    }
    if (new TotalRow(first.text.fields(), below, whole, edge).isTotal(allowedChance(true))) {
      return refuse(first, "it is the total of the rows below, which would count twice");
    }
    return TotalRow.hasSubtotals(all)
        ? new Refusal(
            first.offset,
            new MalformedException(
                "the file's rows that are labelled as totals add up to its others, which would count twice. Remove them, or declare the table's columns to keep them"))
        : null;
  }

  /**
   * One number's share of {@link #CHANCE_FOR_TABLE}. Half goes to the two rows at a file's ends.
   */
  private double allowedChance(boolean atEdge) {
    return CHANCE_FOR_TABLE / 2 / files / body.width / (atEdge ? 2 : HELD_ROWS);
  }

  /** Of the first of a file's last rows. */
  private @Nullable String problemOf(List<List<String>> last, TotalRow judged) {
    List<String> row = last.getFirst();
    List<List<String>> later = last.subList(1, last.size());

    String problem =
        judged.isTotal(allowedChance(later.stream().noneMatch(EdgeRows::hasNumber)))
            ? "it is the total of the rows above, which would count twice"
            : judged.isMean()
                ? "it is the mean of the rows above, and would be read as one more"
                : null;
    // A label that comes again is a subtotal's, or an ordinary value.
    return problem != null && later.stream().noneMatch(other -> TotalLabels.areShared(row, other))
        ? problem
        : null;
  }

  private static Refusal refuse(Row row, String problem) {
    String remedy = ". Remove the line, or declare the table's columns to keep it";
    return new Refusal(row.offset, new MalformedException(problem + remedy));
  }

  byte[] pack() {
    releaseAboveEdge();
    var bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(bytes)) {
      body.write(out);
      out.writeInt(files);
      write(out, top);
      write(out, held);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Zstd.compress(bytes.toByteArray());
  }

  private static void write(DataOutput out, Collection<Row> rows) throws IOException {
    out.writeByte(rows.size());
    for (Row row : rows) {
      row.text.write(out);
      out.writeLong(row.offset);
    }
  }

  static EdgeRows unpack(byte[] packed) {
    try (var in = new DataInputStream(new ByteArrayInputStream(Zstd.decompress(packed)))) {
      var rows = new EdgeRows(RowSums.read(in), in.readInt());
      rows.read(in, rows.top);
      rows.read(in, rows.held);
      return rows;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void read(DataInput in, Collection<Row> rows) throws IOException {
    for (int left = in.readByte(); left > 0; left--) {
      rows.add(new Row(RowText.read(in, body.width), in.readLong()));
    }
  }
}
