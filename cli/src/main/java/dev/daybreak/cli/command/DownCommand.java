package dev.daybreak.cli.command;

import dev.daybreak.cli.Exit;
import dev.daybreak.cli.local.LocalCluster;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "down", description = "Stop a local cluster. `up` brings it back.")
public final class DownCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "The folder that `up` was given.")
  Path dir;

  @Override
  public Integer call() throws InterruptedException {
    new LocalCluster(dir).down();
    return Exit.SUCCESS;
  }
}
