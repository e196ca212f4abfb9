package dev.daybreak.cli.command;

import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.node.NodeJvm;
import dev.daybreak.cli.node.PoolConfig;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "worker", description = "Run one worker in the foreground.")
public final class WorkerCommand implements Callable<Integer> {
  @Mixin NodeOptions node;

  @Option(
      names = "--host",
      required = true,
      description = "The name or address at which other workers reach it.")
  String host;

  @Option(names = "--rack", description = "Its rack or zone. Copies of its runs go to another.")
  @Nullable String rack;

  @Option(
      names = "--spot",
      description = "Its machine may be taken back. Its costly runs are copied to steady ones.")
  boolean spot;

  @Option(names = "--probe-port", description = "Serve /healthz and /readyz there, in plain HTTP.")
  int probePort;

  @Mixin WorkerOptions worker;

  @Override
  public Integer call() throws IOException {
    if (probePort < 0 || probePort > Character.MAX_VALUE) {
      throw UserFiles.invalid("--probe-port must be up to 65535.");
    }
    var asked = PoolConfig.read(node.config()).workers().with(worker.slots(), worker.memory());
    var settings = NodeJvm.fit(asked.on(rack, spot), 1);
    boolean preTouch = NodeJvm.affordsPreTouch(settings, 1);
    return NodeOptions.become(
        NodeJvm.worker(
            node.config(), node.name(), node.dir(), host, settings, preTouch, true, probePort));
  }
}
