package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Dictionary;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Turns blocks into batches. A batch lasts until the next call, and as long as its block does. */
public final class BlockDecoder {
  private final Scratch[] scratch;
  private long[] words = {};
  private byte[] bytes = {};
  private int at;

  /** The arrays of one column, made when first needed. */
  private static final class Scratch {
    long[] low = {};
    long[] high = {};
    int[] starts = {};
    int[] lengths = {};
    boolean[] nulls = {};
    byte[] encodedDictionary = {};
    @Nullable Dictionary dictionary;
  }

  public BlockDecoder(int columns) {
    scratch = new Scratch[columns];
    Arrays.setAll(scratch, _ -> new Scratch());
  }

  /** Decodes a block whose checksum has been verified. */
  public Batch decode(ByteBuffer block) {
    bytes = block.array();
    at = block.arrayOffset() + block.position();
    int end = at + block.remaining() - BlockFormat.PADDING;
    int version = unsigned(1);
    int rows = unsigned(2);
    if (version != BlockFormat.VERSION || unsigned(2) != scratch.length || rows > Batch.MAX_ROWS) {
      throw corrupt("has version %d, or the wrong shape".formatted(version));
    }
    Column[] columns = new Column[scratch.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = column(scratch[i], rows);
    }
    if (at != end) {
      throw corrupt("does not end where its last column does");
    }
    return new Batch(rows, columns);
  }

  private Column column(Scratch own, int rows) {
    int form = unsigned(1);
    boolean[] nulls = (form & BlockFormat.HAS_NULLS) == 0 ? null : nulls(own, rows);
    return switch (form & ~BlockFormat.HAS_NULLS) {
      case BlockFormat.NARROW -> {
        own.low = longs(own.low, rows);
        yield new LongColumn(own.low, nulls);
      }
      case BlockFormat.WIDE -> {
        own.low = longs(own.low, rows);
        own.high = longs(own.high, rows);
        yield new WideColumn(own.high, own.low, nulls);
      }
      case BlockFormat.TEXT -> {
        own.lengths = ints(own.lengths, rows);
        own.starts = own.starts.length < rows ? new int[own.lengths.length] : own.starts;
        at = layOut(own.lengths, rows, at, own.starts);
        yield new StringColumn(bytes, own.starts, own.lengths, nulls);
      }
      case BlockFormat.DICTIONARY -> {
        Dictionary dictionary = dictionary(own);
        own.lengths = ints(own.lengths, rows);
        yield new DictionaryColumn(dictionary, own.lengths, nulls);
      }
      default -> throw corrupt("has a column of unknown form " + form);
    };
  }

  /** Gives the same object again while blocks repeat a dictionary, as one writer's do. */
  private Dictionary dictionary(Scratch own) {
    int entries = unsigned(2);
    int encodedBytes = unsigned(4);
    int start = at;
    int end = start + encodedBytes;
    byte[] known = own.encodedDictionary;
    if (own.dictionary == null
        || own.dictionary.size() != entries
        || !Arrays.equals(known, 0, known.length, bytes, start, end)) {
      own.encodedDictionary = Arrays.copyOfRange(bytes, start, end);
      int[] lengths = ints(new int[entries], entries);
      int[] starts = new int[entries];
      layOut(lengths, entries, at - start, starts);
      own.dictionary =
          new Dictionary(new StringColumn(own.encodedDictionary, starts, lengths, null), entries);
    }
    at = end;
    return own.dictionary;
  }

  private static int layOut(int[] lengths, int count, int first, int[] starts) {
    int start = first;
    for (int i = 0; i < count; i++) {
      starts[i] = start;
      start += lengths[i];
    }
    return start;
  }

  private boolean[] nulls(Scratch own, int rows) {
    boolean[] nulls = own.nulls.length < rows ? new boolean[Batch.MAX_ROWS] : own.nulls;
    Arrays.fill(nulls, 0, rows, false);
    for (int done = 0; done < rows; done += Integer.SIZE) {
      int word = unsigned(Math.min(Integer.BYTES, Math.ceilDiv(rows - done, Byte.SIZE)));
      for (; word != 0; word &= word - 1) {
        nulls[done + Integer.numberOfTrailingZeros(word)] = true;
      }
    }
    own.nulls = nulls;
    return nulls;
  }

  private int[] ints(int[] reused, int count) {
    int[] target = reused.length < count ? new int[Batch.MAX_ROWS] : reused;
    words = longs(words, count);
    for (int i = 0; i < count; i++) {
      target[i] = (int) words[i];
    }
    return target;
  }

  private long[] longs(long[] reused, int count) {
    long[] target = reused.length < count ? new long[Batch.MAX_ROWS] : reused;
    int bits = unsigned(1);
    long least = Bytes.getLong(bytes, at);
    at += Long.BYTES;
    if (bits == 0) {
      Arrays.fill(target, 0, count, least);
    } else {
      unpack(bytes, at, bits, least, target, count);
    }
    at += Math.ceilDiv(count * bits, Byte.SIZE);
    return target;
  }

  private static void unpack(
      byte[] source, int start, int bits, long least, long[] target, int count) {
    long mask = -1L >>> (Long.SIZE - bits);
    for (int i = 0, bit = 0; i < count; i++, bit += bits) {
      target[i] = least + ((Bytes.getLong(source, start + (bit >>> 3)) >>> (bit & 7)) & mask);
    }
  }

  private int unsigned(int width) {
    at += width;
    return (int) Bytes.getShortWord(bytes, at - width, width);
  }

  private static JobException corrupt(String how) {
    return new JobException(ErrorCode.CORRUPT_RUN, "A block of intermediate rows " + how + ".");
  }
}
