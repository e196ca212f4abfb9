package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Follows all of a CSV file's rows, and refuses a first or last one that totals the others, or a
 * last one that counts them. A total is the last row also above a footer, whose rows have no
 * number.
 */
final class EdgeRows {
  /** What a database's shell prints below a result. */
  private static final Pattern ROW_COUNT =
      Pattern.compile(
          "(?i)\\(\\d+ (rows?|row\\(s\\))( affected)?\\)|\\d+ rows? (selected|in set).{0,30}");

  private final TextFile file;

  /** Has seen the rows above the last. */
  private @Nullable TotalRow total;

  private List<String> last = List.of();
  private long offset;

  /** Has seen the rows below the first, if that one resembles a total. */
  private @Nullable TotalRow below;

  private List<String> first = List.of();
  private long firstOffset;

  /** Where a total starts that only a footer has followed, and otherwise -1. */
  private long aboveFooter = -1;

  EdgeRows(TextFile file) {
    this.file = file;
  }

  /**
   * Reads the file again from its start, if the last row that a scan found could be refused.
   *
   * @param lastFields stripped; more than the file has columns, if one holds a quoted delimiter
   */
  static void judgeLast(TextFile file, List<String> lastFields) {
    if (isCount(lastFields) || TotalRow.resembles(lastFields)) {
      readAgain(file, lastFields, seen -> seen.total);
    }
  }

  /** Does as {@link #judgeLast} does, for the first row. */
  static void judgeFirst(TextFile file, List<String> firstFields) {
    if (TotalRow.resembles(firstFields)) {
      readAgain(file, firstFields, seen -> seen.below);
    }
  }

  static boolean mayBeFooter(List<String> row) {
    return row.stream().noneMatch(AmountSum::isAmount);
  }

  private static void readAgain(
      TextFile file, List<String> edge, Function<EdgeRows, @Nullable TotalRow> others) {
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
        if (!isCount(edge) && others.apply(seen) instanceof TotalRow sums && sums.rulesOut(edge)) {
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
  }

  private void addRow(Cells cells, int row) {
    List<String> values = new ArrayList<>();
    for (int i = 0; i < cells.starts.size(); i++) {
      int length = cells.lengths.get(i)[row];
      int start = cells.starts.get(i)[row];
      values.add(length > 0 ? new String(cells.bytes, start, length, UTF_8).strip() : "");
    }
    if (total == null) {
      total = new TotalRow(values.size(), file.options());
      first = values;
      firstOffset = cells.offsets[row];
      below = TotalRow.resembles(first) ? new TotalRow(values.size(), file.options()) : null;
    } else {
      if (!mayBeFooter(values)) {
        aboveFooter = -1;
        if (below != null) {
          below.add(values);
        }
      } else if (total.matches(last)) {
        aboveFooter = offset;
      }
      total.add(last);
    }
    last = values;
    offset = cells.offsets[row];
  }

  void require() {
    if (isCount(last)) {
      refuse(offset, "it counts the rows above, and would be read as one more");
    }
    long totalOffset = total != null && total.matches(last) ? offset : aboveFooter;
    if (totalOffset >= 0) {
      refuse(totalOffset, "it is the total of the rows above, which would count twice");
    }
    if (below != null && below.matches(first)) {
      refuse(firstOffset, "it is the total of the rows below, which would count twice");
    }
  }

  private void refuse(long rowOffset, String problem) {
    String remedy = ". Remove the line, or declare the table's columns to keep it";
    throw file.located(new MalformedException(problem + remedy), rowOffset, "");
  }
}
