package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows all of a CSV file's rows, and refuses a last one that totals or counts the others. */
final class LastRow {
  private final TextFile file;
  private final List<TotalRow> columns = new ArrayList<>();
  private long offset;

  LastRow(TextFile file) {
    this.file = file;
  }

  /**
   * Reads the file again from its start, for a scan that has found a likely last row.
   *
   * @param labelled whether that {@link TotalRow#resembles} a total, and not only a margin
   */
  static void judge(TextFile file, boolean labelled, List<String> rowAbove, List<String> lastRow) {
    if (!labelled && TotalRow.repeatsMargin(rowAbove, lastRow)) {
      return;
    }
    try (TextWindow text = file.open(0, file.file().size(), TextFile.USUAL_BLOCK_BYTES)) {
      judge(file, text, labelled, rowAbove, lastRow);
    }
  }

  private static void judge(
      TextFile file,
      TextWindow text,
      boolean labelled,
      List<String> rowAbove,
      List<String> lastRow) {
    long size = file.file().size();
    var cells = new Cells(0, ScanRequest.MAX_COLUMNS);
    Records records =
        Records.open(file, new FilePiece(file.file(), 0, size), text, new EveryField(cells));
    var last = new LastRow(file);
    for (int rows; (rows = records.read(cells)) > 0; ) {
      if (file.task() instanceof TaskContext task) {
        task.checkCancelled();
      }
      last.add(cells, rows);
      boolean mayBeTotal =
          labelled
              && (!TotalRow.isCategory(last.columns, lastRow)
                  || TotalRow.mayCloseSubtotals(last.columns, rowAbove, lastRow));
      if (!mayBeTotal && !TotalRow.mayEndInMargin(last.columns, lastRow)) {
        return;
      }
    }
    last.require();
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
    while (columns.size() < cells.starts.size()) {
      columns.add(new TotalRow(file.options()));
    }
    for (int i = 0; i < rows; i++) {
      int row = i;
      if (cells.lengths.stream().anyMatch(lengths -> lengths[row] > 0)) {
        addRow(cells, row);
      }
    }
  }

  private void addRow(Cells cells, int row) {
    List<@Nullable String> values = new ArrayList<>(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      int length = cells.lengths.get(i)[row];
      int start = cells.starts.get(i)[row];
      values.add(length > 0 ? new String(cells.bytes, start, length, UTF_8) : null);
    }
    TotalRow.add(columns, values);
    offset = cells.offsets[row];
  }

  void require() {
    if (TotalRow.endsInCount(columns)) {
      refuse("it counts the rows above, and would be read as one more");
    }
    if (TotalRow.ends(columns) || TotalRow.endsInMargin(columns)) {
      refuse("it is the total of the rows above, which would count twice");
    }
  }

  private void refuse(String problem) {
    String remedy = ". Remove the line, or declare the table's columns to keep it";
    throw file.located(new MalformedException(problem + remedy), offset, "");
  }
}
