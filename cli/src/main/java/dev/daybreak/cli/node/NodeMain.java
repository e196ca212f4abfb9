package dev.daybreak.cli.node;

import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.coordinator.Coordinator;
import dev.daybreak.coordinator.submit.NodeFolders;
import dev.daybreak.plan.Traces;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.worker.Worker;
import dev.daybreak.worker.WorkerConfig;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.logging.Level;
import java.util.logging.Logger;

/** A node's own JVM. {@link NodeJvm} writes its arguments. */
public final class NodeMain {
  private NodeMain() {}

  /** The line that a node logs once it is listening. */
  public static String startedLine(long pid) {
    return "Started as process " + pid + ".";
  }

  public static void main(String[] args) {
    System.setErr(LogStream.to(new FileOutputStream(FileDescriptor.err), System.err.charset()));
    // Ratis's gRPC logs here, and not through SLF4J. Libraries speak only when something is wrong.
    Logger.getLogger("").setLevel(Level.WARNING);
    UncaughtErrors.install();
    try {
      run(args);
    } catch (Exception e) {
      System.exit(Exit.report(e));
    }
  }

  // A node must survive being killed, so a worker's drain is all the shutdown that there is.
  private static void run(String[] args) throws IOException, InterruptedException {
    PoolConfig pool = PoolConfig.read(Path.of(args[1]));
    String name = args[2];
    Path dir = Files.createDirectories(Path.of(args[3]));
    markOwnFolders(dir, Path.of(pool.credentials()));
    String started = startedLine(ProcessHandle.current().pid());
    // It is deleted, so its name must be none that an operator would use.
    Path scratch = dir.toAbsolutePath().resolve("daybreak-practice.tmp");
    switch (Role.valueOf(args[0])) {
      case COORDINATOR -> {
        var config = pool.coordinator(name, dir, args.length > 4 && Boolean.parseBoolean(args[4]));
        Coordinator coordinator = Coordinator.start(config);
        SqlGateway.start(pool, name);
        Terminal.note(started);
        if (IntakePractice.suits(config.self().host())) {
          IntakePractice.inBackground(scratch, coordinator::isBusy);
        }
        coordinator.attend(() -> PoolConfig.read(Path.of(args[1])).coordinators());
      }
      case WORKER -> {
        var settings =
            pool.workers()
                .with(Integer.valueOf(args[5]), Size.parse(args[6]))
                .on(args[7].isEmpty() ? null : args[7], Boolean.parseBoolean(args[8]));
        WorkerConfig config = worker(pool.with(settings), name, dir, args[4]);
        Worker worker =
            Worker.start(
                config,
                ObjectStores.forWorker(),
                settings.sandbox(
                    List.of(
                        dir,
                        Path.of(args[1]),
                        Path.of(pool.credentials()),
                        Path.of(pool.state()),
                        Path.of(System.getProperty("user.home", "/root")))));
        if (args.length > 9 && Integer.parseInt(args[9]) > 0) {
          var _ =
              WorkerProbes.serve(
                  new InetSocketAddress(args[4], Integer.parseInt(args[9])), worker::isLed);
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> drain(worker, settings.grace())));
        Terminal.note(started);
        if (Boolean.getBoolean(Practice.PROPERTY)) {
          Practice.inBackground(scratch, worker::isBusy);
        }
        try {
          worker.awaitClosed();
        } catch (CompletionException bug) {
          if (bug.getCause() instanceof OutOfMemoryError error && Traces.isOutOfThreads(error)) {
            throw error; // Closing would need threads, and no task is to blame.
          }
          worker.close();
          CrashMain.report(pool, name, "an internal error, which its log shows");
          throw bug;
        }
      }
    }
  }

  /** Read-only credentials, such as a container's secret, can only have brought their marker. */
  private static void markOwnFolders(Path... folders) throws IOException {
    for (Path folder : folders) {
      if (Files.isDirectory(folder) && Files.isWritable(folder)) {
        NodeFolders.mark(folder);
      }
    }
  }

  private static void drain(Worker worker, Duration grace) {
    Terminal.note(worker.drain(grace) ? "Drained, and stopped." : "Stopped without being drained.");
  }

  private static WorkerConfig worker(PoolConfig pool, String name, Path dir, String host) {
    PoolConfig.Workers settings = pool.workers();
    WorkerMemory memory = new WorkerMemory(settings.memory());
    return new WorkerConfig(
        name,
        dir,
        new InetSocketAddress(host, settings.port()),
        host,
        settings.rack(),
        settings.spot(),
        pool.coordinatorsForWorkers(),
        pool.loadCredentials(),
        settings.slots(),
        settings.memory().bytes(),
        memory.poolBytes(),
        memory.blockBytes(),
        Long.getLong("daybreak.cacheBytes", memory.cacheBytes(NodeJvm.machineBytes())),
        settings.disk() == null ? Long.MAX_VALUE : settings.disk().bytes());
  }
}
