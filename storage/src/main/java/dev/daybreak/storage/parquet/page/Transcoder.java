package dev.daybreak.storage.parquet.page;

import static dev.daybreak.storage.source.MalformedException.require;

import dev.daybreak.storage.source.LittleEndian;
import dev.daybreak.storage.source.MalformedException;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** Rewrites a page's values as PLAIN, so that one decoder for each type serves every encoding. */
final class Transcoder {
  private static final String DAMAGED = "a page's lengths are damaged";

  private static final int STEP = 1024;

  private Transcoder() {}

  static Bytes toPlain(Encoding encoding, Bytes values, int rows, FileColumn column, Buffer out) {
    if (values.length() == 0) {
      return values;
    }
    int width = column.width();
    return switch (encoding) {
      case PLAIN -> values;
      case RLE -> fromRuns(values.lengthPrefixed(), rows, column, out);
      case DELTA_BINARY_PACKED -> fromDeltas(new DeltaDecoder(values, rows), width, out);
      case DELTA_LENGTH_BYTE_ARRAY -> fromLengths(null, values, rows, width, out);
      case DELTA_BYTE_ARRAY ->
          fromLengths(values, new DeltaDecoder(values, rows).skipAll(), rows, width, out);
      case BYTE_STREAM_SPLIT -> fromStreams(values, width, out);
      default -> throw new MalformedException("values cannot have the encoding " + encoding);
    };
  }

  private static Bytes fromRuns(Bytes runs, int rows, FileColumn column, Buffer out) {
    require(column.storage() == Storage.BOOLEAN, "only booleans can have the encoding RLE");
    byte[] plain = out.ensure(rows / Byte.SIZE + 1);
    HybridDecoder decoder = new HybridDecoder(runs, 1);
    int[] values = new int[STEP];
    int count = 0;
    for (int step = decoder.readRun(values, rows);
        step > 0;
        step = decoder.readRun(values, rows - count)) {
      for (int i = 0; i < step; i++, count++) {
        int earlier = plain[count >>> 3] & ((1 << (count & 7)) - 1);
        plain[count >>> 3] = (byte) (earlier | (values[i] & 1) << (count & 7));
      }
    }
    return new Bytes(plain, 0, Math.ceilDiv(count, Byte.SIZE));
  }

  private static Bytes fromDeltas(DeltaDecoder deltas, int width, Buffer out) {
    require(width == Integer.BYTES || width == Long.BYTES, "only integers can be delta-encoded");
    byte[] plain = out.ensure((long) deltas.count() * width);
    long[] values = new long[STEP];
    int at = 0;
    for (int count = deltas.read(values); count > 0; count = deltas.read(values)) {
      store(values, count, width, plain, at);
      at += count * width;
    }
    return new Bytes(plain, 0, at);
  }

  private static void store(long[] values, int count, int width, byte[] plain, int start) {
    for (int i = 0; i < count; i++) {
      LittleEndian.putLong(plain, start + i * width, values[i]);
    }
  }

  private static Bytes fromStreams(Bytes streams, int width, Buffer out) {
    require(width > 0 && streams.length() % width == 0, DAMAGED);
    byte[] plain = out.ensure(streams.length());
    int count = streams.length() / width;
    byte[] source = streams.array();
    for (int stream = 0; stream < width; stream++) {
      for (int i = 0, at = streams.start() + stream * count; i < count; i++) {
        plain[i * width + stream] = source[at + i];
      }
    }
    return new Bytes(plain, 0, streams.length());
  }

  private static Bytes fromLengths(
      @Nullable Bytes prefixes, Bytes suffixes, int rows, int width, Buffer out) {
    DeltaDecoder suffixLengths = new DeltaDecoder(suffixes, rows);
    DeltaDecoder prefixLengths = prefixes == null ? null : new DeltaDecoder(prefixes, rows);
    int count = suffixLengths.count();
    require(prefixLengths == null || prefixLengths.count() == count, DAMAGED);
    require((long) count * Math.max(Integer.BYTES, width) <= Buffer.MAX_BYTES, DAMAGED);
    Bytes text = new DeltaDecoder(suffixes, rows).skipAll();
    long size = (long) count * Integer.BYTES + text.length();
    Joiner joiner =
        new Joiner(text, width, out.ensure(prefixes == null ? size : size + sumOf(prefixes, rows)));
    long[] prefix = new long[STEP];
    long[] suffix = new long[STEP];
    for (int step = suffixLengths.read(suffix); step > 0; step = suffixLengths.read(suffix)) {
      if (prefixLengths != null) {
        prefixLengths.read(prefix);
      }
      joiner.append(prefix, suffix, step);
    }
    return new Bytes(joiner.plain, 0, joiner.at);
  }

  private static long sumOf(Bytes encodedLengths, int rows) {
    DeltaDecoder lengths = new DeltaDecoder(encodedLengths, rows);
    long[] values = new long[STEP];
    long sum = 0;
    for (int count = lengths.read(values); count > 0; count = lengths.read(values)) {
      for (int i = 0; i < count; i++) {
        require((int) values[i] >= 0, DAMAGED);
        sum += (int) values[i];
      }
    }
    return sum;
  }

  /** Makes each value from a prefix of the one before, and a suffix from the page's text. */
  private static final class Joiner {
    private final ByteCursor text;
    private final int width;
    private final byte[] plain;
    private int at;
    private int previousLength;

    Joiner(Bytes text, int width, byte[] plain) {
      this.text = new ByteCursor(text);
      this.width = width;
      this.plain = plain;
    }

    void append(long[] prefixes, long[] suffixes, int count) {
      int header = width == FileColumn.VARIABLE ? Integer.BYTES : 0;
      for (int i = 0; i < count; i++) {
        int prefix = (int) prefixes[i];
        int suffix = (int) suffixes[i];
        int from = text.take(suffix);
        require(prefix <= previousLength && (header > 0 || prefix + suffix == width), DAMAGED);
        LittleEndian.putInt(plain, at, prefix + suffix);
        if (prefix > 0) {
          System.arraycopy(plain, at - previousLength, plain, at + header, prefix);
        }
        System.arraycopy(text.array(), from, plain, at + header + prefix, suffix);
        previousLength = prefix + suffix;
        at += header + previousLength;
      }
    }
  }
}
