package dev.daybreak.storage.source;

import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException;
import java.util.concurrent.Callable;

/** A format's library reports damage by any exception, and wraps those of the store. */
public final class LibraryFailures {
  private LibraryFailures() {}

  public static <T> T reading(String url, Callable<T> work) {
    try {
      return work.call();
    } catch (Exception e) {
      Throwable last = e;
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        last = cause;
        switch (cause) {
          case MalformedException malformed -> throw malformed.at(url);
          case StoreException failure -> throw failure;
          case JobException failure -> throw failure;
          default -> {}
        }
      }
      throw new MalformedException("it is damaged, or of another format (%s)".formatted(last))
          .at(url);
    }
  }
}
