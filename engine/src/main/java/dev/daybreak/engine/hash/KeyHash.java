package dev.daybreak.engine.hash;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Dictionary;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.column.WideColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The hash that routes rows. Tables are laid out by it, so it must never change. It depends on
 * values alone: not on a column's physical form, nor on which integer type holds them. Null hashes
 * as zero or the empty string does. Used by one thread.
 */
public final class KeyHash {
  private static final long ODD_A = 0xBF58476D1CE4E5B9L;
  private static final long ODD_B = 0x94D049BB133111EBL;

  private final int[] positions;
  private final long seed;
  private final boolean reversible;
  private final @Nullable Dictionary[] hashedDictionaries;
  private final long[][] entryHashes;
  private final long[] hashes = new long[Batch.MAX_ROWS];
  private final Gatherer gatherer = new Gatherer();

  /** Hashes the columns at the given positions. Each seed gives an unrelated hash. */
  public KeyHash(int[] positions, int seed) {
    this(positions, seed, false);
  }

  private KeyHash(int[] positions, int seed, boolean reversible) {
    this.reversible = reversible && positions.length == 1;
    this.positions = positions;
    this.seed = mix(seed + 1L);
    this.hashedDictionaries = new Dictionary[positions.length];
    this.entryHashes = new long[positions.length][0];
  }

  /** The hash that exchanges use. */
  public static KeyHash routing(int[] positions) {
    return new KeyHash(positions, 0);
  }

  /** The same, unless it is asked to be a {@link ReversibleHash} and the key is one number. */
  public static KeyHash routing(int[] positions, boolean reversible) {
    return new KeyHash(positions, 0, reversible);
  }

  /** A hash for each row, in an array that the next call reuses. */
  public long[] hash(Batch batch) {
    int rows = batch.rows();
    if (reversible && batch.column(positions[0]) instanceof LongColumn column) {
      ReversibleHash.hash(column.values(), rows, hashes);
      return hashes;
    }
    if (reversible && batch.column(positions[0]) instanceof WideColumn column) {
      ReversibleHash.hashWide(column.high(), column.low(), rows, hashes);
      return hashes;
    }
    Arrays.fill(hashes, 0, rows, seed);
    for (int key = 0; key < positions.length; key++) {
      switch (batch.column(positions[key])) {
        case LongColumn column -> addNumbers(column.values(), hashes, rows);
        case WideColumn column -> addWide(column.high(), column.low(), rows);
        case StringColumn column -> addStrings(column, rows);
        case DictionaryColumn column -> addCoded(key, column, rows);
      }
    }
    return hashes;
  }

  /** Each hash's bucket among a power of two: its top bits. */
  public static void toBuckets(long[] hashes, int rows, int bucketCount, int[] buckets) {
    for (int row = 0; row < rows; row++) {
      buckets[row] = bucket(hashes[row], bucketCount);
    }
  }

  public static int bucket(long hash, int bucketCount) {
    return (int) (hash >>> 1 >>> (Long.SIZE - 1 - Integer.numberOfTrailingZeros(bucketCount)));
  }

  static long mix(long value) {
    long mixed = (value ^ (value >>> 32)) * ODD_A;
    mixed = (mixed ^ (mixed >>> 29)) * ODD_B;
    return mixed ^ (mixed >>> 32);
  }

  private static void addNumbers(long[] values, long[] hashes, int rows) {
    for (int row = 0; row < rows; row++) {
      hashes[row] = mix(hashes[row] + values[row]);
    }
  }

  private void addWide(long[] high, long[] low, int rows) {
    for (int row = 0; row < rows; row++) {
      // The last term is zero for a value that fits a long.
      hashes[row] = mix(hashes[row] + low[row] + mix(high[row] ^ (low[row] >> 63)));
    }
  }

  private void addStrings(StringColumn column, int rows) {
    byte[] bytes = column.bytes();
    int[] starts = column.starts();
    int[] lengths = column.lengths();
    for (int row = 0; row < rows; row++) {
      hashes[row] = mix(hashes[row] + Bytes.hash(bytes, starts[row], lengths[row]));
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void addCoded(int key, DictionaryColumn column, int rows) {
    Dictionary dictionary = column.dictionary();
    if (dictionary != hashedDictionaries[key]) {
      if (dictionary.size() > 4 * rows) {
        addStrings(gatherer.flatten(column, rows), rows);
        return;
      }
      StringColumn entries = dictionary.values();
      entryHashes[key] = new long[dictionary.size()];
      Arrays.setAll(
          entryHashes[key],
          code -> Bytes.hash(entries.bytes(), entries.starts()[code], entries.lengths()[code]));
      hashedDictionaries[key] = dictionary;
    }
    long[] known = entryHashes[key];
    int[] codes = column.codes();
    boolean[] nulls = column.nulls();
    for (int row = 0; row < rows; row++) {
      hashes[row] = mix(hashes[row] + (nulls != null && nulls[row] ? 0 : known[codes[row]]));
    }
  }
}
