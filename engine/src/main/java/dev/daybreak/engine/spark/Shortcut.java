package dev.daybreak.engine.spark;

import dev.daybreak.plan.Type;
import org.jspecify.annotations.Nullable;

/**
 * Makes a faster body for one call of a kernel, which works on bytes.
 *
 * <p>Invariant: that body gives just what the kernel's own would, or else {@link #DECLINED}, and
 * the row is then left to the kernel's own. {@code ShortcutsTest} compares the two.
 */
public interface Shortcut {
  Object DECLINED = new Object();

  /** The kernel's own body would throw. Where that only means null, it need not be asked. */
  Object REJECTED = new Object();

  /** What is known of a call before its first row. */
  interface Site {
    int size();

    Type type(int arg);

    Type resultType();

    /** The argument if it is a constant text. */
    @Nullable String constant(int arg);
  }

  /** Null if there is none. It may also throw what the kernel would for a bad constant. */
  SparkKernels.@Nullable Body at(Site site);
}
