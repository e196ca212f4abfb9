package dev.daybreak.storage.parquet.page;

import static dev.daybreak.storage.source.MalformedException.require;

import dev.daybreak.storage.source.LittleEndian;
import dev.daybreak.storage.source.MalformedException;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/** Rewrites a page's values as PLAIN, so that one decoder for each type serves every encoding. */
final class Transcoder {
  private static final String DAMAGED = "a page's lengths are damaged";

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
    int[] value = new int[1];
    int count = 0;
    for (; count < rows && decoder.hasNext(); count++) {
      decoder.read(value, 1);
      int earlier = count % Byte.SIZE == 0 ? 0 : plain[count / Byte.SIZE];
      plain[count / Byte.SIZE] = (byte) (earlier | (value[0] & 1) << count % Byte.SIZE);
    }
    return new Bytes(plain, 0, Math.ceilDiv(count, Byte.SIZE));
  }

  private static Bytes fromDeltas(DeltaDecoder deltas, int width, Buffer out) {
    require(width == Integer.BYTES || width == Long.BYTES, "only integers can be delta-encoded");
    byte[] plain = out.ensure((long) deltas.count() * width);
    int end = deltas.count() * width;
    for (int at = 0; at < end; at += width) {
      LittleEndian.putLong(plain, at, deltas.next());
    }
    return new Bytes(plain, 0, end);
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

  /** Each value is a prefix of the one before, if there are prefixes, and then a suffix. */
  private static Bytes fromLengths(
      @Nullable Bytes prefixes, Bytes suffixes, int rows, int width, Buffer out) {
    DeltaDecoder suffixLengths = new DeltaDecoder(suffixes, rows);
    DeltaDecoder prefixLengths = prefixes == null ? null : new DeltaDecoder(prefixes, rows);
    int count = suffixLengths.count();
    require(prefixLengths == null || prefixLengths.count() == count, DAMAGED);
    ByteCursor text = new ByteCursor(new DeltaDecoder(suffixes, rows).skipAll());
    int header = width == FileColumn.VARIABLE ? Integer.BYTES : 0;
    long size = (long) count * Math.max(header, width);
    require(size <= Buffer.MAX_BYTES, DAMAGED);
    size = (long) count * header + sumOf(suffixes, rows);
    byte[] plain = out.ensure(prefixes == null ? size : size + sumOf(prefixes, rows));
    int at = 0;
    int previousLength = 0;
    for (int i = 0; i < count; i++) {
      int prefix = prefixLengths == null ? 0 : (int) prefixLengths.next();
      int suffix = (int) suffixLengths.next();
      require(prefix <= previousLength && (header > 0 || prefix + suffix == width), DAMAGED);
      System.arraycopy(plain, at - previousLength, plain, at + header, prefix);
      System.arraycopy(text.array(), text.take(suffix), plain, at + header + prefix, suffix);
      previousLength = prefix + suffix;
      if (header > 0) {
        LittleEndian.putInt(plain, at, previousLength);
      }
      at += header + previousLength;
    }
    return new Bytes(plain, 0, at);
  }

  private static long sumOf(Bytes encodedLengths, int rows) {
    DeltaDecoder lengths = new DeltaDecoder(encodedLengths, rows);
    long sum = 0;
    for (int i = 0; i < lengths.count(); i++) {
      int length = (int) lengths.next();
      require(length >= 0, DAMAGED);
      sum += length;
    }
    return sum;
  }
}
