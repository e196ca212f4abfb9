package dev.daybreak.storage.scan;

import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Sieve;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.RowEdit;
import dev.daybreak.plan.table.RowLineage;
import dev.daybreak.plan.table.SnapshotEntry;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.parquet.ChunkShelf;
import dev.daybreak.storage.parquet.Footer;
import dev.daybreak.storage.parquet.Footers;
import dev.daybreak.storage.parquet.ParquetSource;
import dev.daybreak.storage.parquet.ReadAhead;
import dev.daybreak.storage.records.RecordSource;
import dev.daybreak.storage.source.FileKind;
import dev.daybreak.storage.source.FileMemo;
import dev.daybreak.storage.source.PlacedRows;
import dev.daybreak.storage.source.RowSource;
import dev.daybreak.storage.source.ScanRequest;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.text.TextSource;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/** Opens the scans of one worker. Thread-safe. */
public final class Scanner {
  private static final int POOL_BYTES_PER_FOOTER_BYTE = 32;
  private static final int POOL_BYTES_PER_VECTOR_BYTE = 128;
  private static final int BYTES_PER_VECTOR_KEY = 512;

  /** The job is empty when jobs share. */
  private record ShelfKey(String table, String job) {}

  private final ObjectStore store;
  private final MemoryPool pool;
  private final boolean shareScans;
  private final Footers footers;
  private final FileMemo<SnapshotEntry.Deletes, byte[]> vectors;
  private final Map<ShelfKey, ChunkShelf> shelves = new HashMap<>();

  /** With {@code shareScans}, running jobs that read one table use each other's reads. */
  public Scanner(ObjectStore store, MemoryPool pool, boolean shareScans) {
    this.store = store;
    this.pool = pool;
    this.shareScans = shareScans;
    this.footers = new Footers(store, pool.capacityBytes() / POOL_BYTES_PER_FOOTER_BYTE);
    vectors =
        new FileMemo<>(
            pool.capacityBytes() / POOL_BYTES_PER_VECTOR_BYTE,
            bytes -> BYTES_PER_VECTOR_KEY + bytes.length);
  }

  /**
   * The scan's outputs, in file order, for the rows of these pieces that pass its filters.
   *
   * @param keyFilters further tests, of its outputs
   */
  public BatchStream open(
      String job,
      Node.Scan scan,
      List<Sieve> keyFilters,
      TableSchema schema,
      List<FilePiece> pieces,
      TaskContext task) {
    ScanRequest request = requestOf(scan, schema);
    ScanRequest stored = withoutNumbers(request);
    ReadAhead readAhead = readAhead(job, stored, pieces);
    return new ScanStream(
        new LateDecoding(scan, request, keyFilters, task),
        request,
        pieces,
        store,
        task,
        format ->
            switch (format) {
              case PARQUET, DELTA ->
                  undeleted(new ParquetSource(stored, readAhead, task), job, request, pieces, task);
              case ORC, AVRO ->
                  undeleted(
                      new RecordSource(store, stored, format, task), job, request, pieces, task);
              case CSV, JSONL, TEXT ->
                  TextSource.of(store, request, piecesIn(format, schema, pieces), task);
            });
  }

  private RowSource undeleted(
      PlacedRows rows, String job, ScanRequest request, List<FilePiece> pieces, TaskContext task) {
    TableSchema schema = request.schema();
    return request.columns().stream().anyMatch(Scanner::isNumber)
            || UndeletedRows.placeOf(RowLineage.ID, request) >= 0
            || pieces.stream().anyMatch(piece -> piece.file().hasDeletes())
        ? new UndeletedRows(
            rows,
            request,
            new PositionDeletes(
                this,
                pieces.stream().map(FilePiece::file).distinct().toList(),
                job,
                schema.url(),
                task),
            new EqualityDeletes(
                schema, (columns, some) -> columnsOf(job, schema, columns, some, task), task))
        : rows;
  }

  /** Adds to each file's positions those that its vector or position deletes have. */
  public void addDeletedPositions(
      String job,
      TableSchema schema,
      SequencedMap<PinnedFile, BitSet> positions,
      TaskContext task) {
    try (var deletes =
        new PositionDeletes(this, List.copyOf(positions.keySet()), job, schema.url(), task)) {
      positions.forEach((file, own) -> own.or(deletes.of(file)));
    }
  }

  CompletableFuture<Footer> footerOf(PinnedFile file) {
    return footers.of(file);
  }

  CompletableFuture<byte[]> vectorOf(SnapshotEntry.Deletes deletes) {
    return vectors.get(deletes, () -> PositionDeletes.bytesOfVector(store, deletes));
  }

  /** These columns of every row of pieces of one format, be it deleted or not. */
  private PlacedRows columnsOf(
      String job,
      TableSchema schema,
      List<Symbol> columns,
      List<FilePiece> pieces,
      TaskContext task) {
    var request = ScanRequest.of(schema, columns);
    TableFormat format = FileKind.in(schema, pieces.getFirst().file().url()).format();
    return format == TableFormat.ORC || format == TableFormat.AVRO
        ? new RecordSource(store, request, format, task)
        : new ParquetSource(request, readAhead(job, request, pieces), task);
  }

  /** Starts to fetch the beginning of a scan that is about to be opened, and returns at once. */
  public void prefetch(String job, Node.Scan scan, TableSchema schema, List<FilePiece> pieces) {
    readAhead(job, withoutNumbers(requestOf(scan, schema)), pieces);
  }

  /** Drops whatever was kept only for this job. */
  public synchronized void release(String job) {
    shelves.values().removeIf(shelf -> shelf.leave(job));
  }

  private static List<FilePiece> piecesIn(
      TableFormat format, TableSchema schema, List<FilePiece> pieces) {
    return pieces.stream()
        .filter(piece -> FileKind.in(schema, piece.file().url()).format() == format)
        .toList();
  }

  private ReadAhead readAhead(String job, ScanRequest request, List<FilePiece> pieces) {
    List<FilePiece> parquet = piecesIn(TableFormat.PARQUET, request.schema(), pieces);
    ChunkShelf shelf = shelfOf(job, request.schema());
    return new ReadAhead(footers, shelf, request, parquet, pool.slotGuaranteeBytes());
  }

  private synchronized ChunkShelf shelfOf(String job, TableSchema schema) {
    ShelfKey key = new ShelfKey(schema.url(), shareScans ? "" : job);
    ChunkShelf shelf = shelves.computeIfAbsent(key, _ -> new ChunkShelf(store, pool));
    shelf.join(job);
    return shelf;
  }

  static boolean isNumber(Symbol column) {
    return column.name().equals(RowEdit.ROW.name());
  }

  /** No file holds its rows' numbers. */
  private static ScanRequest withoutNumbers(ScanRequest request) {
    return new ScanRequest(
        request.schema(),
        request.columns().stream().filter(column -> !isNumber(column)).toList(),
        request.checked(),
        request.filters().stream()
            .filter(filter -> Exprs.symbols(filter).stream().noneMatch(Scanner::isNumber))
            .toList(),
        request.outputs(),
        request.judged());
  }

  private static ScanRequest requestOf(Node.Scan scan, TableSchema schema) {
    List<Symbol> inFiles =
        scan.columns().stream()
            .filter(column -> !schema.isPartition(column.name()))
            .sorted(Comparator.comparing(Scanner::isNumber))
            .toList();
    List<Symbol> checked =
        scan.columns().stream()
            .filter(column -> schema.folderChecks().containsKey(column.name()))
            .toList();
    return new ScanRequest(schema, inFiles, checked, scan.filters(), scan.outputs(), scan.judged());
  }
}
