package dev.daybreak.coordinator.raft;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/**
 * Joins a batch that the log holds as several entries. A fragment is {@link #MARK}, its leader's
 * epoch, its offset, the batch's size, and its part of the batch.
 *
 * <p>A leader appends one batch's fragments at a time, in order, and stops leading if one fails.
 * Whole batches may lie between them.
 */
final class Fragments {
  /** A whole batch begins with the version of its format instead. */
  private static final byte MARK = (byte) 0xFF;

  private static final int HEADER_BYTES = 1 + Long.BYTES + 2 * Integer.BYTES;

  /** What an entry comes to. */
  sealed interface Taken {}

  record Whole(ByteString batch) implements Taken {}

  record Kept() implements Taken {}

  /** Its leader has lost the lead, and won it again, since it began the batch. */
  record Stale() implements Taken {}

  private ByteString joined = ByteString.EMPTY;
  private long epoch;

  static ByteString cut(long epoch, ByteString batch, int from, int to) {
    var header = ByteBuffer.allocate(HEADER_BYTES);
    header.put(MARK).putLong(epoch).putInt(from).putInt(batch.size());
    return ByteString.copyFrom(header.array()).concat(batch.substring(from, to));
  }

  Taken take(long epochOfEntry, ByteString entry) {
    if (epochOfEntry != epoch) {
      epoch = epochOfEntry;
      joined = ByteString.EMPTY;
    }
    if (entry.byteAt(0) != MARK) {
      return new Whole(entry);
    }
    ByteBuffer header = entry.substring(1, HEADER_BYTES).asReadOnlyByteBuffer();
    if (header.getLong() != epoch) {
      return new Stale();
    }
    checkState(header.getInt() == joined.size(), "A fragment is out of order");
    ByteString all = joined.concat(entry.substring(HEADER_BYTES));
    boolean complete = all.size() == header.getInt();
    joined = complete ? ByteString.EMPTY : all;
    return complete ? new Whole(all) : new Kept();
  }

  boolean isWithinBatch() {
    return !joined.isEmpty();
  }
}
