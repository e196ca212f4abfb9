package dev.daybreak.cli.command;

import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.client.Client;
import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.Progress;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move a worker's work and runs away, so that it can stop.")
public final class DrainCommand implements Callable<Integer> {
  @Parameters(paramLabel = "WORKER")
  String worker;

  @Option(names = "--wait", description = "Return once it can be stopped.")
  boolean wait;

  @Option(names = "--undo", description = "Give it work again.")
  boolean undo;

  @Mixin ClusterOption cluster;

  @Override
  public Integer call() throws InterruptedException {
    Client client = cluster.connect();
    client.setDraining(worker, !undo);
    while (wait && !undo && client.nodes().stream().anyMatch(this::isStillWorking)) {
      Thread.sleep(Progress.REFRESH);
    }
    return Exit.SUCCESS;
  }

  private boolean isStillWorking(NodeStatus node) {
    return node.name().equals(worker)
        && node.state() != NodeStatus.State.DRAINED
        && node.state() != NodeStatus.State.DOWN;
  }
}
