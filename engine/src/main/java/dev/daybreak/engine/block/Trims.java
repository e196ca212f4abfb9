package dev.daybreak.engine.block;

import dev.daybreak.engine.pack.Packing;

/** The {@link Trim} of each word of some buckets' rows, which is fitted again now and then. */
final class Trims {
  private static final int SAMPLE_ROWS = 1024;
  private static final int ROWS_PER_TRIAL = 1 << 17;

  /** They are fitted again this soon if they have left too many strays. */
  private static final int ROWS_PER_EARLY_TRIAL = 1 << 14;

  private final int sampledBuckets;
  private Trim[] ofWord = {};
  private long rowsSinceTrial;
  private boolean surprised;

  /** A sample is taken from up to so many buckets. */
  Trims(int buckets) {
    sampledBuckets = Math.min(buckets, SAMPLE_ROWS);
  }

  /** Gets ready for the rows that wait in a bucket. Every call has the same packing. */
  void prepare(WaitingRows waiting, int bucket) {
    if (ofWord.length == 0
        || rowsSinceTrial >= (surprised ? ROWS_PER_EARLY_TRIAL : ROWS_PER_TRIAL)) {
      fit(waiting, bucket);
    }
    rowsSinceTrial += waiting.rows(bucket);
  }

  Trim of(int word) {
    return ofWord[word];
  }

  void observe(int word, int strays, int rows) {
    surprised |= strays > (2 * ofWord[word].strayShare() + 0.03) * rows + 2;
  }

  private void fit(WaitingRows waiting, int first) {
    Packing packing = waiting.packing;
    long[][] sample = new long[packing.words()][SAMPLE_ROWS + waiting.blockRows];
    int count = 0;
    for (int i = 0; i < sampledBuckets && count < SAMPLE_ROWS; i++) {
      int bucket = (first + i) % waiting.buckets();
      waiting.load(bucket, sample, count);
      count += waiting.rows(bucket);
    }
    ofWord = new Trim[packing.words()];
    for (int word = 0; word < ofWord.length; word++) {
      ofWord[word] = Trim.of(packing, word, sample[word], count);
    }
    rowsSinceTrial = 0;
    surprised = false;
  }
}
