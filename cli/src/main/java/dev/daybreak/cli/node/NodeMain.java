package dev.daybreak.cli.node;

import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.worker.WorkerConfig;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/** A node's own JVM. {@link NodeJvm} writes its arguments. */
public final class NodeMain {
  private NodeMain() {}

  /** The line that a node logs once it is listening. */
  public static String startedLine(long pid) {
    return "Started as process " + pid + ".";
  }

  public static void main(String[] args) throws InterruptedException {
    try {
      PoolConfig pool = PoolConfig.read(Path.of(args[1]));
      String name = args[2];
      Path dir = Files.createDirectories(Path.of(args[3]));
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, worker(pool, name, dir, args[4]).name() + " is not built yet.");
    } catch (Exception e) {
      System.exit(Exit.report(e));
    }
    Terminal.note(startedLine(ProcessHandle.current().pid()));
    Thread.currentThread().join();
  }

  private static WorkerConfig worker(PoolConfig pool, String name, Path dir, String host) {
    PoolConfig.Workers settings = pool.workers();
    WorkerMemory memory = new WorkerMemory(settings.memory());
    return new WorkerConfig(
        name,
        dir,
        new InetSocketAddress(host, settings.port()),
        host,
        pool.coordinatorsForWorkers(),
        pool.loadCredentials(),
        settings.slots(),
        memory.poolBytes(),
        memory.fetchBytes(),
        settings.disk() == null ? Long.MAX_VALUE : settings.disk().bytes());
  }
}
