package dev.daybreak.cli.command;

import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.local.LocalCluster;
import dev.daybreak.cli.node.PoolConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code daybreak restore}. */
@Command(
    name = "restore",
    description = "Declare that a stopped pool's state has been put back from a backup.")
public final class RestoreCommand implements Callable<Integer> {
  @Option(names = "--config", description = "The pool's configuration file.")
  @Nullable Path config;

  @Option(names = "--dir", description = "Or the folder that `up` was given.")
  @Nullable Path dir;

  @Override
  public Integer call() throws IOException {
    if (config != null && dir == null) {
      PoolConfig.read(config.toAbsolutePath()).declareRestore();
    } else if (dir != null && config == null) {
      new LocalCluster(dir).declareRestore();
    } else {
      throw UserFiles.invalid("Give either --config or --dir.");
    }
    Terminal.note(
        "Start the coordinators. Unfinished jobs then end as OUTCOME_UNKNOWN, and a team's keys are refused until 'daybreak team reopen'.");
    return Exit.SUCCESS;
  }
}
