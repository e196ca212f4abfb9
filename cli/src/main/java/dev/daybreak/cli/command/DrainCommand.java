package dev.daybreak.cli.command;

import dev.daybreak.api.NodeStatus;
import dev.daybreak.api.client.Client;
import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.Progress;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Move a worker's work and runs away, so that it can stop.")
public final class DrainCommand implements Callable<Integer> {
  /** A worker that was paused or cut off for a moment comes back with its runs. */
  private static final Duration MAY_BE_DOWN = Duration.ofSeconds(15);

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
    if (wait && !undo) {
      awaitDrained(client);
    }
    return Exit.SUCCESS;
  }

  private void awaitDrained(Client client) throws InterruptedException {
    for (long lastUpNanos = System.nanoTime(); ; Thread.sleep(Progress.REFRESH)) {
      NodeStatus node =
          client.nodes().stream().filter(each -> each.name().equals(worker)).findAny().orElse(null);
      if (node != null && (node.state() == NodeStatus.State.DRAINED || node.stopped())) {
        return;
      }
      if (node != null && node.state() != NodeStatus.State.DOWN) {
        lastUpNanos = System.nanoTime();
      } else if (System.nanoTime() - lastUpNanos > MAY_BE_DOWN.toNanos()) {
        throw new JobException(
            ErrorCode.NODE_FAILED,
            "%s is down, and was not drained. Jobs make again what only it had.".formatted(worker));
      }
    }
  }
}
