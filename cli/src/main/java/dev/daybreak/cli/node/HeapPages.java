package dev.daybreak.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Has Linux give a running JVM its heap's pages. Otherwise the collector asks for them one by one,
 * with all threads stopped, and a virtual machine can take seconds over that. {@code
 * -XX:+AlwaysPreTouch} would keep the worker from joining meanwhile.
 */
@SuppressWarnings("restricted")
final class HeapPages {
  private static final Path MAPS = Path.of("/proc/self/maps");
  private static final Pattern ANONYMOUS = Pattern.compile("(\\w+)-(\\w+) rw-p \\w+ 00:00 0 *");

  /** Only the heap's generations are so large in a new process. */
  private static final long LEAST_BYTES = 128 << 20;

  /** The kernel holds the process's map for each call, and a thread that starts must wait. */
  private static final long STEP_BYTES = 4 << 20;

  /** It changes no content. A kernel before 5.14 refuses it. */
  private static final int MADV_POPULATE_WRITE = 23;

  private HeapPages() {}

  static void touch() throws IOException {
    if (!Files.exists(MAPS)) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
    for (String line : Files.readAllLines(MAPS)) {
      Matcher region = ANONYMOUS.matcher(line);
      if (region.matches()) {
        long start = Long.parseUnsignedLong(requireNonNull(region.group(1)), 16);
        long end = Long.parseUnsignedLong(requireNonNull(region.group(2)), 16);
        if (end - start >= LEAST_BYTES) {
          populate(madvise, start, end);
        }
      }
    }
  }

  private static void populate(MethodHandle madvise, long start, long end) {
    try {
      for (long at = start; at < end; at += STEP_BYTES) {
        madvise.invokeExact(at, Math.min(STEP_BYTES, end - at), MADV_POPULATE_WRITE);
      }
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
