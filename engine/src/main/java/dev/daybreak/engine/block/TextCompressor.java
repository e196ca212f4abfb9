package dev.daybreak.engine.block;

import dev.daybreak.engine.memory.TaskContext;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes one column's text in each block, in the way that has been seen to cost the least: the CPU
 * time of encoding it, and that of moving what is left.
 */
final class TextCompressor {
  /** Less text than this says little of an encoder, and is not worth one. */
  private static final int LEAST_BLOCK_BYTES = 128;

  /** Only a few huge strings make more, and a reader would hold them twice. */
  private static final int MOST_BLOCK_BYTES = 1 << 21;

  /** Learning takes a millisecond, which so much text repays. */
  private static final long LEAST_BYTES_TO_LEARN = 1 << 19;

  /** Symbols seldom leave less than this share of the text. */
  private static final double BEST_SYMBOL_SHARE = 0.25;

  /** The encoders are tried again after this much text, and then ever more rarely. */
  private static final long FIRST_TRIAL_GAP_BYTES = 8 << 20;

  private static final long LAST_TRIAL_GAP_BYTES = 64 << 20;

  /** They are tried sooner if blocks have cost this much more than the last trial foretold. */
  private static final double MAX_SURPRISE_NANOS = 4e6;

  /** And on a block this many times as long, since a hot key's has little text left. */
  private static final int MAX_GROWTH = 4;

  /** An earlier task's symbols are kept if they leave no more than this times what they left it. */
  private static final double MAX_DECAY = 1.06;

  /** Symbols, the size of their sample, and that of the block that they were first tried on. */
  private record Learned(Symbols symbols, int sampleBytes, int blockBytes, double share) {}

  private final double byteNanos;
  private final Consumer<BlockOutput> copier;
  private final IntFunction<BlockOutput> sampler;
  private final BlockOutput plain = new BlockOutput();
  private final Patterns patterns = new Patterns();
  private final Repeats repeats = new Repeats();
  private @Nullable Learned learned;
  private boolean inherited;
  private @Nullable TextEncoder chosen;
  private double expectedNanosPerByte;
  private double surpriseNanos;
  private long trialGapBytes = FIRST_TRIAL_GAP_BYTES;
  private long nextTrialBytes;
  private int triedBlockBytes;
  private long writtenBytes;

  /**
   * @param byteNanos what a byte of a block will cost
   * @param copier adds the text of the block that is being written
   * @param sampler gives so many bytes of the column's text, or what there is
   */
  TextCompressor(double byteNanos, Consumer<BlockOutput> copier, IntFunction<BlockOutput> sampler) {
    this.copier = copier;
    this.byteNanos = byteNanos;
    this.sampler = sampler;
    expectedNanosPerByte = byteNanos;
  }

  boolean mayPay() {
    return byteNanos > patterns.nanosPerByte();
  }

  /**
   * @param seenBytes all the column's text so far, with that which waits
   */
  void write(int bytes, int[] lengths, int rows, long seenBytes, BlockOutput out) {
    if (bytes < LEAST_BLOCK_BYTES || bytes > MOST_BLOCK_BYTES) {
      out.putUnsigned(BlockFormat.PLAIN, 1);
      copier.accept(out);
      return;
    }
    plain.clear();
    copier.accept(plain);
    plain.extend(TextEncoder.SLACK_BYTES);
    byte[] text = plain.bytes();
    if (repeats.find(text, bytes, lengths, rows, cost(), byteNanos)) {
      out.putUnsigned(BlockFormat.REPEATS, 1);
      repeats.remove(text, rows, out);
      compress(text, repeats.leftBytes(), repeats.lengths(), repeats.left(), seenBytes, out);
    } else {
      compress(text, bytes, lengths, rows, seenBytes, out);
    }
    writtenBytes += bytes;
  }

  private void compress(
      byte[] text, int bytes, int[] lengths, int rows, long seenBytes, BlockOutput out) {
    if (bytes < LEAST_BLOCK_BYTES) {
      writePlain(text, bytes, out);
      return;
    }
    if (writtenBytes >= nextTrialBytes
        || surpriseNanos > MAX_SURPRISE_NANOS
        || bytes > MAX_GROWTH * triedBlockBytes) {
      choose(text, bytes, lengths, rows, seenBytes, out);
    }
    int start = out.size();
    if (chosen == null || !encode(chosen, text, bytes, lengths, rows, out)) {
      writePlain(text, bytes, out);
    }
    double nanos = (out.size() - start) * byteNanos;
    surpriseNanos = Math.max(0, surpriseNanos + nanos - expectedNanosPerByte * bytes);
  }

  long retainedBytes() {
    return plain.bytes().length
        + repeats.retainedBytes()
        + (learned == null ? 0 : learned.symbols.retainedBytes());
  }

  /** Starts with the symbols that an earlier writer of the owner's column left, if any did. */
  void takeOver(Object owner, TaskContext task) {
    learned = task.takeSpare(owner, Learned.class);
    inherited = learned != null;
  }

  void leaveTo(Object owner, TaskContext task) {
    if (learned != null) {
      task.keepSpare(owner, learned, learned.symbols.retainedBytes());
    }
    learned = null;
    chosen = null;
  }

  private void choose(
      byte[] text, int bytes, int[] lengths, int rows, long seenBytes, BlockOutput out) {
    chosen = null;
    expectedNanosPerByte = byteNanos;
    surpriseNanos = 0;
    triedBlockBytes = bytes;
    tryOut(patterns, text, bytes, lengths, rows, out);
    if (seenBytes < LEAST_BYTES_TO_LEARN) {
      if (learned != null) {
        tryOut(learned.symbols, text, bytes, lengths, rows, out);
      }
      nextTrialBytes = writtenBytes + LEAST_BYTES_TO_LEARN / 8;
      return;
    }
    if (Symbols.NANOS_PER_BYTE + BEST_SYMBOL_SHARE * byteNanos < cost()) {
      trySymbols(text, bytes, lengths, rows, SymbolLearner.sampleBytes(seenBytes), out);
    }
    // The sample stood for all the text that waits.
    nextTrialBytes = Math.max(writtenBytes, seenBytes) + trialGapBytes;
    trialGapBytes = Math.min(LAST_TRIAL_GAP_BYTES, 2 * trialGapBytes);
  }

  private void trySymbols(
      byte[] text, int bytes, int[] lengths, int rows, int sampleBytes, BlockOutput out) {
    boolean suits =
        inherited
            && learned != null
            && sampleBytes < 2 * learned.sampleBytes
            && bytes < 2 * learned.blockBytes
            && tryOut(learned.symbols, text, bytes, lengths, rows, out)
                <= MAX_DECAY * learned.share;
    inherited = false;
    if (!suits) {
      Symbols symbols = learned == null ? new Symbols() : learned.symbols;
      SymbolLearner.learn(sampler.apply(sampleBytes), bytes, symbols);
      double share = tryOut(symbols, text, bytes, lengths, rows, out);
      learned = new Learned(symbols, sampleBytes, bytes, share);
    }
  }

  /** Chooses the encoder if it is the best so far, and returns the share of the text it leaves. */
  private double tryOut(
      TextEncoder encoder, byte[] text, int bytes, int[] lengths, int rows, BlockOutput out) {
    int start = out.size();
    if (!encode(encoder, text, bytes, lengths, rows, out)) {
      return 1;
    }
    double share = (double) (out.size() - start) / bytes;
    if (encoder.nanosPerByte() + byteNanos * share < cost()) {
      chosen = encoder;
      expectedNanosPerByte = byteNanos * share;
    }
    out.truncate(start);
    return share;
  }

  private double cost() {
    return expectedNanosPerByte + (chosen == null ? 0 : chosen.nanosPerByte());
  }

  /** Writes nothing unless that is less than the text. */
  private static boolean encode(
      TextEncoder encoder, byte[] text, int bytes, int[] lengths, int rows, BlockOutput out) {
    int start = out.size();
    out.putUnsigned(encoder.method(), 1);
    int sizeAt = out.extend(Integer.BYTES);
    if (!encoder.encode(text, bytes, lengths, rows, out) || out.size() - start > bytes) {
      out.truncate(start);
      return false;
    }
    out.setInt(sizeAt, out.size() - sizeAt - Integer.BYTES);
    return true;
  }

  private static void writePlain(byte[] text, int bytes, BlockOutput out) {
    out.putUnsigned(BlockFormat.PLAIN, 1);
    out.putBytes(text, 0, bytes);
  }
}
