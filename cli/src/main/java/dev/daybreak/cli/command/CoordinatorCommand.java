package dev.daybreak.cli.command;

import dev.daybreak.cli.node.NodeJvm;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "coordinator", description = "Run one coordinator in the foreground.")
public final class CoordinatorCommand implements Callable<Integer> {
  @Mixin NodeOptions node;

  @Override
  public Integer call() throws IOException {
    return NodeOptions.become(NodeJvm.coordinator(node.config(), node.name(), node.dir()));
  }
}
