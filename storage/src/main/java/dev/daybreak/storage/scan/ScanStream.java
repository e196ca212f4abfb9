package dev.daybreak.storage.scan;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.expr.Predicate;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.storage.source.ConstantColumns;
import dev.daybreak.storage.source.FileKind;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.source.RowSource;
import dev.daybreak.storage.source.ScanRequest;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.store.Versions;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Filters first and decodes late: other columns are read only for the rows that pass. */
final class ScanStream implements BatchStream {
  private final List<Symbol> symbols;
  private final @Nullable TableFormat declaredFormat;
  private final Iterator<FilePiece> pieces;
  private final ObjectStore store;
  private final TaskContext task;
  private final Function<TableFormat, RowSource> sourceFactory;
  private final Map<TableFormat, RowSource> sources = new EnumMap<>(TableFormat.class);
  private final @Nullable Predicate predicate;

  // These are by position in the scan's columns.
  /** The position among the source's columns, or -1 for a partition column. */
  private final int[] inSource;

  private final boolean[] filtered;
  private final Gatherer[] gatherers;

  /** The partition columns, and the filters' columns for the current rows. */
  private final Column[] early;

  private final int[] outputs;
  private final Column[] result;
  private final int[] selected = new int[Batch.MAX_ROWS];
  private @Nullable RowSource source;
  private @Nullable PinnedFile file;
  private @Nullable String folder;

  ScanStream(
      Node.Scan scan,
      ScanRequest request,
      List<FilePiece> pieces,
      ObjectStore store,
      TaskContext task,
      Function<TableFormat, RowSource> sourceFactory) {
    this.symbols = scan.columns();
    this.declaredFormat = request.schema().format();
    this.pieces = pieces.iterator();
    this.store = store;
    this.task = task;
    this.sourceFactory = sourceFactory;
    predicate = scan.filters().isEmpty() ? null : Predicate.of(scan.filters(), symbols);
    inSource = symbols.stream().mapToInt(request.columns()::indexOf).toArray();
    filtered = new boolean[symbols.size()];
    for (Symbol column : Exprs.symbols(scan.filters())) {
      filtered[symbols.indexOf(column)] = true;
    }
    gatherers = symbols.stream().map(_ -> new Gatherer()).toArray(Gatherer[]::new);
    early = new Column[symbols.size()];
    outputs = scan.outputs().stream().mapToInt(symbols::indexOf).toArray();
    result = new Column[outputs.length];
  }

  @Override
  public @Nullable Batch next() {
    try {
      while (true) {
        task.checkCancelled();
        RowSource from = source;
        int rows = from == null ? 0 : from.advance();
        if (from != null && rows > 0) {
          Batch batch = read(from, rows);
          if (batch != null) {
            return batch;
          }
        } else if (pieces.hasNext()) {
          open(pieces.next());
        } else {
          return null;
        }
      }
    } catch (StoreException e) {
      throw e.asJobException();
    } catch (JobException e) {
      if (e.code() == ErrorCode.BAD_DATA && file != null) {
        Versions.requireUnchanged(store, file);
      }
      throw e;
    }
  }

  private void open(FilePiece piece) {
    file = piece.file();
    String url = file.url();
    source = sources.computeIfAbsent(FileKind.of(url, declaredFormat).format(), sourceFactory);
    source.open(piece);
    if (!Partitions.folderOf(url).equals(folder)) {
      folder = Partitions.folderOf(url);
      for (int i = 0; i < early.length; i++) {
        if (inSource[i] < 0) {
          early[i] = ConstantColumns.of(Partitions.valueOf(symbols.get(i), folder));
        }
      }
    }
  }

  private @Nullable Batch read(RowSource from, int rows) {
    Predicate filter = from.allPass() ? null : predicate;
    int count = rows;
    if (filter != null) {
      for (int i = 0; i < early.length; i++) {
        if (filtered[i] && inSource[i] >= 0) {
          early[i] = from.read(inSource[i], null, rows);
        }
      }
      count = filter.select(new Batch(rows, early), selected);
      if (count == 0) {
        return null;
      }
    }
    int[] wanted = count == rows ? null : selected;
    for (int out = 0; out < outputs.length; out++) {
      int i = outputs[out];
      if (inSource[i] < 0) {
        result[out] = early[i];
      } else if (filter != null && filtered[i]) {
        result[out] = wanted == null ? early[i] : gatherers[i].gather(early[i], wanted, count);
      } else {
        result[out] = from.read(inSource[i], wanted, count);
      }
    }
    return new Batch(count, result);
  }

  @Override
  public void close() {
    sources.values().forEach(RowSource::close);
  }
}
