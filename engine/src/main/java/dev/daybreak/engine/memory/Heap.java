package dev.daybreak.engine.memory;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the heap itself before a large array is made. Thread-safe.
 *
 * <p>Invariant: a task never takes its worker with it. The pool counts by estimates, and between
 * batches, while one long value may be copied many times within a batch. An allocation that fails
 * ends the process, so the task fails first.
 */
public final class Heap {
  /** What is kept free has room for this much, so the heap is asked once for so many bytes. */
  private static final int BYTES_PER_QUESTION = 1 << 20;

  /** Smaller arrays are not counted. Those of a thousand columns may all grow in one batch. */
  private static final int LARGE_BYTES = 4 << 10;

  private static final AtomicLong TAKEN_BYTES = new AtomicLong();

  private static final int[] NO_INTS = {};
  private static final long[] NO_LONGS = {};

  /** Of the arrays that are being made. */
  private static final AtomicLong PENDING_BYTES = new AtomicLong();

  private static volatile @Nullable Guard guard;

  private record Guard(long oldBytes, MemoryPoolMXBean eden, Runnable dropCaches) {
    boolean hasRoom(long bytes) {
      return fits(bytes, 2.0 / 3) || makeRoom(bytes);
    }

    /** It asks for more than {@link #hasRoom} does, so that it is not called again at once. */
    private synchronized boolean makeRoom(long bytes) {
      if (fits(bytes, 0.5) || fitsOnceCollected(bytes)) {
        return true;
      }
      dropCaches.run();
      return fitsOnceCollected(bytes);
    }

    private boolean fitsOnceCollected(long bytes) {
      System.gc();
      return fits(bytes, 0.5);
    }

    /** What the old generation cannot hold may take a share of eden. An array lies in just one. */
    private boolean fits(long bytes, double shareOfEden) {
      Runtime runtime = Runtime.getRuntime();
      long excess = runtime.totalMemory() - runtime.freeMemory() + PENDING_BYTES.get() - oldBytes;
      return excess <= 0 || Math.max(excess, bytes) <= eden.getUsage().getMax() * shareOfEden;
    }
  }

  private Heap() {}

  /**
   * Begins to guard a heap of the parallel collector, which workers use. No other is asked.
   *
   * @param dropCaches lets go of all that can be read or made again, on any thread
   */
  public static void guard(Runnable dropCaches) {
    MemoryPoolMXBean old = pool("PS Old Gen");
    MemoryPoolMXBean eden = pool("PS Eden Space");
    if (old != null && eden != null) {
      guard = new Guard(old.getUsage().getMax(), eden, dropCaches);
    }
  }

  public static byte[] newBytes(int length) {
    return length < LARGE_BYTES ? new byte[length] : take(length, () -> new byte[length]);
  }

  public static int[] newInts(int length) {
    return copyOf(NO_INTS, length);
  }

  public static long[] newLongs(int length) {
    return copyOf(NO_LONGS, length);
  }

  /** As {@link Arrays#copyOf(byte[], int)}. */
  public static byte[] copyOf(byte[] array, int length) {
    return copyOfRange(array, 0, length);
  }

  /** As {@link Arrays#copyOfRange(byte[], int, int)}. */
  public static byte[] copyOfRange(byte[] array, int from, int to) {
    return to - from < LARGE_BYTES
        ? Arrays.copyOfRange(array, from, to)
        : take(to - from, () -> Arrays.copyOfRange(array, from, to));
  }

  /** As {@link Arrays#copyOf(int[], int)}. */
  public static int[] copyOf(int[] array, int length) {
    return length < LARGE_BYTES / Integer.BYTES
        ? Arrays.copyOf(array, length)
        : take((long) length * Integer.BYTES, () -> Arrays.copyOf(array, length));
  }

  /** As {@link Arrays#copyOf(long[], int)}. */
  public static long[] copyOf(long[] array, int length) {
    return length < LARGE_BYTES / Long.BYTES
        ? Arrays.copyOf(array, length)
        : take((long) length * Long.BYTES, () -> Arrays.copyOf(array, length));
  }

  /** As {@link Arrays#copyOf(double[], int)}. */
  public static double[] copyOf(double[] array, int length) {
    return length < LARGE_BYTES / Double.BYTES
        ? Arrays.copyOf(array, length)
        : take((long) length * Double.BYTES, () -> Arrays.copyOf(array, length));
  }

  /** Whether so little is left, with the garbage collected, that no holder should grow. */
  static boolean isFull() {
    return !hasRoom(0);
  }

  /** Whether new arrays of so many bytes would fit now, if need be once caches are dropped. */
  public static boolean couldTake(long bytes) {
    PENDING_BYTES.addAndGet(bytes);
    try {
      return hasRoom(bytes);
    } finally {
      PENDING_BYTES.addAndGet(-bytes);
    }
  }

  private static <T> T take(long bytes, Supplier<T> array) {
    if (TAKEN_BYTES.addAndGet(bytes) % BYTES_PER_QUESTION >= bytes) {
      return array.get();
    }
    PENDING_BYTES.addAndGet(bytes);
    try {
      if (!hasRoom(bytes)) {
        throw new JobException(
            ErrorCode.OUT_OF_MEMORY,
            """
            A task needs %d MiB more in one piece, and the worker's heap has no such room.
            Read fewer columns, shorten the largest values, or give the workers more --memory."""
                .formatted(Math.ceilDiv(bytes, 1 << 20)));
      }
      return array.get();
    } finally {
      PENDING_BYTES.addAndGet(-bytes);
    }
  }

  private static boolean hasRoom(long bytes) {
    return !(guard instanceof Guard own) || own.hasRoom(bytes);
  }

  private static @Nullable MemoryPoolMXBean pool(String name) {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals(name))
        .findAny()
        .orElse(null);
  }
}
