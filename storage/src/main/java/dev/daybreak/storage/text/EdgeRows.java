package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Follows all of a CSV file's rows, and refuses one at either end that totals or averages the
 * others, or a last one that counts them. A footer may follow a total.
 */
final class EdgeRows {
  /** What a database's shell prints below a result. */
  private static final Pattern ROW_COUNT =
      Pattern.compile(
          "(?i)\\(\\d+ (rows?|row\\(s\\))( affected)?\\)|\\d+ rows? (selected|in set).{0,30}");

  /** A total, and a footer of ten rows. */
  static final int EDGE_ROWS = 11;

  /** In a file that is read anyway, a footer may be longer if its further rows have no number. */
  private static final int HELD_ROWS = 100;

  private record Row(List<String> fields, long offset) {}

  private record Refusal(Row row, String problem) {}

  private final TextFile file;

  /** The last rows so far, which are judged once the file ends. */
  private final Deque<Row> held = new ArrayDeque<>();

  /** Has seen the rows above those. */
  private @Nullable TotalRow above;

  /** Has seen the rows below the first, until they show that one to be ordinary. */
  private @Nullable TotalRow below;

  private Row first = new Row(List.of(), 0);

  EdgeRows(TextFile file) {
    this.file = file;
  }

  /**
   * Reads the file again from its start, if one of the last rows that a scan found could be
   * refused.
   *
   * @param tail in the file's order, with stripped fields
   */
  static void judgeLast(TextFile file, List<List<String>> tail) {
    if (tail.isEmpty()) {
      return;
    }
    var near = new TotalRow(tail.getLast().size(), file.options());
    List<List<String>> suspects = new ArrayList<>();
    for (int i = 0; i < tail.size(); i++) {
      List<String> row = tail.get(i);
      if (i >= tail.size() - EDGE_ROWS && !mayBeFooter(row) && !near.rulesOut(row)) {
        suspects.add(row);
      }
      if (row.size() == tail.getLast().size()) {
        near.add(row);
      }
    }
    boolean counts = isCount(tail.getLast());
    if (counts || !suspects.isEmpty()) {
      readAgain(
          file,
          seen ->
              !counts && seen.above != null && suspects.stream().allMatch(seen.above::rulesOut));
    }
  }

  /** Does as {@link #judgeLast} does, for the first of a file's first rows. */
  static void judgeFirst(TextFile file, List<List<String>> head) {
    if (head.isEmpty() || mayBeFooter(head.getFirst())) {
      return;
    }
    List<String> first = head.getFirst();
    var near = new TotalRow(first.size(), file.options());
    head.stream().skip(1).filter(row -> row.size() == first.size()).forEach(near::add);
    if (!near.rulesOut(first)) {
      readAgain(file, seen -> seen.below == null);
    }
  }

  /** Judges a file of so few rows that all are at hand. It is read again only to name the line. */
  static void judgeAll(TextFile file, List<List<String>> rows) {
    var seen = new EdgeRows(file);
    boolean even = rows.stream().allMatch(row -> row.size() == rows.getFirst().size());
    if (even) {
      rows.forEach(row -> seen.add(new Row(row, 0)));
    }
    if (!even || seen.refusal() != null) {
      readAgain(file, _ -> false);
    }
  }

  private static boolean mayBeFooter(List<String> row) {
    return row.stream().noneMatch(AmountSum::isAmount);
  }

  private static void readAgain(TextFile file, Predicate<EdgeRows> hasSeenEnough) {
    long size = file.file().size();
    try (TextWindow text = file.open(0, size, TextFile.USUAL_BLOCK_BYTES)) {
      var cells = new Cells(0, ScanRequest.MAX_COLUMNS);
      Records records =
          Records.open(file, new FilePiece(file.file(), 0, size), text, new EveryField(cells));
      var seen = new EdgeRows(file);
      for (int rows; (rows = records.read(cells)) > 0; ) {
        if (file.task() instanceof TaskContext task) {
          task.checkCancelled();
        }
        seen.add(cells, rows);
        if (seen.above != null && hasSeenEnough.test(seen)) {
          return;
        }
      }
      seen.require();
    }
  }

  private static boolean isCount(List<String> row) {
    return !row.isEmpty()
        && ROW_COUNT.matcher(row.getFirst()).matches()
        && row.stream().skip(1).allMatch(String::isEmpty);
  }

  private record EveryField(Cells cells) implements Records.Columns {
    @Override
    public int columnOf(String name) {
      cells.widen(cells.starts.size() + 1);
      return cells.starts.size() - 1;
    }

    @Override
    public void sawHeader(CsvHeader header) {}

    @Override
    public boolean sampling() {
      return true;
    }
  }

  void add(Cells cells, int rows) {
    for (int i = 0; i < rows; i++) {
      int row = i;
      if (cells.lengths.stream().anyMatch(lengths -> lengths[row] > 0)) {
        addRow(cells, row);
      }
    }
    if (held.size() == HELD_ROWS && below != null && below.rulesOut(first.fields())) {
      below = null;
    }
  }

  private void addRow(Cells cells, int row) {
    List<String> values = new ArrayList<>();
    for (int i = 0; i < cells.starts.size(); i++) {
      int length = cells.lengths.get(i)[row];
      int start = cells.starts.get(i)[row];
      values.add(length > 0 ? new String(cells.bytes, start, length, UTF_8).strip() : "");
    }
    add(new Row(values, cells.offsets[row]));
  }

  private void add(Row row) {
    List<String> values = row.fields();
    held.addLast(row);
    if (above == null) {
      above = new TotalRow(values.size(), file.options());
      first = held.getFirst();
      below = mayBeFooter(values) ? null : new TotalRow(values.size(), file.options());
    } else if (below != null && !mayBeFooter(values)) {
      below.add(values);
    }
    if (held.size() > HELD_ROWS) {
      above.add(held.removeFirst().fields());
    }
  }

  void require() {
    if (refusal() instanceof Refusal(Row row, String problem)) {
      String remedy = ". Remove the line, or declare the table's columns to keep it";
      throw file.located(new MalformedException(problem + remedy), row.offset(), "");
    }
  }

  private @Nullable Refusal refusal() {
    if (above == null) {
      return null;
    }
    if (isCount(held.getLast().fields())) {
      return new Refusal(held.getLast(), "it counts the rows above, and would be read as one more");
    }
    long numbered = held.stream().filter(row -> !mayBeFooter(row.fields())).count();
    while (numbered > 0) {
      Row row = held.removeFirst();
      List<String> fields = row.fields();
      // A label that comes again is a subtotal's, or an ordinary value.
      if (!mayBeFooter(fields)
          && --numbered < EDGE_ROWS
          && held.stream().noneMatch(later -> TotalRow.shareLabels(fields, later.fields()))) {
        if (above.matches(fields, numbered == 0)) {
          return new Refusal(row, "it is the total of the rows above, which would count twice");
        }
        if (above.isMean(fields)) {
          return new Refusal(
              row, "it is the mean of the rows above, and would be read as one more");
        }
      }
      above.add(fields);
    }
    if (below != null && below.matches(first.fields(), true)) {
      return new Refusal(first, "it is the total of the rows below, which would count twice");
    }
    return null;
  }
}
