package dev.daybreak.cli.node;

import dev.daybreak.cli.io.UserFiles;

/** Divides the one number that bounds a worker process among the things that take memory. */
record WorkerMemory(Size total) {
  private static final Size LEAST = new Size(256);

  /** Classes, compiled code, thread stacks, sockets' buffers and the JVM's own heap. */
  private static final long LEAST_JVM_BYTES = 140L << 20;

  /**
   * The same, for a JVM that touches its memory first, and so copies its whole cache of classes.
   */
  private static final long AMPLE_JVM_BYTES = 200L << 20;

  /** The window of {@code zstd --long}, and a few of the usual size. */
  private static final long LONG_WINDOW_BYTES = 136L << 20;

  /** Direct buffers of sockets and files. */
  private static final long IO_BYTES = 32L << 20;

  private static final long AMPLE_YOUNG_BYTES = 64L << 20;

  static void check(Size total) {
    if (total.mebibytes() < LEAST.mebibytes()) {
      throw UserFiles.invalid("A worker needs at least %s of memory.".formatted(LEAST));
    }
  }

  /**
   * What each of a machine's workers may take. A tenth of it is left for the system.
   *
   * <p>Invariant: a worker passes its limit well before it draws the kernel's out-of-memory killer.
   * It says so, and its death can be told from a kill from outside.
   */
  static Size fit(Size asked, int workers, long machineBytes) {
    Size share = new Size((machineBytes >> 20) * 9 / 10 / workers);
    if (share.mebibytes() < LEAST.mebibytes()) {
      throw UserFiles.invalid(
          "A worker needs at least %s of memory, and would get %s here. Use a larger machine or container, or fewer workers."
              .formatted(LEAST, share));
    }
    return asked.mebibytes() <= share.mebibytes() ? asked : share;
  }

  /** Whether the JVM's share has room for what touching its memory first makes it copy. */
  boolean affordsPreTouch() {
    return jvmBytes() == AMPLE_JVM_BYTES;
  }

  boolean affordsPractice() {
    return oldBytes() - poolBytes() >= 2 * Practice.MEMORY_BYTES;
  }

  private long jvmBytes() {
    return Math.clamp(total.bytes() / 5, LEAST_JVM_BYTES, AMPLE_JVM_BYTES);
  }

  /** What is left once the JVM, and the collector's tables of about 4%, are paid for. */
  private long usableBytes() {
    return (total.bytes() - jvmBytes()) / 100 * 96;
  }

  /** What the heap leaves, for runs and fetched blocks. Each byte of it spares the disk several. */
  long blockBytes() {
    return usableBytes() - heapBytes() - zstdBytes() - usableBytes() / 50;
  }

  /** For the windows of zstd text, which are outside the heap. */
  long zstdBytes() {
    return Math.min(usableBytes() / 12, Math.max(LONG_WINDOW_BYTES, usableBytes() / 50));
  }

  /** Of the page cache, for runs. The other half is for the JVM's code, logs and spills. */
  long cacheBytes(long machineBytes) {
    return Math.max(0, machineBytes - total.bytes()) / 2;
  }

  long directBytes() {
    return blockBytes() + IO_BYTES + usableBytes() / 50;
  }

  long heapBytes() {
    return oldBytes() + youngBytes();
  }

  /** Operators reuse their arrays, so a larger young generation would mostly hold garbage. */
  long youngBytes() {
    return Math.min(oldBytes() / 2, Math.max(AMPLE_YOUNG_BYTES, usableBytes() / 10));
  }

  private long oldBytes() {
    return usableBytes() / 100 * 52;
  }

  /** Operators' memory must fit the old generation, beside plans and the indexes of runs. */
  long poolBytes() {
    return oldBytes() / 4 * 3;
  }
}
