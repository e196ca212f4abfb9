package dev.daybreak.cli.node;

import dev.daybreak.cli.Exit;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Ends a node that a thread's death leaves half alive, as when it could not start another, or load
 * a class.
 *
 * <p>Invariant: a node that is out of heap does not end before its JVM has run {@link CrashMain}'s
 * hook. Only the first thread to lack heap runs that, and others can get here sooner.
 */
final class UncaughtErrors implements Thread.UncaughtExceptionHandler {
  private static final long HOOK_NANOS = TimeUnit.SECONDS.toNanos(30);

  private UncaughtErrors() {}

  static void install() {
    // The first run of any code takes heap, to link it.
    awaitHook(new OutOfMemoryError("GC overhead"), TimeUnit.MILLISECONDS.toNanos(1));
    Thread.setDefaultUncaughtExceptionHandler(new UncaughtErrors());
  }

  @Override
  public void uncaughtException(Thread thread, Throwable error) {
    try {
      System.err.printf("Exception in thread \"%s\" ", thread.getName());
      error.printStackTrace();
    } finally {
      if (error instanceof OutOfMemoryError || error instanceof LinkageError) {
        awaitHook(error, HOOK_NANOS);
        Runtime.getRuntime().halt(Exit.FAILED);
      }
    }
  }

  /**
   * The JVM runs no hook for a lack of threads or direct buffers, and only its words tell which.
   */
  private static void awaitHook(Throwable error, long nanos) {
    if (error.getMessage() instanceof String lacking
        && (lacking.startsWith("Java heap space") || lacking.startsWith("GC overhead"))) {
      long end = System.nanoTime() + nanos;
      do {
        LockSupport.parkNanos(end - System.nanoTime());
      } while (end - System.nanoTime() > 0);
    }
  }
}
