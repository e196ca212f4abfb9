package dev.daybreak.cli.command;

import dev.daybreak.cli.node.NodeJvm;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "coordinator", description = "Run one coordinator in the foreground.")
public final class CoordinatorCommand implements Callable<Integer> {
  @Mixin NodeOptions node;

  @Option(
      names = "--state-is-current",
      description =
          "Declare that the state has not gone back, if the pool waits to be told. Give it for one start only.")
  boolean stateIsCurrent;

  @Override
  public Integer call() throws IOException {
    return NodeOptions.become(
        NodeJvm.coordinator(node.config(), node.name(), node.dir(), stateIsCurrent));
  }
}
