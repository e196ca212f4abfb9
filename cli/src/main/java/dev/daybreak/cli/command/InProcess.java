package dev.daybreak.cli.command;

import dev.daybreak.api.Explanation;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;

/** Planning and running with no cluster. */
final class InProcess {
  private InProcess() {}

  static Explanation explain(Explanation.Request request) {
    throw new JobException(ErrorCode.NOT_SUPPORTED, "The reference run is not built yet.");
  }

  static void run(Explanation.Request request, String output) {
    throw new JobException(ErrorCode.NOT_SUPPORTED, "The reference run is not built yet.");
  }
}
