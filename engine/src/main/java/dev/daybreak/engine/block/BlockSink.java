package dev.daybreak.engine.block;

/** Takes the blocks of one run. Buckets may come in any order, and each many times. */
public interface BlockSink {
  /** Adds a block to a bucket. The caller may reuse the array afterwards. */
  void append(int bucket, int rows, byte[] bytes, int offset, int length);
}
