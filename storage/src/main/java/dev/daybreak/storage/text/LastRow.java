package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Follows all of a CSV file's rows, and refuses a last one that totals or counts the others. */
final class LastRow {
  /** What a database's shell prints below a result. */
  private static final Pattern ROW_COUNT =
      Pattern.compile(
          "(?i)\\(\\d+ (rows?|row\\(s\\))( affected)?\\)|\\d+ rows? (selected|in set).{0,30}");

  private final TextFile file;

  /** Has seen the rows above the last. */
  private @Nullable TotalRow total;

  private List<String> last = List.of();
  private long offset;

  LastRow(TextFile file) {
    this.file = file;
  }

  /**
   * Reads the file again from its start, if the last row that a scan found could be refused.
   *
   * @param lastFields stripped; more than the file has columns, if one holds a quoted delimiter
   */
  static void judge(TextFile file, List<String> lastFields) {
    if (!isCount(lastFields) && !TotalRow.resembles(lastFields)) {
      return;
    }
    long size = file.file().size();
    try (TextWindow text = file.open(0, size, TextFile.USUAL_BLOCK_BYTES)) {
      var cells = new Cells(0, ScanRequest.MAX_COLUMNS);
      Records records =
          Records.open(file, new FilePiece(file.file(), 0, size), text, new EveryField(cells));
      var seen = new LastRow(file);
      for (int rows; (rows = records.read(cells)) > 0; ) {
        if (file.task() instanceof TaskContext task) {
          task.checkCancelled();
        }
        seen.add(cells, rows);
        if (!isCount(lastFields) && seen.total != null && seen.total.rulesOut(lastFields)) {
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
    } else {
      total.add(last);
    }
    last = values;
    offset = cells.offsets[row];
  }

  void require() {
    if (isCount(last)) {
      refuse("it counts the rows above, and would be read as one more");
    }
    if (total != null && total.matches(last)) {
      refuse("it is the total of the rows above, which would count twice");
    }
  }

  private void refuse(String problem) {
    String remedy = ". Remove the line, or declare the table's columns to keep it";
    throw file.located(new MalformedException(problem + remedy), offset, "");
  }
}
