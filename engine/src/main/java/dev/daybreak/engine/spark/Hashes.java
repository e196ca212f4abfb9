package dev.daybreak.engine.spark;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * Spark's hash and xxhash64 of a struct. The hash of each leaf is the seed of the next, and nulls
 * count for nothing.
 */
final class Hashes implements SparkKernels.Body {
  private static final long SEED = 42;
  private static final XXHash64 XXHASH = XXHashFactory.safeInstance().hash64();

  private final boolean wide;
  private final JavaValues values = new JavaValues();
  private final TextWriter text = new TextWriter();
  private final byte[] word = new byte[Long.BYTES];

  Hashes(boolean wide) {
    this.wide = wide;
  }

  @Override
  public Long apply(Args args) {
    return hash(args.type(0), args.nested(0), SEED);
  }

  private long hash(Type type, NestedReader reader, long seed) {
    if (reader.skipNull()) {
      return seed;
    }
    if (!type.nested()) {
      return ofLeaf(type, reader, seed);
    }
    long hash = seed;
    reader.enter();
    for (int i = 0; reader.hasNext(); i++) {
      hash = hash(type.kind() == Type.Kind.STRUCT ? type.child(i) : type.element(), reader, hash);
    }
    reader.leave();
    return hash;
  }

  private long ofLeaf(Type type, NestedReader reader, long seed) {
    return switch (type.kind()) {
      case BOOLEAN, TINYINT, SMALLINT, INTEGER, DATE ->
          ofNumber(reader.readLong(), Integer.BYTES, seed);
      case FLOAT ->
          ofNumber(Float.floatToIntBits((float) reader.readReal() + 0f), Integer.BYTES, seed);
      case DOUBLE -> ofNumber(Double.doubleToLongBits(reader.readReal() + 0.0), Long.BYTES, seed);
      case VARCHAR, BINARY -> {
        text.clear();
        reader.readBytes(text);
        yield ofBytes(text.bytes(), text.size(), seed);
      }
      case DECIMAL, HUGEINT -> {
        if (!type.wide()) {
          yield ofNumber(reader.readLong(), Long.BYTES, seed);
        }
        byte[] bytes = ((BigDecimal) values.readLeaf(type, reader)).unscaledValue().toByteArray();
        yield ofBytes(bytes, bytes.length, seed);
      }
      default ->
          ofNumber(
              type.nanos() ? (long) values.readLeaf(type, reader) : reader.readLong(),
              Long.BYTES,
              seed);
    };
  }

  private long ofNumber(long value, int length, long seed) {
    Bytes.putLong(word, 0, value);
    return ofBytes(word, length, seed);
  }

  private long ofBytes(byte[] bytes, int length, long seed) {
    return wide ? XXHASH.hash(bytes, 0, length, seed) : murmur(bytes, length, (int) seed);
  }

  /** Murmur3, but each byte after the last four counts as a block, so no library's hash agrees. */
  private static int murmur(byte[] bytes, int length, int seed) {
    ByteBuffer blocks = ByteBuffer.wrap(bytes, 0, length).order(ByteOrder.LITTLE_ENDIAN);
    int hash = seed;
    while (blocks.hasRemaining()) {
      int block = blocks.remaining() >= Integer.BYTES ? blocks.getInt() : blocks.get();
      hash =
          Integer.rotateLeft(hash ^ (Integer.rotateLeft(block * 0xCC9E2D51, 15) * 0x1B873593), 13)
                  * 5
              + 0xE6546B64;
    }
    hash ^= length;
    hash = (hash ^ (hash >>> 16)) * 0x85EBCA6B;
    hash = (hash ^ (hash >>> 13)) * 0xC2B2AE35;
    return hash ^ (hash >>> 16);
  }
}
