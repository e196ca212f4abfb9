package dev.daybreak.storage.parquet.page;

import static dev.daybreak.storage.source.LittleEndian.getInt;
import static dev.daybreak.storage.source.LittleEndian.getLong;
import static dev.daybreak.storage.source.MalformedException.require;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.Utf8;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** PLAIN values that are strings of bytes. Text is never copied: its column points at the page. */
final class BinaryDecoder implements PlainDecoder {
  static final int UUID_CHARACTERS = 36;
  private static final int LINE_BYTES = 64;
  private static final int MAX_PREFETCHED_BYTES = 1 << 18;
  private static final String TOO_LARGE = "a decimal has more digits than its type";

  private final FileColumn source;
  private final int[] starts;
  private final int[] lengths;
  private final int[] pickedStarts;
  private final int[] pickedLengths;
  private final long[] high;
  private final long[] low;
  private final byte[] text;
  private final Utf8 utf8 = new Utf8();
  private Bytes page = Bytes.EMPTY;
  private int next;

  /** The bytes of the values that were last read or skipped. */
  private int lastBytes;

  /** Only so that the compiler keeps the loads of {@link #prefetch}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetched;

  BinaryDecoder(FileColumn source, int capacity) {
    this.source = source;
    starts = new int[capacity];
    lengths = new int[capacity];
    pickedStarts = new int[Math.min(capacity, Batch.MAX_ROWS)];
    pickedLengths = new int[pickedStarts.length];
    high = new long[source.type().bytes() ? 0 : capacity];
    low = new long[high.length];
    text = new byte[source.storage() == Storage.UUID ? capacity * UUID_CHARACTERS : 0];
  }

  @Override
  public void start(Bytes values) {
    this.page = values;
    this.next = values.start();
  }

  /** Also finds where each of the values lies. */
  @Override
  public void skip(int count) {
    byte[] bytes = page.array();
    int end = page.end();
    int at = next;
    int width = source.width();
    if (width == FileColumn.VARIABLE) {
      prefetch(
          bytes, at, (int) Math.min(end, (long) at + Math.min(lastBytes, MAX_PREFETCHED_BYTES)));
      for (int i = 0; i < count; i++) {
        int length = getInt(bytes, at);
        at += Integer.BYTES;
        require(length >= 0 && length <= end - at, Bytes.TRUNCATED);
        starts[i] = at;
        lengths[i] = length;
        at += length;
      }
    } else {
      require((long) count * width <= end - at, Bytes.TRUNCATED);
      for (int i = 0; i < count; i++, at += width) {
        starts[i] = at;
        lengths[i] = width;
      }
    }
    lastBytes = at - next;
    next = at;
  }

  /** Each length says where the next is, so in a large page their misses would come one by one. */
  private void prefetch(byte[] bytes, int from, int to) {
    int sum = 0;
    for (int line = 0; line < (to - from) / LINE_BYTES; line++) {
      sum += bytes[from + line * LINE_BYTES];
    }
    prefetched = sum;
  }

  @Override
  public Column read(int consumed, int @Nullable [] positions, int count) {
    skip(consumed);
    StringColumn raw = new StringColumn(page.array(), starts, lengths, null);
    if (positions != null) {
      for (int i = 0; i < count; i++) {
        pickedStarts[i] = starts[positions[i]];
        pickedLengths[i] = lengths[positions[i]];
      }
      raw = new StringColumn(page.array(), pickedStarts, pickedLengths, null);
    }
    return switch (source.storage()) {
      case STRING -> strings(raw, count);
      case UUID -> uuids(raw, count);
      default -> decimals(raw, count);
    };
  }

  private Column strings(StringColumn raw, int count) {
    // Short lengths look like ASCII too, so one quick pass clears most batches.
    boolean known =
        source.type().equals(Type.BINARY) || Utf8.isAscii(page.array(), next - lastBytes, next);
    for (int i = 0; !known && i < count; i++) {
      if (!utf8.isValid(raw.bytes(), raw.starts()[i], raw.lengths()[i])) {
        throw new MalformedException(
            "%s is not UTF-8. If the column is binary, declare it as BLOB"
                .formatted(Utf8.show(raw.bytes(), raw.starts()[i], raw.lengths()[i])));
      }
    }
    return raw;
  }

  private Column uuids(StringColumn raw, int count) {
    for (int i = 0; i < count; i++) {
      int at = raw.starts()[i];
      UUID value = new UUID(bigEndian(raw.bytes(), at), bigEndian(raw.bytes(), at + Long.BYTES));
      raw.starts()[i] = i * UUID_CHARACTERS;
      raw.lengths()[i] = UUID_CHARACTERS;
      System.arraycopy(
          value.toString().getBytes(US_ASCII), 0, text, raw.starts()[i], UUID_CHARACTERS);
    }
    return new StringColumn(text, raw.starts(), raw.lengths(), null);
  }

  private Column decimals(StringColumn raw, int count) {
    long beyondLong = 0;
    for (int i = 0; i < count; i++) {
      if (source.storage() == Storage.UINT64) {
        high[i] = 0;
        low[i] = getLong(raw.bytes(), raw.starts()[i]);
      } else {
        readTwosComplement(raw.bytes(), raw.starts()[i], raw.lengths()[i], i);
      }
      beyondLong |= high[i] ^ (low[i] >> 63);
    }
    require(beyondLong == 0 || source.type().wide(), TOO_LARGE);
    return beyondLong == 0 ? new LongColumn(low, null) : new WideColumn(high, low, null);
  }

  private void readTwosComplement(byte[] bytes, int start, int length, int row) {
    if (length <= Long.BYTES) {
      low[row] = length == 0 ? 0 : bigEndian(bytes, start) >> ((Long.BYTES - length) * Byte.SIZE);
      high[row] = low[row] >> 63;
      return;
    }
    int excess = Math.max(0, length - 2 * Long.BYTES);
    high[row] =
        bigEndian(bytes, start + excess) >> ((2 * Long.BYTES - length + excess) * Byte.SIZE);
    low[row] = bigEndian(bytes, start + length - Long.BYTES);
    for (int i = 0; i < excess; i++) {
      require(bytes[start + i] == high[row] >> 63, TOO_LARGE);
    }
  }

  private static long bigEndian(byte[] bytes, int at) {
    return Long.reverseBytes(getLong(bytes, at));
  }
}
