package dev.daybreak.storage.scan;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.source.FileKind;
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

/** Reads a scan's pieces one after another, each with a source of its format. */
final class ScanStream implements BatchStream {
  private final TableSchema schema;
  private final Iterator<FilePiece> pieces;
  private final ObjectStore store;
  private final TaskContext task;
  private final Function<TableFormat, RowSource> sourceFactory;
  private final Map<TableFormat, RowSource> sources = new EnumMap<>(TableFormat.class);
  private final LateDecoding decoding;

  private @Nullable RowSource source;
  private @Nullable PinnedFile file;

  ScanStream(
      LateDecoding decoding,
      ScanRequest request,
      List<FilePiece> pieces,
      ObjectStore store,
      TaskContext task,
      Function<TableFormat, RowSource> sourceFactory) {
    this.decoding = decoding;
    this.schema = request.schema();
    this.pieces = pieces.iterator();
    this.store = store;
    this.task = task;
    this.sourceFactory = sourceFactory;
  }

  @Override
  public @Nullable Batch next() {
    try {
      while (true) {
        task.checkCancelled();
        RowSource from = source;
        int rows = from == null ? 0 : from.advance();
        if (from != null && rows > 0) {
          Batch batch = decoding.read(from, rows);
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
    source = sources.computeIfAbsent(FileKind.in(schema, url).format(), sourceFactory);
    source.open(piece);
    decoding.enter(piece);
  }

  @Override
  public void close() {
    sources.values().forEach(RowSource::close);
    decoding.release();
  }
}
