package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.plan.Type;
import java.nio.ByteBuffer;
import java.util.List;

/** One column of a stripe as it is read. Its arrays serve for one such column after another. */
final class StripeColumn {
  final long[] values = new long[Batch.MAX_ROWS];
  final NumberCells cells = new NumberCells(values);
  private byte[] bytes = {};
  private List<Type> types = List.of();
  private BlockDecoder decoder = new BlockDecoder(0);
  private int at;

  /** The array into which its bytes are to be put. */
  byte[] room(int length) {
    bytes = bytes.length < length ? Heap.newBytes(length + length / 8) : bytes;
    return bytes;
  }

  /** Starts on the bytes. Any blocks among them have columns of these types. */
  void open(List<Type> ofBlocks) {
    if (hasCells()) {
      cells.open(bytes);
    } else if (!types.equals(ofBlocks)) {
      types = ofBlocks;
      decoder = new BlockDecoder(types.size());
    }
    at = 1;
  }

  boolean hasCells() {
    return bytes[0] == StripeFormat.CELLS;
  }

  /** The next batch. Only long text, or a lack of memory, has made it more than one block. */
  Column[] nextBlocks(int rows) {
    Batch first = nextBlock();
    if (first.rows() == rows) {
      return first.columns();
    }
    RowBuffer joined = new RowBuffer(types);
    joined.append(first);
    while (joined.rowCount() < rows) {
      joined.append(nextBlock());
    }
    return joined.columns();
  }

  long retainedBytes() {
    return bytes.length;
  }

  private Batch nextBlock() {
    int length = (int) Bytes.getShortWord(bytes, at, Integer.BYTES);
    at += Integer.BYTES + length;
    return decoder.decode(ByteBuffer.wrap(bytes, at - length, length));
  }
}
