package dev.daybreak.storage.text;

import dev.daybreak.engine.parse.JsonIndex;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.TableFormat;
import org.jspecify.annotations.Nullable;

/** The records that begin in one piece of a text file. */
sealed interface Records permits CsvRecords, JsonRecords, Lines, Records.None {
  /** Of a piece in which none begins. */
  record None() implements Records {
    @Override
    public int read(Cells cells) {
      return 0;
    }
  }

  /** Says where each field of a file goes. */
  interface Columns {
    /** The column of the cells for this name, or -1 if it is not wanted. */
    int columnOf(String name);

    /** Hears that a JSON value is a string, and so no number or boolean, however it reads. */
    default void sawString(int column, int row) {}

    /**
     * Appends an array or object as its column holds it, or else says that the cell must have its
     * text.
     */
    default boolean encodes(int column, int row, JsonIndex json, int value, TextWriter out) {
      return false;
    }

    /** As {@link NestedJson#isMixed}. */
    default boolean isMixed(int column) {
      return false;
    }

    /** Hears of a quoted value that no writer which escapes with backslashes would give. */
    default void sawPlainQuoting() {}

    /** Hears of a CSV file's header, before any of its names. */
    void sawHeader(CsvHeader header);

    /** What must look for decimal commas in a CSV file, if the answer depends on them. */
    default @Nullable LateCommas lateCommas(CsvHeader header) {
      return null;
    }

    /** Whether a CSV file that ends in an empty row is an error. */
    default boolean refusesEmptyEnd() {
      return false;
    }

    /** Whether a CSV file that has empty rows and no others is an error. */
    default boolean refusesOnlyEmpty() {
      return false;
    }

    /** Whether a CSV file's rows are added up, to find a total among them. */
    default boolean seeksTotal() {
      return true;
    }

    /** Whether no query asked for these columns, so that a fault of just one is let pass. */
    default boolean sampling() {
      return false;
    }
  }

  /** A program that misread a byte-order mark keeps it in the first name, and writes it again. */
  static String nameOf(String written) {
    return written.replace("\uFEFF", "");
  }

  /** Starts to fetch a piece, so that {@link #open} later finds its first bytes at hand. */
  static TextWindow prefetch(TextFile file, FilePiece piece, int blockBytes) {
    // The byte before a piece shows whether a record starts with the piece.
    return file.open(Math.max(0, piece.offset() - 1), piece.offset() + piece.length(), blockBytes);
  }

  /** Takes over the window that {@link #prefetch} gave. */
  static Records open(TextFile file, FilePiece piece, TextWindow window, Columns columns) {
    long end = piece.offset() + piece.length();
    long last = end >= file.file().size() ? Long.MAX_VALUE : end;
    if (JsonDocument.isRead(file) || Lines.followsQuotes(file) || Lines.isOneValue(file)) {
      // No record can be found from the middle, so the first piece has them all.
      if (piece.offset() > 0) {
        return new None();
      }
      last = Long.MAX_VALUE;
    }
    if (file.kind().format() == TableFormat.TEXT || file.options().byLines()) {
      return new Lines(file, piece.offset(), last, window, columns.sampling());
    }
    return file.kind().format() == TableFormat.CSV
        ? new CsvRecords(file, piece.offset(), last, window, columns)
        : new JsonRecords(file, piece.offset(), last, window, columns);
  }

  /** Reads the next records, and returns how many: 0 at the end of the piece. */
  int read(Cells cells);
}
