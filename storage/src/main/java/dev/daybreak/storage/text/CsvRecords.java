package dev.daybreak.storage.text;

import static dev.daybreak.storage.text.CsvTokenizer.INCOMPLETE;
import static dev.daybreak.storage.text.CsvTokenizer.MAX_RECORD_BYTES;

import dev.daybreak.storage.source.MalformedException;
import java.util.stream.IntStream;

/**
 * The records of a piece of a CSV file.
 *
 * <p>Invariant: a piece ends exactly where the next one begins, and checks this itself. The first
 * piece begins rightly, so by induction no record is lost or doubled, even in a damaged file.
 */
final class CsvRecords implements Records {
  private final TextFile file;
  private final long end;
  private final TextWindow text;
  private final CsvHeader header;
  private final CsvTokenizer tokens;
  private final int[] columnOfField;
  private final int[] wantedFields;
  private boolean endChecked;

  CsvRecords(TextFile file, long start, long end, TextWindow text, Columns columns) {
    this.file = file;
    this.end = end;
    this.text = text;
    TextWindow top = start == 0 ? text : file.open(0, 0, TextFile.USUAL_BLOCK_BYTES);
    try {
      header = CsvHeader.read(top);
    } catch (MalformedException e) {
      throw file.located(e, top.offset(), "");
    }
    tokens = header.tokenizer();
    columnOfField = header.names().stream().mapToInt(columns::columnOf).toArray();
    wantedFields =
        IntStream.range(0, columnOfField.length).filter(i -> columnOfField[i] >= 0).toArray();
    if (start > 0) {
      skipTo(new CsvBoundary(file, header).find(text));
    }
  }

  private void skipTo(long offset) {
    while (offset - text.offset() > text.limit() - text.position()) {
      text.moveTo(text.limit());
      text.fill(0);
    }
    text.moveTo(text.position() + (int) (offset - text.offset()));
  }

  @Override
  public int read(Cells cells) {
    int rows = 0;
    try {
      while (rows < cells.capacity && text.offset() < end && !text.exhausted()) {
        int next = tokens.read(text, text.position(), false);
        if (next != INCOMPLETE) {
          if (tokens.isRow(columnOfField.length)) {
            store(cells, rows++);
          }
          text.moveTo(next);
        } else if (rows == 0) {
          text.fill(MAX_RECORD_BYTES);
        } else {
          break;
        }
      }
      if (rows == 0 && end != Long.MAX_VALUE && !endChecked) {
        checkEnd();
      }
    } catch (MalformedException e) {
      throw file.located(e, text.offset(), "");
    }
    cells.bytes = text.bytes();
    return rows;
  }

  private void store(Cells cells, int row) {
    cells.offsets[row] = text.offset();
    for (int field : wantedFields) {
      int column = columnOfField[field];
      cells.starts.get(column)[row] = tokens.start(field);
      cells.lengths.get(column)[row] = tokens.unescape(text.bytes(), field);
    }
  }

  /** The next piece can start wrongly only if a bad record soon after ruled out the true start. */
  private void checkEnd() {
    endChecked = true;
    TextWindow next = file.open(end - 1, end, 2 * CsvBoundary.LOOKAHEAD_BYTES);
    if (new CsvBoundary(file, header).find(next) == text.offset()) {
      return;
    }
    while (text.offset() < end + 4L * CsvBoundary.LOOKAHEAD_BYTES && !text.exhausted()) {
      int after = tokens.read(text, text.position(), false);
      if (after == INCOMPLETE) {
        text.fill(MAX_RECORD_BYTES);
      } else {
        tokens.isRow(columnOfField.length);
        text.moveTo(after);
      }
    }
    throw new MalformedException("the quotes before this line do not pair up");
  }
}
