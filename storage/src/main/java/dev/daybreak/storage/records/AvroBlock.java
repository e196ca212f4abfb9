package dev.daybreak.storage.records;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.storage.source.MalformedException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;

/**
 * A place in a block that the library has unpacked. Its own decoder copies each string, and takes
 * numbers a byte at a time.
 */
final class AvroBlock extends InputStream {
  private static final String DAMAGED = "a block is damaged";

  /** The bit of each byte that says that a number goes on. */
  private static final long MORE = 0x8080_8080_8080_8080L;

  static final int MAX_NUMBER_BYTES = 10;

  /** It reads from the same place, since it has no buffer. */
  final Decoder library = DecoderFactory.get().directBinaryDecoder(this, null);

  private ByteBuffer block = ByteBuffer.allocate(0);
  private byte[] bytes = {};
  private int at;
  private int end;

  void start(ByteBuffer unpacked) {
    bytes = unpacked.array();
    at = unpacked.arrayOffset() + unpacked.position();
    end = at + unpacked.remaining();
    block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  byte[] bytes() {
    return bytes;
  }

  @Override
  public int available() {
    return end - at;
  }

  @Override
  public int read() {
    return at < end ? bytes[at++] & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int from, int most) {
    int count = Math.min(most, available());
    System.arraycopy(bytes, take(count), into, from, count);
    return count == 0 && most > 0 ? -1 : count;
  }

  /** Passes so many bytes, and gives where they begin. */
  int take(long count) {
    MalformedException.require(count >= 0 && count <= end - at, DAMAGED);
    at += (int) count;
    return at - (int) count;
  }

  private byte next() {
    MalformedException.require(at < end, DAMAGED);
    return bytes[at++];
  }

  boolean readBoolean() {
    return next() == 1;
  }

  long readLong() {
    int from = at;
    int length = skipLong();
    long zigzag = 0;
    if (length <= Long.BYTES && from <= bytes.length - Long.BYTES) {
      zigzag = Long.compress(Bytes.getLong(bytes, from), ~MORE >>> (Long.SIZE - 8 * length));
    } else {
      MalformedException.require(length <= MAX_NUMBER_BYTES, DAMAGED);
      for (int i = 0; i < length; i++) {
        zigzag |= (bytes[from + i] & 0x7FL) << (7 * i);
      }
    }
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Gives its length. Numbers of mixed lengths would defeat the prediction of a loop. */
  int skipLong() {
    int from = at;
    long ends = from <= end - Long.BYTES ? ~Bytes.getLong(bytes, from) & MORE : 0;
    if (ends != 0) {
      at += (Long.numberOfTrailingZeros(ends) >> 3) + 1;
    } else {
      while (next() < 0) {}
    }
    return at - from;
  }

  int readInt() {
    long value = readLong();
    MalformedException.require(value == (int) value, DAMAGED);
    return (int) value;
  }

  float readFloat() {
    return block.getFloat(take(Float.BYTES));
  }

  double readDouble() {
    return block.getDouble(take(Double.BYTES));
  }

  /** Which of a union's types a value has. */
  int readBranch(int branches) {
    int first = at < end ? bytes[at] : -1;
    if ((first & 0x81) == 0 && first >> 1 < branches) {
      at++;
      return first >> 1;
    }
    long branch = readLong();
    MalformedException.require(
        branch >= 0 && branch < branches, "a value is of no type that its field has");
    return (int) branch;
  }

  /**
   * How many items of an array or a map come next, or 0 at its end. Each must take a byte or more.
   */
  long readCount() {
    long count = readLong();
    if (count < 0) {
      skipLong();
      count = -count;
    }
    MalformedException.require(count >= 0 && count <= available(), DAMAGED);
    return count;
  }
}
