package dev.daybreak.storage.text;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.parse.JsonIndex;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.Assumptions;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.storage.source.BackgroundReads;
import dev.daybreak.storage.source.FileKind;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.RowSource;
import dev.daybreak.storage.source.ScanRequest;
import dev.daybreak.storage.source.Utf8;
import dev.daybreak.storage.store.ObjectStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of CSV and JSON Lines pieces, which must be opened in the order given here. */
public final class TextSource implements RowSource {
  private static final int MAX_PIECES_AHEAD = 32;
  private static final int MIN_BLOCK_BYTES = 256 << 10;
  private static final int MAX_BLOCK_BYTES = 4 << 20;

  /** The blocks of the current piece, as many again for the next ones, and the window. */
  private static final int BLOCKS_HELD = 3 * BlockStream.BLOCKS_AHEAD;

  private record Started(TextFile file, TextWindow window, long heldBytes) {}

  private final ObjectStore store;
  private final ScanRequest request;
  private final Iterator<FilePiece> unstarted;
  private final TaskContext task;
  private final TextDeclaration declared;
  private final Reservation memory;
  private final int blockBytes;
  private final Cells cells;
  private final List<TextColumn> columns = new ArrayList<>();
  private final Map<String, Integer> columnByKey = new HashMap<>();
  private final Set<String> knownKeys = new HashSet<>();

  /** Each column's place among the cells. */
  private final int[] cellsOf;

  /**
   * Whether each row is wanted, and each cell by one column. Others are encoded when they are read.
   */
  private final boolean encodesAtOnce;

  private final ArrayDeque<Started> ahead = new ArrayDeque<>();

  /** For the partition columns that the current file holds, by their place among the cells. */
  private final Map<Integer, TextFolderCheck> folders = new TreeMap<>();

  private long bytesAhead;
  private @Nullable TextFile file;
  private @Nullable TextWindow window;
  private @Nullable Records records;

  /** The source that the table's options ask for. */
  public static RowSource of(
      ObjectStore store, ScanRequest request, List<FilePiece> pieces, TaskContext task) {
    return request.schema().text().options().reader() instanceof SparkReader reader
            && reader.byLines()
            && !(request.schema().format() == TableFormat.JSONL
                && reader.flag(SparkReader.FOR_TYPES))
        ? new SparkRecords(store, request, pieces, task)
        : new TextSource(store, request, pieces, task);
  }

  public TextSource(
      ObjectStore store, ScanRequest request, List<FilePiece> pieces, TaskContext task) {
    this.store = store;
    this.request = request;
    this.unstarted = pieces.iterator();
    this.task = task;
    declared = TextDeclaration.of(request.schema());
    blockBytes =
        Math.clamp(
            task.pool().slotGuaranteeBytes() / BLOCKS_HELD, MIN_BLOCK_BYTES, MAX_BLOCK_BYTES);
    memory = task.newReservation();
    memory.resize((long) BLOCKS_HELD * blockBytes);
    int width = request.columns().size() + request.checked().size();
    cells = new Cells(width, width);
    request.schema().columns().forEach(column -> knownKeys.add(ScanRequest.keyOf(column.name())));
    cellsOf = new int[request.columns().size()];
    for (Symbol column : request.columns()) {
      String key = ScanRequest.keyOf(column.name());
      cellsOf[columns.size()] = columnByKey.computeIfAbsent(key, _ -> columns.size());
      columns.add(new TextColumn(column, request, cells.capacity));
    }
    for (int i = 0; i < request.checked().size(); i++) {
      columnByKey.put(ScanRequest.keyOf(request.checked().get(i).name()), columns.size() + i);
    }
    encodesAtOnce =
        request.filters().isEmpty()
            && IntStream.range(0, cellsOf.length).allMatch(column -> cellsOf[column] == column);
  }

  @Override
  public void open(FilePiece piece) {
    startAhead();
    Started next = ahead.removeFirst();
    bytesAhead -= next.heldBytes;
    startAhead();
    cells.clear();
    folders.clear();
    closeWindow();
    file = next.file;
    window = next.window;
    records = Records.open(next.file, piece, next.window, new Wanted(piece.file().url()));
  }

  private final class Wanted implements Records.Columns {
    private final String url;

    Wanted(String url) {
      this.url = url;
    }

    @Override
    public int columnOf(String name) {
      request.checkKnown(name, url);
      int column = columnByKey.getOrDefault(ScanRequest.keyOf(name), -1);
      if (column >= 0
          && column < columns.size()
          && request.heedsCase()
          && !request.columns().get(column).name().equals(name)) {
        return -1;
      }
      if (column >= columns.size()) {
        folders.computeIfAbsent(
            column, _ -> new TextFolderCheck(Objects.requireNonNull(file), name));
      }
      return column;
    }

    @Override
    public boolean isMixed(int column) {
      return column < columns.size() && columns.get(column).mixed;
    }

    @Override
    public boolean encodes(int column, int row, JsonIndex json, int value, TextWriter out) {
      return encodesAtOnce
          && column < columns.size()
          && columns.get(column).encodes(row, json, value, out);
    }

    @Override
    public void sawString(int column, int row) {
      if (column < columns.size()) {
        columns.get(column).sawString(row);
      }
    }

    @Override
    public @Nullable LateCommas lateCommas(CsvHeader header) {
      Assumptions assumed = request.schema().text().assumed();
      return assumed.thousandsLike().stream()
          .filter(name -> columnByKey.containsKey(ScanRequest.keyOf(name)))
          .filter(name -> keysOf(header.names()).contains(ScanRequest.keyOf(name)))
          .findFirst()
          .map(name -> new LateCommas(name, header, assumed.otherCommas()))
          .orElse(null);
    }

    private static Set<String> keysOf(List<String> names) {
      return names.stream().map(ScanRequest::keyOf).collect(Collectors.toSet());
    }

    @Override
    public boolean refusesEmptyEnd() {
      return request.schema().text().refusesEmptyEnd();
    }

    @Override
    public boolean refusesOnlyEmpty() {
      return request.schema().text().refusesOnlyEmpty();
    }

    /** Pinning compares the first lines of only some files, and of none if columns are declared. */
    @Override
    public void sawHeader(CsvHeader header) {
      if (header.basis() == CsvHeader.Basis.POSITION) {
        int fields = header.names().size();
        MalformedException.require(
            !request.inferred() || !knownKeys.contains(CsvHeader.unnamed(fields)),
            "it has %d fields, and other files have more. With no header, columns go by position"
                .formatted(fields));
      } else if (header.basis().isAssumed()) {
        requireAllKnown(header);
      } else if (header.basis() != CsvHeader.Basis.NO_RECORD
          && header.basis() != CsvHeader.Basis.SPARKS
          && (request.inferred() || !declared.columns().isEmpty())) {
        MalformedException.require(
            header.names().stream().map(ScanRequest::keyOf).anyMatch(knownKeys::contains),
            "it names none of the table's columns. Check its header and delimiter, or move the file");
      }
    }

    private void requireAllKnown(CsvHeader header) {
      for (String name : header.names()) {
        if (!knownKeys.contains(ScanRequest.keyOf(name))) {
          throw new MalformedException(
              "%s is no column of the table, so this may be a record and not a header. %s"
                  .formatted(Utf8.show(name), CsvHeader.DECLARE));
        }
      }
    }
  }

  private void startAhead() {
    long budget = (long) BlockStream.BLOCKS_AHEAD * blockBytes;
    while (unstarted.hasNext() && ahead.size() < MAX_PIECES_AHEAD && bytesAhead < budget) {
      FilePiece piece = unstarted.next();
      FileKind kind = FileKind.of(piece.file().url(), request.schema().format());
      TextFile text =
          new TextFile(store, piece.file(), kind, declared, BackgroundReads.EXECUTOR, task);
      long held = Math.min(piece.length(), budget);
      ahead.addLast(new Started(text, Records.prefetch(text, piece, blockBytes), held));
      bytesAhead += held;
    }
  }

  @Override
  public int advance() {
    columns.forEach(TextColumn::startBatch);
    int rows = Objects.requireNonNull(records).read(cells);
    folders.forEach((column, folder) -> folder.check(cells, column, rows));
    return rows;
  }

  /** The error for a problem in one of the current rows. */
  JobException located(MalformedException problem, int row) {
    return Objects.requireNonNull(file).located(problem, cells.offsets[row], "");
  }

  @Override
  public void places(long[] places, int rows) {
    System.arraycopy(cells.offsets, 0, places, 0, rows);
  }

  @Override
  public boolean allPass() {
    return false;
  }

  @Override
  public Column read(int column, int @Nullable [] rows, int count) {
    return columns
        .get(column)
        .read(Objects.requireNonNull(file), cells, cellsOf[column], rows, count);
  }

  @Override
  public void close() {
    closeWindow();
    memory.close();
  }

  private void closeWindow() {
    if (window != null) {
      window.close();
    }
  }
}
