package dev.daybreak.engine.block;

import dev.daybreak.engine.block.Symbols.Symbol;
import dev.daybreak.engine.column.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the {@link Symbols} of a sample. Each round cuts it into the symbols so far, and keeps
 * those of them, and of the pairs of them, that cover the most text.
 */
final class SymbolLearner {
  private static final int LEAST_SAMPLE_BYTES = 12 << 10;
  private static final int MOST_SAMPLE_BYTES = 32 << 10;

  /** A larger sample saves a tenth of the codes, which repays it in so much more text. */
  private static final int TEXT_PER_SAMPLE_BYTE = 192;

  private static final int LEAST_ROUNDS = 6;
  private static final int SAMPLE_BYTES_PER_ROUND = 2560;
  private static final int LEAST_USES = 3;

  /** A use counts for the symbol's length and this. By length alone, near twins crowd out pairs. */
  private static final int BASE_WEIGHT = 4;

  /** A byte that has no symbol takes two, and stalls the decoder. */
  private static final int SINGLE_BYTE_WEIGHT = 24;

  private final long[] words;
  private final byte[] lengths;
  private final char[] uses;
  private final int[] taken;
  private int candidates;

  /** The candidates are the symbols, the single bytes, and at most a pair for each byte. */
  private SymbolLearner(int sampleBytes) {
    int slots = Integer.highestOneBit(2 * (sampleBytes + 1024));
    words = new long[slots];
    lengths = new byte[slots];
    uses = new char[slots];
    taken = new int[slots];
  }

  /** How large a sample is worth learning from, for so much text. */
  static int sampleBytes(long textBytes) {
    return Math.clamp(textBytes / TEXT_PER_SAMPLE_BYTE, LEAST_SAMPLE_BYTES, MOST_SAMPLE_BYTES);
  }

  /**
   * @param sample no larger than {@link #sampleBytes} says
   * @param blockBytes the text of a block, in which a symbol must save more than it takes
   */
  static void learn(BlockOutput sample, int blockBytes, Symbols symbols) {
    SymbolLearner learner = new SymbolLearner(sample.size());
    symbols.define(new Symbol[0]);
    int rounds = Math.max(LEAST_ROUNDS, sample.size() / SAMPLE_BYTES_PER_ROUND);
    for (int round = 1; round <= rounds; round++) {
      int bytes = Math.min(sample.size(), sample.size() * (round + 1) / rounds);
      learner.count(sample.bytes(), bytes, symbols, round < rounds);
      symbols.define(learner.best((double) blockBytes / bytes));
    }
  }

  private void count(byte[] text, int bytes, Symbols symbols, boolean pairs) {
    for (int at = 0, before = 0; at < bytes; at += before) {
      long word = Bytes.getLong(text, at);
      int length = symbols.lengthAt(word);
      use(word, length);
      if (pairs && before > 0 && before < Long.BYTES) {
        use(Bytes.getLong(text, at - before), Math.min(Long.BYTES, before + length));
      }
      if (pairs && length > 1) {
        use(word, 1);
      }
      before = length;
    }
  }

  private void use(long text, int length) {
    long word = text & (-1L >>> (Long.SIZE - length * Byte.SIZE));
    int slot =
        (int)
            ((word + length) * 0x9E3779B97F4A7C15L
                >>> -Integer.numberOfTrailingZeros(words.length));
    while (uses[slot] > 0 && (words[slot] != word || lengths[slot] != length)) {
      slot = (slot + 1) & (words.length - 1);
    }
    if (uses[slot]++ == 0) {
      words[slot] = word;
      lengths[slot] = (byte) length;
      taken[candidates++] = slot;
    }
  }

  /** Picks the next round's symbols, and forgets the counts. */
  private Symbol[] best(double samplesPerBlock) {
    int worthy = 0;
    long[] gains = new long[candidates];
    for (int i = 0; i < candidates; i++) {
      int slot = taken[i];
      int length = lengths[slot];
      if (length == 1 || (uses[slot] >= LEAST_USES && uses[slot] * samplesPerBlock > length)) {
        long gain = (long) uses[slot] * (length == 1 ? SINGLE_BYTE_WEIGHT : BASE_WEIGHT + length);
        gains[worthy++] = gain << Integer.SIZE | slot;
      }
      uses[slot] = 0;
    }
    candidates = 0;
    Arrays.sort(gains, 0, worthy);
    List<Symbol> best = new ArrayList<>();
    BitSet prefixes = new BitSet();

    for (int i = worthy - 1; i >= 0 && best.size() < Symbols.ESCAPE; i--) {
      Symbol symbol = new Symbol(words[(int) gains[i]], lengths[(int) gains[i]]);
      if (symbol.length() >= Symbols.PREFIX_BYTES) {
        if (prefixes.get(Symbols.slot(symbol.word()))) {
          continue;
        }
        prefixes.set(Symbols.slot(symbol.word()));
      }
      best.add(symbol);
    }
    best.sort(Comparator.comparingInt(Symbol::length));
    return best.toArray(Symbol[]::new);
  }
}
