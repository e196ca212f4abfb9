package dev.daybreak.coordinator.crashes;

import java.util.function.Supplier;

/**
 * The last defence against work whose cost no budget sees: it is given up once it has crashed
 * several coordinators. A subject is the same whenever any leader does the same work.
 */
public interface CrashGuard {
  int MAX_CRASHES = 3;

  /** For work that no team has sent. */
  CrashGuard NONE = new CrashGuard() {};

  /** Learns of the crashes so far, as a new leader must before it begins any work. It blocks. */
  default void read() {}

  default <T> T run(String subject, Supplier<T> work, Supplier<T> ifBlamed) {
    return work.get();
  }

  /** The same for work that the caller already keeps apart from all other costly work. */
  default <T> T runAlone(String subject, Supplier<T> work, Supplier<T> ifBlamed) {
    return work.get();
  }
}
