package dev.daybreak.cli;

import dev.daybreak.api.JobState;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumSet;
import java.util.Set;

/** The exit codes, and which outcome gets which. */
public final class Exit {
  public static final int SUCCESS = 0;

  /** A job failed, or the cluster could not be reached. */
  public static final int FAILED = 1;

  /** Wrong usage, or a refused request. */
  public static final int REFUSED = 2;

  /** What is wrong with a request, as against what goes wrong while it runs. */
  private static final Set<ErrorCode> REFUSALS =
      EnumSet.of(
          ErrorCode.SYNTAX_ERROR,
          ErrorCode.UNKNOWN_NAME,
          ErrorCode.TYPE_MISMATCH,
          ErrorCode.NOT_SUPPORTED,
          ErrorCode.LIMIT_EXCEEDED,
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.TABLE_NOT_FOUND,
          ErrorCode.OUTPUT_EXISTS,
          ErrorCode.ACCESS_DENIED);

  private Exit() {}

  public static int of(JobState ending) {
    return ending == JobState.SUCCEEDED ? SUCCESS : FAILED;
  }

  /** Prints an error, with a stack trace only if it is a bug, and gives its exit code. */
  public static int report(Exception error) {
    return switch (error) {
      case JobException e when e.code() != ErrorCode.INTERNAL_ERROR ->
          print(e.getMessage(), REFUSALS.contains(e.code()) ? REFUSED : FAILED);
      case RefusedException e -> print("" + e.getMessage(), e.blamesRequest() ? REFUSED : FAILED);
      case UnreachableException _, StoreException _ -> print("" + error.getMessage(), FAILED);
      case IOException _, UncheckedIOException _ -> print(error.toString(), FAILED);
      default -> {
        error.printStackTrace();
        yield FAILED;
      }
    };
  }

  private static int print(String message, int code) {
    Terminal.note("error: " + message);
    return code;
  }
}
