package dev.daybreak.storage.text;

import static dev.daybreak.storage.text.CsvTokenizer.INCOMPLETE;
import static dev.daybreak.storage.text.CsvTokenizer.MAX_RECORD_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.Utf8;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a piece of a CSV file.
 *
 * <p>Invariant: a piece ends exactly where the next one begins, and checks this itself. The first
 * piece begins rightly, so by induction no record is lost or doubled, even in a damaged file.
 */
final class CsvRecords implements Records {
  private static final Pattern SPARKS_NAME = Pattern.compile("/part-\\d[^/]*$");

  /** Blank lines or a footer may put the end of a file in the piece after that of its total. */
  private static final int MAX_FOOTER_BYTES = 4096;

  private final TextFile file;
  private final long start;
  private final long end;
  private final TextWindow text;
  private final CsvHeader header;
  private final CsvTokenizer tokens;
  private final int[] columnOfField;
  private final int[] wantedFields;
  private final Spelling spelling;
  private final byte[][] names;
  private final @Nullable LateCommas commas;

  /** The fields for which the header has no name. */
  private final BitSet unnamed = new BitSet();

  private final boolean checksQuotes;
  private final boolean checksRepeats;
  private final boolean sampling;
  private final boolean skipsEmpty;
  private final boolean emptyIsNull;

  /** Whether the escape is unknown, and either is being inferred or may well be Spark's. */
  private final boolean judgesQuoting;

  private final Runnable onPlainQuoting;
  private final boolean refusesEmptyEnd;
  private boolean endChecked;
  private boolean hasFilledRow;

  /** Whether this piece has yet to show that the file is not all empty rows. The first one does. */
  private boolean seeksRealRow;

  /** Null if no total is looked for, or once they have been handed on. */
  private @Nullable EdgeRows edges;

  /** Whether empty rows follow the last, which may go on to the end of the file. */
  private boolean endsEmpty;

  /** Where the last record starts if it has only delimiters, and otherwise -1. */
  private long bareRow = -1;

  CsvRecords(TextFile file, long start, long end, TextWindow text, Columns columns) {
    this.file = file;
    this.start = start;
    this.end = end;
    this.text = text;
    TextWindow top = start == 0 ? text : file.open(0, 0, TextFile.USUAL_BLOCK_BYTES);
    try {
      header = CsvHeader.read(file, top);
    } catch (MalformedException e) {
      throw file.located(e, top.offset(), "");
    }
    try {
      columnOfField = columnsOf(header, columns);
    } catch (MalformedException e) {
      throw file.located(e, header.start(), "");
    }
    tokens = header.tokenizer();
    commas = columns.lateCommas(header);
    spelling = new Spelling(file.options().nullText());
    checksQuotes = QuoteCheck.appliesTo(file, header);
    sampling = columns.sampling();
    onPlainQuoting = columns::sawPlainQuoting;
    judgesQuoting =
        file.options().escape() == null
            && file.options().quote() == null
            && (sampling
                || file.options().readBySpark()
                || SPARKS_NAME.matcher(file.file().url()).find());
    emptyIsNull = file.options().readsQuotedEmptyAsNull();
    skipsEmpty = file.options().emptyRows() == TextOptions.EmptyRows.SKIP;
    // In a file of one column, a blank line is the usual way to write a null.
    refusesEmptyEnd = columns.refusesEmptyEnd() && header.names().size() > 1;
    seeksRealRow = columns.refusesOnlyEmpty() && header.names().size() > 1 && start == 0;
    names = header.names().stream().map(name -> name.getBytes(UTF_8)).toArray(byte[][]::new);
    for (int field = 0; field < names.length; field++) {
      unnamed.set(field, header.names().get(field).equals(CsvHeader.unnamed(field)));
    }
    // A single word may well be a value too, and so may single letters.
    checksRepeats =
        switch (header.basis()) {
          case POSITION, SPARKS, NO_RECORD -> false;
          case EVIDENT -> true;
          case DECLARED, LIKELY, GUESSED -> names.length > 1 && names[0].length > 1;
        };
    wantedFields =
        IntStream.range(0, columnOfField.length).filter(i -> columnOfField[i] >= 0).toArray();
    if (file.declared().columns().isEmpty() && columns.seeksTotal()) {
      String mark = Objects.requireNonNullElse(file.options().decimalMark(), "");
      edges = new EdgeRows(new RowSums(names.length, mark), file.declared().files());
    }
    if (start > 0) {
      skipTo(new CsvBoundary(file, header).find(text));
    }
  }

  private static int[] columnsOf(CsvHeader header, Columns columns) {
    columns.sawHeader(header);
    int[] columnOfField = new int[header.names().size()];
    Set<Integer> taken = new HashSet<>();
    for (int field = 0; field < columnOfField.length; field++) {
      int column = columns.columnOf(header.names().get(field));
      if (column >= 0 && !taken.add(column)) {
        if (!columns.sampling()) {
          throw new MalformedException(
              """
              the header names "%s" twice, if case is ignored. Give each column its own name, or \
              leave this one out of the query"""
                  .formatted(header.names().get(field)));
        }
        column = -1;
      }
      columnOfField[field] = column;
    }
    return columnOfField;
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
          if (header.isRow(tokens)) {
            check(next);
            endsEmpty = isEmpty();
            bareRow = endsEmpty && !tokens.anyQuoted() ? text.offset() : -1;
            seeksRealRow &= bareRow >= 0;
            hasFilledRow |= !endsEmpty;
            if (edges != null && !endsEmpty) {
              edges.add(text.offset()).fill(tokens, text.bytes(), text.position(), next, spelling);
            }
            if (bareRow < 0 || !skipsEmpty) {
              store(cells, rows++);
            }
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
      if (rows == 0 && commas != null && hasFilledRow) {
        commas.requireNone();
      }
    } catch (MalformedException e) {
      throw file.located(e, text.offset(), "");
    }
    cells.bytes = text.bytes();
    cells.semicolons = header.dialect().delimiter() == ';';
    if (rows == 0 && edges != null && file.task() instanceof TaskContext task) {
      handOn(edges, task);
      edges = null;
    }
    if (rows == 0 && refusesEmptyEnd && bareRow >= 0) {
      requireAnotherRow();
    }
    if (rows == 0 && seeksRealRow) {
      requireRealRow();
    }
    return rows;
  }

  private void handOn(EdgeRows rows, TaskContext task) {
    long size = file.file().size();
    if (end != Long.MAX_VALUE && !endsEmpty && size - text.offset() > MAX_FOOTER_BYTES) {
      rows.releaseAll();
    }
    CsvTotals.add(task, file, start, Math.min(end, size), rows);
  }

  /** For a sample that has had every record. */
  void requireNoTotal() {
    if (edges != null) {
      CsvTotals.requireNone(file, edges);
    }
  }

  private void check(int recordEnd) {
    if (commas != null) {
      commas.add(tokens, text.bytes());
    }
    MalformedException.require(
        !checksRepeats || !repeatsHeader(),
        "it repeats the header, as when files are joined end to end. Remove the line");
    if (checksQuotes && tokens.anyQuoted()) {
      QuoteCheck.requireOneRecord(text.bytes(), text.position(), recordEnd, names.length);
      for (int field : wantedFields) {
        if (tokens.quoted(field) && !sampling) {
          QuoteCheck.requireReason(text.bytes(), tokens.start(field), tokens.length(field));
        }
      }
    }
  }

  /** Spaces or a byte-order mark may stand before a name. */
  private boolean repeatsHeader() {
    for (int field = names.length - 1; field >= 0; field--) {
      byte[] name = names[field];
      int end = tokens.start(field) + tokens.length(field);
      boolean endsInName =
          tokens.length(field) >= name.length
              && Arrays.equals(name, 0, name.length, text.bytes(), end - name.length, end);
      boolean repeats = endsInName && (tokens.length(field) == name.length || isName(field));
      if (!repeats && !(unnamed.get(field) && written(field).isEmpty())) {
        return false;
      }
    }
    return true;
  }

  private boolean isName(int field) {
    return written(field).equals(header.names().get(field));
  }

  private String written(int field) {
    return Records.nameOf(tokens.written(text.bytes(), field)).strip();
  }

  /** Whether the record has only delimiters, as a spreadsheet's empty row does. */
  private boolean isEmpty() {
    for (int field = 0; field < tokens.fields(); field++) {
      if (tokens.length(field) > 0) {
        return false;
      }
    }
    return true;
  }

  private void store(Cells cells, int row) {
    cells.offsets[row] = text.offset();
    for (int field : wantedFields) {
      int column = columnOfField[field];
      cells.starts.get(column)[row] = tokens.start(field);
      if (judgesQuoting && tokens.quoted(field)) {
        judgeQuoting(field);
      }
      int length = tokens.unescape(text.bytes(), field);
      boolean isNull =
          length == 0
              ? emptyIsNull
              : spelling.isDeclaredNull(text.bytes(), tokens.start(field), length);
      cells.lengths.get(column)[row] = isNull ? Cells.NULL : length;
    }
  }

  private void judgeQuoting(int field) {
    CsvTokenizer.Quoting shown = tokens.quotingOf(text.bytes(), field);
    if (shown == CsvTokenizer.Quoting.PLAIN) {
      onPlainQuoting.run();
    } else if (shown == CsvTokenizer.Quoting.AMBIGUOUS && !sampling) {
      throw new MalformedException(
          """
          %s has two backslashes, which is how Spark and INSERT OVERWRITE DIRECTORY write one. Declare \
          the option escape as \\ if they stand for one, or as " if they are two"""
              .formatted(Utf8.show(tokens.written(text.bytes(), field))));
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
      passRow();
    }
    throw new MalformedException("the quotes before this line do not pair up");
  }

  /** The next piece may hold only blank lines, so the piece with the last record must tell. */
  private void requireAnotherRow() {
    try {
      while (!text.exhausted()) {
        if (passRow()) {
          bareRow = -1;
          return;
        }
      }
    } catch (MalformedException e) {
      throw file.located(e, text.offset(), "");
    }
    throw endsInEmptyRow();
  }

  private void requireRealRow() {
    try {
      while (seeksRealRow && !text.exhausted()) {
        long offset = text.offset();
        if (passRow()) {
          seeksRealRow = isEmpty() && !tokens.anyQuoted();
          bareRow = seeksRealRow ? offset : -1;
        }
      }
    } catch (MalformedException e) {
      throw file.located(e, text.offset(), "");
    }
    if (bareRow >= 0) {
      throw endsInEmptyRow();
    }
  }

  private RuntimeException endsInEmptyRow() {
    String problem =
        """
        the file ends in an empty row, and the answer depends on whether that counts. Declare the \
        option empty_rows=skip if a spreadsheet left it, or empty_rows=keep if it is a row of nulls""";
    return file.located(new MalformedException(problem), bareRow, "");
  }

  /** Takes a step beyond the piece, and says whether that passed a row. */
  private boolean passRow() {
    int after = tokens.read(text, text.position(), false);
    if (after == INCOMPLETE) {
      text.fill(MAX_RECORD_BYTES);
      return false;
    }
    boolean isRow = header.isRow(tokens);
    text.moveTo(after);
    return isRow;
  }
}
