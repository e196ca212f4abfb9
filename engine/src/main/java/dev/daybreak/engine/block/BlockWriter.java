package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchGatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.LongTextSplitter;
import dev.daybreak.engine.memory.Reservation;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.engine.pack.FieldRanges;
import dev.daybreak.engine.pack.Fields;
import dev.daybreak.engine.pack.Packing;
import dev.daybreak.engine.pack.Unpacker;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.StageSummary;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts rows into buckets and encodes them as blocks. Rows keep their order within a bucket, unless
 * their {@link Shipping} says that they need not.
 *
 * <p>A batch is first packed into a word or two a row, and only those words are scattered, straight
 * into the form that a block has. A bucket becomes a block when its stretch is full, so a hot
 * bucket does not shorten the others' blocks. Stretches start short, grow with the input, and
 * shrink when the pool wants memory back.
 */
public final class BlockWriter implements AutoCloseable {
  private static final int MIN_BLOCK_ROWS = 8;
  private static final int FIRST_ROWS_IN_ALL = 1 << 15;
  private static final int GROWTH = 4;

  /** Writing, moving and reading one more block costs about what room for so many rows does. */
  private static final int ROOM_PER_BLOCK = 2048;

  /** Blocks are as long as this many waiting rows allow, within the next two figures. */
  private static final int WANTED_ROWS_IN_ALL = 1 << 19;

  private static final int LEAST_WANTED_BLOCK_ROWS = 512;
  private static final int MOST_WANTED_BLOCK_ROWS = 1024;

  /**
   * Twice the waiting rows save each a bit of its key, and more if {@link RepeatedKeys keys
   * repeat}.
   */
  private static final int WANTED_KEYED_ROWS = 1 << 22;

  /** So few buckets stay in the cache even with blocks as long as a batch. */
  private static final int FEW_BUCKETS = 32;

  /** Ending blocks at this length costs less than packing their rows again, and wider. */
  private static final int FAIR_BLOCK_ROWS = 48;

  /** Dense blocks do not get wider with their packing, and cost more each. */
  private static final int FAIR_DENSE_BLOCK_ROWS = 256;

  /** Compressed text takes a table in each block, so it needs longer ones. */
  private static final int FAIR_ROWS_PER_TEXT_BYTE = 8;

  private static final int MAX_TEXT_BYTES_PER_BUCKET = 1 << 18;

  private static final int MIN_PAGE_BYTES = 128;
  private static final int MAX_PAGE_BYTES = 4096;

  private static final long MIN_DICTIONARIES_BYTES = 4 << 20;

  private final List<Type> types;
  private final int buckets;
  private final BlockSink sink;
  private final Shipping shipping;
  private final @Nullable DenseWords dense;
  private final @Nullable ImpliedKeys impliedKeys;
  private final @Nullable ScaledReals[] reals;
  private final TaskContext task;
  private final Reservation memory;
  private final long keptBytes;
  private final int[] stringColumns;
  private final WaitingStrings[] strings;
  private final Unpacker[] valueReaders;

  private final Fields fields;
  private final BatchGatherer slicer;
  private final PackingChooser chooser;
  private final BlockOutput shape = new BlockOutput();
  private BlockOutput out = new BlockOutput();
  private List<Symbol> layout = List.of();
  private WaitingRows waiting;
  private long[][] words = {};
  private long[][] wordsOfBlock = {};
  private int maxBlockRows;
  private long rowsWritten;
  private long fullBlocks;

  /** For blocks that stay with the task, and so are not compressed. */
  public BlockWriter(List<Type> types, int buckets, BlockSink sink, TaskContext task) {
    this(types, buckets, sink, task, Shipping.NONE);
  }

  public BlockWriter(
      List<Type> types, int buckets, BlockSink sink, TaskContext task, Shipping shipping) {
    this.shipping = shipping;
    dense = shipping.isDense() ? new DenseWords(buckets, shipping.key()) : null;
    impliedKeys =
        shipping.isDense() && shipping.impliedKey() >= 0
            ? new ImpliedKeys(shipping.allBuckets())
            : null;
    reals = new ScaledReals[types.size()];
    for (int i = 0; dense != null && i < reals.length; i++) {
      boolean scales = types.get(i).floating() && i != shipping.impliedKey();
      reals[i] = scales ? new ScaledReals(types.get(i).equals(Type.FLOAT)) : null;
    }
    this.types = types;
    this.buckets = buckets;
    this.sink = sink;
    this.task = task;
    memory = task.newReservation();
    keptBytes = Math.min(task.pool().slotGuaranteeBytes(), 16 << 20);
    stringColumns = IntStream.range(0, types.size()).filter(i -> types.get(i).bytes()).toArray();
    strings = new WaitingStrings[stringColumns.length];
    valueReaders = new Unpacker[stringColumns.length];
    long pageShare = keptBytes / 2 / Math.max(1, (long) buckets * strings.length);
    int pageBytes = Integer.highestOneBit(Math.clamp(pageShare, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
    // The columns' dictionaries may all grow in one batch, before memory is asked for again.
    Arrays.setAll(
        strings,
        i ->
            new WaitingStrings(
                stringColumns[i],
                new TextPages(buckets, pageBytes, task.pool().arrays()),
                Math.max(MIN_DICTIONARIES_BYTES, keptBytes) / strings.length,
                shipping.byteNanos()));
    Arrays.setAll(valueReaders, i -> new Unpacker(stringColumns[i]));
    fields = new Fields(types.size());
    slicer = new BatchGatherer(types.size());
    chooser = new PackingChooser(types.size(), buckets, shipping.isDense());
    maxBlockRows = Math.min(wantedBlockRows(), Batch.rowsFor(types.size()));
    int firstRows = FIRST_ROWS_IN_ALL / Batch.MAX_ROWS * Batch.rowsFor(types.size());
    int blockRows = Math.clamp(firstRows / buckets, MIN_BLOCK_ROWS, maxBlockRows);
    waiting =
        new WaitingRows(Packing.exact(chooser.overall), buckets, blockRows, task.pool().arrays());
  }

  private int wantedBlockRows() {
    if (dense != null && shipping.key() >= 0) {
      return Math.clamp(WANTED_KEYED_ROWS / buckets, LEAST_WANTED_BLOCK_ROWS, Batch.MAX_ROWS);
    }
    return buckets <= FEW_BUCKETS
        ? Batch.MAX_ROWS
        : Math.clamp(WANTED_ROWS_IN_ALL / buckets, LEAST_WANTED_BLOCK_ROWS, MOST_WANTED_BLOCK_ROWS);
  }

  /** Starts from what the stage's last writer of these columns left: its symbols. */
  public void takeOver(List<Symbol> columns) {
    layout = columns;
    for (int i = 0; i < strings.length; i++) {
      strings[i].compressor.takeOver(layout.get(stringColumns[i]), task);
    }
  }

  /** Leaves those to the next, after a {@link #takeOver}. No row waits, and none follows. */
  public void handOver() {
    for (int i = 0; i < strings.length; i++) {
      strings[i].compressor.leaveTo(layout.get(stringColumns[i]), task);
    }
  }

  /** Adds each row to the bucket that {@code bucketOfRow} gives for it. */
  public void write(Batch batch, int[] bucketOfRow) {
    for (int from = 0; from < batch.rows(); ) {
      int count = LongTextSplitter.rowsThatFit(batch, from);
      writeFitting(
          slicer.slice(batch.columns(), from, count),
          from == 0 ? bucketOfRow : Arrays.copyOfRange(bucketOfRow, from, from + count));
      from += count;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void writeFitting(Batch batch, int[] bucketOfRow) {
    int rows = batch.rows();
    loadFields(batch);
    long textBytes = compressibleBytes() / (rowsWritten + rows);
    Packing packing = chooser.choose(fields, rows, textBytes);
    if (packing != waiting.packing) {
      long fairRows =
          (dense == null ? FAIR_BLOCK_ROWS : FAIR_DENSE_BLOCK_ROWS)
              + FAIR_ROWS_PER_TEXT_BYTE * textBytes;
      if (chooser.narrowed() || waiting.rows() >= buckets * fairRows) {
        flush();
      }
      repack(packing);
      describeShape();
    }
    rowsWritten += rows;
    growIfDue();
    words = packing.roomIn(words, rows);
    packing.pack(fields, rows, words);
    for (int from = 0; from < rows; ) {
      int to = waiting.add(words, bucketOfRow, from, rows);
      for (WaitingStrings column : strings) {
        column.add(bucketOfRow, from, to);
      }
      if (waiting.rows(bucketOfRow[to - 1]) == waiting.blockRows) {
        flush(bucketOfRow[to - 1]);
        fullBlocks++;
      }
      from = to;
    }
    for (WaitingStrings column : strings) {
      column.forgetSource();
    }
    flushLongText(bucketOfRow, rows);
    if (!tryHold(retainedBytes())) {
      shrink();
    }
  }

  /** Encodes every waiting row. */
  public void flush() {
    for (int bucket = 0; bucket < buckets; bucket++) {
      if (waiting.rows(bucket) > 0) {
        flush(bucket);
      }
    }
  }

  /** No value written to a column lies outside these. Nulls count as zero. */
  public StageSummary.Bounds bounds(int column) {
    int first = column * Fields.PER_COLUMN;
    FieldRanges ranges = chooser.overall;
    if (types.get(column).bytes()
        || types.get(column).floating()
        || (ranges.least(first + Fields.EXCESS) | ranges.greatest(first + Fields.EXCESS)) != 0) {
      return StageSummary.Bounds.UNKNOWN;
    }
    if (impliedKeys != null && column == shipping.impliedKey() && rowsWritten > 0) {
      return impliedKeys.bounds();
    }
    return rowsWritten == 0
        ? StageSummary.Bounds.NO_VALUES
        : new StageSummary.Bounds(
            ranges.least(first + Fields.VALUE), ranges.greatest(first + Fields.VALUE));
  }

  /** Frees the memory. Rows that were not flushed are dropped. */
  @Override
  public void close() {
    memory.close();
    waiting.release();
    Arrays.stream(strings).forEach(WaitingStrings::trim);
  }

  private long compressibleBytes() {
    long bytes = 0;
    for (WaitingStrings column : strings) {
      bytes += column.compressibleBytes();
    }
    return bytes;
  }

  private void loadFields(Batch batch) {
    for (int column = 0, string = 0; column < types.size(); column++) {
      if (impliedKeys != null && column == shipping.impliedKey()) {
        LongColumn keys = impliedKeys.shorten((LongColumn) batch.column(column), batch.rows());
        fields.setNumbers(column, keys, batch.rows());
        continue;
      }
      ScaledReals scaled = reals[column];
      if (scaled != null) {
        LongColumn values = (LongColumn) batch.column(column);
        if (scaled.adapt(values, batch.rows())) {
          flush();
          describeShape();
        }
        fields.setNumbers(column, scaled.shorten(values, batch.rows()), batch.rows());
        continue;
      }
      if (!types.get(column).bytes()) {
        fields.setNumbers(column, batch.column(column), batch.rows());
        continue;
      }
      WaitingStrings own = strings[string++];
      if (!own.accept(batch.column(column), batch.rows(), fields)) {
        flush();
        own.stopCoding();
        own.accept(batch.column(column), batch.rows(), fields);
        describeShape();
      }
    }
  }

  private void describeShape() {
    int[] forms = new int[types.size()];
    for (int i = 0; i < strings.length; i++) {
      forms[stringColumns[i]] = strings[i].form();
    }
    int[] scales =
        Arrays.stream(reals).mapToInt(r -> r == null ? ScaledReals.NONE : r.scale()).toArray();
    int bits = impliedBits();
    var described =
        new BlockShape(forms, scales, waiting.packing, bits > 0 ? shipping.impliedKey() : -1, bits);
    shape.clear();
    if (dense == null) {
      described.write(shape);
    } else {
      described.writeDense(shape);
      dense.forgetTrims();
    }
  }

  private int impliedBits() {
    return impliedKeys == null ? 0 : impliedKeys.bits();
  }

  private void flush(int bucket) {
    int rows = waiting.rows(bucket);
    for (WaitingStrings column : strings) {
      if (column.needsValuesOf(rows)) {
        wordsOfBlock = waiting.packing.roomIn(wordsOfBlock, rows);
        waiting.load(bucket, wordsOfBlock, 0);
        break;
      }
    }
    out.clear();
    if (dense == null) {
      out.putUnsigned(BlockFormat.VERSION, 1);
      out.putUnsigned(rows, 2);
      out.putCounted(shape);
      waiting.drainTo(bucket, out);
    } else {
      drainDense(dense, bucket);
    }
    for (int i = 0; i < strings.length; i++) {
      int[] values =
          strings[i].needsValuesOf(rows)
              ? valueReaders[i].ints(waiting.packing, wordsOfBlock, rows)
              : null;
      strings[i].drainTo(bucket, values, rows, out);
    }
    out.putUnsigned(0, dense == null ? BlockFormat.PADDING : 0);
    sink.append(bucket, rows, out.bytes(), 0, out.size());
  }

  private void drainDense(DenseWords words, int bucket) {
    out.putUnsigned(BlockFormat.DENSE_VERSION, 1);
    out.putVarint(waiting.rows(bucket));
    out.putVarint(shape.size());
    out.putBytes(shape.bytes(), 0, shape.size());
    if (impliedBits() > 0) {
      out.putVarint((shipping.firstBucket() + bucket) / (shipping.allBuckets() >>> impliedBits()));
    }
    // Text that waits cannot follow its rows to other places.
    boolean maySort = shipping.words() == Shipping.Words.SORTED;
    for (WaitingStrings column : strings) {
      maySort &= column.coded();
    }
    words.write(waiting, bucket, rowsWritten, maySort, out);
    waiting.forget(bucket);
  }

  /** Looks at a few rows' buckets only: one that grows fast is soon among them. */
  private void flushLongText(int[] bucketOfRow, int rows) {
    for (WaitingStrings column : strings) {
      for (int row = 0; row < Math.min(rows, 16); row++) {
        if (column.textBytes(bucketOfRow[row]) > MAX_TEXT_BYTES_PER_BUCKET) {
          flush(bucketOfRow[row]);
        }
      }
    }
  }

  /** Wider rows may take many times the memory, so it is asked for before it is taken. */
  private void repack(Packing packing) {
    if (tryHold(retainedBytes() + WaitingRows.bytesFor(packing, buckets, waiting.blockRows))) {
      waiting = waiting.repacked(packing, types.size());
      return;
    }
    flush();
    int rows = waiting.blockRows;
    waiting.release();
    waiting = new WaitingRows(packing, 0, rows, task.pool().arrays());
    while (rows > MIN_BLOCK_ROWS
        && !tryHold(retainedBytes() + WaitingRows.bytesFor(packing, buckets, rows))) {
      rows = Math.max(MIN_BLOCK_ROWS, rows / 2);
    }
    memory.resize(retainedBytes() + WaitingRows.bytesFor(packing, buckets, rows));
    for (WaitingStrings column : strings) {
      column.trim();
    }
    waiting = new WaitingRows(packing, buckets, rows, task.pool().arrays());
  }

  private void growIfDue() {
    int blockRows = waiting.blockRows;
    // The fullest buckets are some deviations above the mean.
    double mean = (double) rowsWritten / buckets;
    // Combined rows come a few buckets at a time, and fill those long before the mean says so.
    boolean repaid =
        dense != null && fullBlocks * ROOM_PER_BLOCK >= (long) buckets * blockRows * GROWTH;
    if (blockRows < maxBlockRows && (mean + 4 * Math.sqrt(mean) >= blockRows || repaid)) {
      int longer = Math.min(maxBlockRows, blockRows * GROWTH);
      while (longer > blockRows && !tryHold(retainedBytes() / blockRows * longer)) {
        longer /= 2;
        maxBlockRows = Math.max(blockRows, longer);
      }
      waiting = longer > blockRows ? waiting.lengthened(longer) : waiting;
    }
  }

  /**
   * Short blocks cost memory too, in the index of every copy of the run, so some is kept
   * regardless.
   */
  private boolean tryHold(long bytes) {
    if (memory.tryResize(bytes)) {
      return true;
    }
    if (bytes <= keptBytes) {
      memory.resize(bytes);
    }
    return bytes <= keptBytes;
  }

  private void shrink() {
    flush();
    for (WaitingStrings column : strings) {
      column.trim();
    }
    out = new BlockOutput();
    maxBlockRows = Math.max(MIN_BLOCK_ROWS, waiting.blockRows / 2);
    waiting.release();
    waiting = new WaitingRows(waiting.packing, buckets, maxBlockRows, task.pool().arrays());
    memory.resize(retainedBytes());
  }

  private long retainedBytes() {
    long bytes =
        waiting.retainedBytes() + out.bytes().length + (dense == null ? 0 : dense.retainedBytes());
    for (WaitingStrings column : strings) {
      bytes += column.retainedBytes();
    }
    return bytes;
  }
}
