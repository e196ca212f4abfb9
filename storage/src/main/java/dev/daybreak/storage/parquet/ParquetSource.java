package dev.daybreak.storage.parquet;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.expr.Predicate;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.parquet.page.Windows;
import dev.daybreak.storage.source.BackgroundReads;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.PlacedRows;
import dev.daybreak.storage.source.ScanRequest;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The rows of Parquet pieces, which must be opened in the order that the read-ahead has. */
public final class ParquetSource implements PlacedRows {
  /** The arrays, each as long as a batch, that a column is decoded through. */
  private static final long SCRATCH_BYTES_PER_VALUE = 48;

  private final ScanRequest request;
  private final ReadAhead readAhead;
  private final TaskContext task;
  private final int batchRows;
  private final Reservation buffers;
  private final Reservation chunks;
  private final ScanContext scan;
  private final List<FlatColumn> flat;
  private final Map<Symbol, NestedColumn> nested = new HashMap<>();

  /** Which of those reads each column in the current file. */
  private final ScannedColumn[] columns;

  private final ParquetFolderCheck folders;

  private @Nullable Footer footer;
  private @Nullable FilePiece piece;
  private Iterator<Footer.Section> sections = Collections.emptyIterator();
  private List<GroupPlan> plans = List.of();
  private int current;
  private long leftInGroup;

  public ParquetSource(ScanRequest request, ReadAhead readAhead, TaskContext task) {
    this.request = request;
    this.readAhead = readAhead;
    this.task = task;
    buffers = task.newReservation();
    int leaves = request.columns().stream().mapToInt(column -> leavesOf(column.type())).sum();
    batchRows = Batch.rowsFor(leaves);
    buffers.resize(SCRATCH_BYTES_PER_VALUE * leaves * batchRows);
    chunks = task.newReservation();
    folders = new ParquetFolderCheck(request.checked(), readAhead.shelf(), task);
    var windows = new Windows(buffers, task.pool().capacityBytes(), leaves);
    TableSchema schema = request.schema();
    scan =
        new ScanContext(
            schema.origin(),
            !request.inferred()
                && schema.fieldIds() == null
                && schema.text().options().reader() != null,
            readAhead.shelf(),
            task,
            buffers,
            windows,
            batchRows);
    flat = request.columns().stream().map(symbol -> new FlatColumn(symbol, scan)).toList();
    columns = flat.toArray(ScannedColumn[]::new);
  }

  private static int leavesOf(Type type) {
    return Math.max(
        1,
        type.children().stream()
            .map(Field::type)
            .filter(child -> !child.equals(Type.UNTYPED))
            .mapToInt(ParquetSource::leavesOf)
            .sum());
  }

  @Override
  public void open(FilePiece piece) {
    footer = BackgroundReads.await(readAhead.next(), task);
    footer.columns().forEach(column -> request.checkKnown(column.name(), piece.file().url()));
    if (footer.index() instanceof RangeIndex index) {
      request.checkKnown(index.name(), piece.file().url());
    }
    for (Symbol column : request.columns()) {
      if (footer.isAmbiguous(column.name())) {
        throw new MalformedException(
                "several columns are named \"%s\", if case is ignored. Declare the one to read, in its own case"
                    .formatted(column.name()))
            .at(piece.file().url());
      }
    }
    this.piece = piece;
    sections = footer.sectionsOf(piece).iterator();
    plans = GroupPlan.of(piece, footer, footer.groups(), request);
    current = -1;
    leftInGroup = 0;
  }

  @Override
  public int advance() {
    while (leftInGroup == 0) {
      while (current + 1 == plans.size()) {
        if (!sections.hasNext()) {
          return 0;
        }
        plan(sections.next());
      }
      GroupPlan plan = plans.get(++current);
      folders.check(Objects.requireNonNull(footer), plan);
      if (mayHaveMatch(plan)) {
        startGroup(plan);
      }
    }
    return nextBatch();
  }

  private void plan(Footer.Section section) {
    task.checkCancelled();
    List<Footer.Group> groups =
        BackgroundReads.await(
            CompletableFuture.supplyAsync(section.read(), BackgroundReads.EXECUTOR), task);
    plans =
        GroupPlan.of(
            Objects.requireNonNull(piece), Objects.requireNonNull(footer), groups, request);
    current = -1;
  }

  /** Reads a lookup's key alone, as far as the first row that passes. */
  private boolean mayHaveMatch(GroupPlan plan) {
    GroupPlan.Lookup lookup = plan.lookup();
    if (lookup == null) {
      return true;
    }
    Predicate test = Predicate.of(List.of(lookup.filter()), List.of(lookup.key()));
    int key = request.columns().indexOf(lookup.key());
    int[] passed = new int[batchRows];
    startGroup(plan.firstPass());
    while (leftInGroup > 0) {
      task.checkCancelled();
      int rows = nextBatch();
      if (test.select(new Batch(rows, new Column[] {read(key, null, rows)}), passed) > 0) {
        return true;
      }
    }
    return false;
  }

  private int nextBatch() {
    int rows = (int) Math.min(leftInGroup, batchRows);
    for (int column = 0; column < columns.length; column++) {
      try {
        rows = Math.min(rows, columns[column].available());
      } catch (MalformedException e) {
        throw located(e, column);
      }
    }
    for (ScannedColumn column : columns) {
      column.beginBatch(rows);
    }
    leftInGroup -= rows;
    return rows;
  }

  private void startGroup(GroupPlan plan) {
    Footer file = Objects.requireNonNull(footer);
    // Without room for whole chunks, any that were not fetched ahead are read a page at a time.
    // Those that are too large to be fetched whole always are, and must leave room for their pages.
    boolean streamed = file.wholeFile() == null && !readAhead.fetchesWhole(file, plan.firstPass());
    if (chunks.tryResize(streamed ? 0 : plan.storedBytes())) {
      readAhead.request(file, plan, true);
      if (current + 1 < plans.size()) {
        readAhead.request(file, plans.get(current + 1).firstPass(), false);
      }
    }
    for (int column = 0; column < columns.length; column++) {
      Symbol symbol = request.columns().get(column);
      columns[column] =
          file.nestedAt(file.positionOf(symbol.name())) == null
              ? flat.get(column)
              : nested.computeIfAbsent(symbol, _ -> new NestedColumn(symbol, scan));
      try {
        columns[column].start(file, plan);
      } catch (MalformedException e) {
        throw located(e, column);
      }
    }
    leftInGroup = plan.group().rows();
  }

  /** How many rows of the file come before the end of the current ones. */
  @Override
  public long endPosition() {
    Footer file = Objects.requireNonNull(footer);
    if (file.isLarge()) {
      throw new MalformedException(
              ErrorCode.NOT_SUPPORTED,
              "it has deleted rows, and a footer of over 4 MiB. Compact its table")
          .at(plans.get(current).file().url());
    }
    return file.rowsThrough(plans.get(current).group()) - leftInGroup;
  }

  @Override
  public boolean allPass() {
    return plans.get(current).allPass();
  }

  @Override
  public Column read(int column, int @Nullable [] rows, int count) {
    try {
      return columns[column].read(rows, count);
    } catch (MalformedException e) {
      throw located(e, column);
    }
  }

  private JobException located(MalformedException failure, int column) {
    GroupPlan plan = plans.get(current);
    return failure.at(
        "%s, row group %d, column \"%s\""
            .formatted(
                plan.file().url(), plan.group().number(), request.columns().get(column).name()));
  }

  @Override
  public void close() {
    buffers.close();
    chunks.close();
    flat.forEach(FlatColumn::close);
  }
}
