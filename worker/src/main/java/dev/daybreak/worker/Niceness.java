package dev.daybreak.worker;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;

/**
 * Threads that Linux runs behind the others of their process. The JVM ignores Java's priorities.
 */
@SuppressWarnings("restricted")
final class Niceness {
  private static final int PRIO_PROCESS = 0;
  private static final int THIS_THREAD = 0;

  private Niceness() {}

  /** Its threads are nicer by so many steps than the one that calls this, whichever starts them. */
  static ThreadFactory lowered(int steps, ThreadFactory threads) {
    // Elsewhere the call would lower the whole process.
    if (steps == 0 || !"Linux".equals(System.getProperty("os.name"))) {
      return threads;
    }
    int nice = steps + call(function("getpriority", JAVA_INT, JAVA_INT), PRIO_PROCESS, THIS_THREAD);
    MethodHandle set = function("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
    return work ->
        threads.newThread(
            () -> {
              var _ = call(set, PRIO_PROCESS, THIS_THREAD, nice);
              work.run();
            });
  }

  private static MethodHandle function(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }

  private static int call(MethodHandle function, Object... arguments) {
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
