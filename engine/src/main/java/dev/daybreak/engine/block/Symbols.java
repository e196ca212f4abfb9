package dev.daybreak.engine.block;

import dev.daybreak.engine.column.Bytes;
import java.util.Arrays;

/**
 * Replaces up to 255 frequent pieces of text, of up to eight bytes each, by one-byte codes, as
 * Boncz, Neumann and Leis's FSST does. Each block carries the symbols.
 *
 * <pre>
 * text   = counts:u8[8] symbol* stream*    counts are of the symbols of each length
 * stream = codes:varint strays:varint code:u8* stray:u8*
 * </pre>
 *
 * Each stream has an equal stretch of the text, and its last symbol may reach beyond that. Each
 * ESCAPE among its codes stands for the next of its stray bytes.
 */
final class Symbols implements TextEncoder {
  static final int ESCAPE = 255;
  static final double NANOS_PER_BYTE = 2.2;

  /** Finding a symbol waits for the one before, so a core works on this many streams at once. */
  private static final int STREAMS = 16;

  /** So many symbols of each stream are found in one loop, also by a stream that ends sooner. */
  private static final int ROUND_STEPS = TextEncoder.SLACK_BYTES / Long.BYTES - 1;

  private static final long ONES = 0x0101010101010101L;
  private static final int SLOT_BITS = 11;

  /** Longer symbols are found by this many bytes, and so no two of them start alike. */
  static final int PREFIX_BYTES = 3;

  /** A piece of text, as the low end of a word. */
  record Symbol(long word, int length) {}

  // A match has the symbol's length, its code, and then the bits of a word that it leaves.
  private static final int CODE_SHIFT = 6;
  private static final int LENGTH_SHIFT = CODE_SHIFT + Byte.SIZE;
  private static final int MATCH_BITS = LENGTH_SHIFT + 4;

  private final char[] matchOfPair = new char[1 << 16];
  private final int[] matchOfSlot = new int[1 << SLOT_BITS];
  private final long[] wordOfSlot = new long[1 << SLOT_BITS];
  private final BlockOutput table = new BlockOutput();

  // In a round the streams take turns. These say where each turn's symbol starts, and its code.
  private final int[] startOfTurn = new int[(ROUND_STEPS + 1) * STREAMS];
  private final byte[] codeOfTurn = new byte[ROUND_STEPS * STREAMS];

  // A stream's codes and strays start where its text does.
  private final int[] codeEnds = new int[STREAMS];
  private final int[] strayEnds = new int[STREAMS];
  private byte[] codes = {};
  private byte[] strays = {};

  static int slot(long word) {
    return (int) word * (0x9E3779B1 << Byte.SIZE) >>> (Integer.SIZE - SLOT_BITS);
  }

  /** Takes symbols in order of length, of which no two that have a prefix share a slot. */
  void define(Symbol[] symbols) {
    table.clear();
    long counts = 0;
    for (Symbol symbol : symbols) {
      counts += 1L << (symbol.length - 1) * Byte.SIZE;
    }
    table.putUnsigned(counts, Long.BYTES);
    Arrays.fill(matchOfPair, 0, 1 << Byte.SIZE, (char) match(ESCAPE, 1));
    // An empty slot holds a word that belongs in another, so nothing matches it.
    Arrays.fill(matchOfSlot, 0);
    Arrays.fill(wordOfSlot, 0);
    wordOfSlot[slot(0)] = 1;
    int code = 0;
    for (; code < symbols.length && symbols[code].length == 1; code++) {
      matchOfPair[(int) symbols[code].word] = (char) match(code, 1);
    }
    for (int filled = 1 << Byte.SIZE; filled < matchOfPair.length; filled *= 2) {
      System.arraycopy(matchOfPair, 0, matchOfPair, filled, filled);
    }
    for (; code < symbols.length; code++) {
      Symbol symbol = symbols[code];
      if (symbol.length < PREFIX_BYTES) {
        matchOfPair[(int) symbol.word] = (char) match(code, symbol.length);
      } else {
        matchOfSlot[slot(symbol.word)] = match(code, symbol.length);
        wordOfSlot[slot(symbol.word)] = symbol.word;
      }
    }
    for (Symbol symbol : symbols) {
      table.putUnsigned(symbol.word, symbol.length);
    }
  }

  /** The length of the longest symbol that starts the word, or 1 if none does. */
  int lengthAt(long word) {
    return find(word, matchOfPair, matchOfSlot, wordOfSlot) >>> LENGTH_SHIFT;
  }

  long retainedBytes() {
    return 2L * matchOfPair.length
        + 12L * wordOfSlot.length
        + 5L * startOfTurn.length
        + codes.length
        + strays.length;
  }

  @Override
  public int method() {
    return BlockFormat.SYMBOLS;
  }

  @Override
  public double nanosPerByte() {
    return NANOS_PER_BYTE;
  }

  @Override
  public boolean encode(byte[] text, int bytes, int[] lengths, int rows, BlockOutput out) {
    codes = Bytes.withRoom(codes, bytes);
    strays = Bytes.withRoom(strays, bytes);
    for (int stream = 0; stream < STREAMS; stream++) {
      startOfTurn[stream] = start(stream, bytes);
      codeEnds[stream] = startOfTurn[stream];
      strayEnds[stream] = startOfTurn[stream];
    }
    for (int steps; (steps = likelySteps(bytes)) > 0; ) {
      takeTurns(text, steps * STREAMS);
      for (int stream = 0; stream < STREAMS; stream++) {
        collect(stream, steps, text, start(stream + 1, bytes));
      }
    }
    out.putBytes(table.bytes(), 0, table.size());
    for (int stream = 0; stream < STREAMS; stream++) {
      int start = start(stream, bytes);
      out.putVarint(codeEnds[stream] - start);
      out.putVarint(strayEnds[stream] - start);
      out.putBytes(codes, start, codeEnds[stream] - start);
      out.putBytes(strays, start, strayEnds[stream] - start);
    }
    return true;
  }

  private static int start(int stream, int bytes) {
    return stream == STREAMS ? bytes : bytes / STREAMS * stream;
  }

  /** Zero once every stream has ended. A symbol is taken to have half a word. */
  private int likelySteps(int bytes) {
    int most = 0;
    for (int stream = 0; stream < STREAMS; stream++) {
      most = Math.max(most, start(stream + 1, bytes) - startOfTurn[stream]);
    }
    return Math.min(ROUND_STEPS, Math.ceilDiv(most, Integer.BYTES));
  }

  /** One flat loop: a short inner one for the streams would cost as much as their symbols. */
  private void takeTurns(byte[] text, int turns) {
    int[] starts = startOfTurn;
    byte[] found = codeOfTurn;
    char[] pairs = matchOfPair;
    int[] matches = matchOfSlot;
    long[] words = wordOfSlot;
    for (int turn = 0; turn < turns; turn++) {
      int start = starts[turn];
      int match = find(Bytes.getLong(text, start), pairs, matches, words);
      starts[turn + STREAMS] = start + (match >>> LENGTH_SHIFT);
      found[turn] = (byte) (match >>> CODE_SHIFT);
    }
  }

  /** Keeps those of a round's symbols that start within a stream, and readies its next round. */
  private void collect(int stream, int steps, byte[] text, int end) {
    int count = steps;
    while (count > 0 && startOfTurn[(count - 1) * STREAMS + stream] >= end) {
      count--;
    }
    int from = codeEnds[stream];
    int to = from + count;
    copyTurns(codeOfTurn, stream, count, codes, from);
    for (int at = nextEscape(codes, from, to); at < to; at = nextEscape(codes, at + 1, to)) {
      strays[strayEnds[stream]++] = text[startOfTurn[(at - from) * STREAMS + stream]];
    }
    codeEnds[stream] = to;
    startOfTurn[stream] = Math.min(end, startOfTurn[count * STREAMS + stream]);
  }

  private static void copyTurns(byte[] turns, int stream, int count, byte[] target, int start) {
    for (int i = 0; i < count; i++) {
      target[start + i] = turns[i * STREAMS + stream];
    }
  }

  /** The place of the first ESCAPE among some codes, or else their end. */
  private static int nextEscape(byte[] codes, int from, int to) {
    for (int at = from; at < to; at += Long.BYTES) {
      long eight = Bytes.getLong(codes, at);
      long escapes = (~eight - ONES) & eight & (ONES << 7);
      if (escapes != 0) {
        return Math.min(to, at + Long.numberOfTrailingZeros(escapes) / Byte.SIZE);
      }
    }
    return to;
  }

  /** It has no branch, since no processor could predict one. */
  private static int find(long word, char[] pairs, int[] matches, long[] words) {
    int slot = slot(word);
    int longer = matches[slot & (matches.length - 1)];
    long difference = (word ^ words[slot & (words.length - 1)]) << longer;
    return Math.max(
        pairs[(int) word & (pairs.length - 1)], longer - (Long.bitCount(difference) << MATCH_BITS));
  }

  private static int match(int code, int length) {
    return length << LENGTH_SHIFT | code << CODE_SHIFT | (Long.BYTES - length) * Byte.SIZE;
  }

  /** Reads what {@link Symbols} wrote. */
  static final class Decoder {
    private final long[] words = new long[ESCAPE + 1];
    private final int[] lengths = new int[ESCAPE + 1];

    /** Fills the start of the text, which has two words to spare. */
    void decode(BlockInput in, byte[] text, int bytes) {
      byte[] block = in.bytes();
      long counts = in.word(Long.BYTES);
      for (int length = 1, code = 0; length <= Long.BYTES; length++, counts >>>= Byte.SIZE) {
        int count = (int) counts & 0xFF;
        Cells.load(block, in.take(count * length), length, count, words, code);
        Arrays.fill(lengths, code, code + count, length);
        code += count;
      }
      for (int stream = 0; stream < STREAMS; stream++) {
        int codes = (int) in.varint();
        int strays = (int) in.varint();
        int from = in.take(codes);
        int to = in.take(strays);
        int written = start(stream, bytes);
        for (int stray = to; stray < to + strays; stray++) {
          int escape = nextEscape(block, from, to);
          written = expand(block, from, escape, text, written);
          text[written++] = block[stray];
          from = escape + 1;
        }
        expand(block, from, to, text, written);
      }
    }

    /** Writes the symbols of some codes, and returns where they end. */
    private int expand(byte[] block, int from, int to, byte[] text, int start) {
      long[] word = words;
      int[] length = lengths;
      int written = start;
      for (int at = from; at < to; at++) {
        int code = block[at];
        // Masks of the arrays' own lengths spare the checks of bounds.
        Bytes.putLong(text, written, word[code & (word.length - 1)]);
        written += length[code & (length.length - 1)];
      }
      return written;
    }
  }
}
