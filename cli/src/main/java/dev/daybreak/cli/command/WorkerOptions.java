package dev.daybreak.cli.command;

import dev.daybreak.cli.node.Size;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The size of a worker. What is not given comes from the pool's configuration. */
final class WorkerOptions {
  @Option(names = "--slots", description = "Tasks that a worker runs at once; one for each core.")
  private @Nullable Integer slots;

  @Option(names = "--memory", description = "Bounds one worker process, as 512m or 4g.")
  private @Nullable String memory;

  @Nullable Integer slots() {
    return slots;
  }

  @Nullable Size memory() {
    return memory == null ? null : Size.parse(memory);
  }
}
