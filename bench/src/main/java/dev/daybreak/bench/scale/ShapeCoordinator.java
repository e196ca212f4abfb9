package dev.daybreak.bench.scale;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.cli.node.NodeJvm;
import dev.daybreak.cli.node.NodeMain;
import dev.daybreak.cli.node.PoolConfig;
import dev.daybreak.coordinator.Coordinator;
import dev.daybreak.storage.store.ObjectStores;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A coordinator process with {@link ShapePlanning}, which tells what it uses when asked. */
final class ShapeCoordinator implements AutoCloseable {
  private static final String LOOP_THREAD = "leader-loop";

  /**
   * @param loopCpuNanos of the thread that runs the scheduler
   * @param networkCpuNanos of the busiest thread that serves the links to workers
   * @param heapBytes in use, which is what is live only after a collection
   */
  record Usage(long loopCpuNanos, long networkCpuNanos, long heapBytes) {}

  private final Process process;

  /** Starts it with the JVM options of a real coordinator. */
  ShapeCoordinator(Path config, String name) throws IOException {
    List<String> command =
        new ArrayList<>(NodeJvm.coordinator(config, name, config.resolveSibling(name), false));
    command.set(command.indexOf("-cp") + 1, System.getProperty("java.class.path", ""));
    command.set(command.indexOf(NodeMain.class.getName()), ShapeCoordinator.class.getName());
    process =
        new ProcessBuilder(command)
            .redirectError(config.resolveSibling(name + ".log").toFile())
            .start();
  }

  /** Takes the arguments of {@link NodeMain}, and ends with its standard input. */
  public static void main(String[] args) throws IOException {
    Path dir = Files.createDirectories(Path.of(args[3]));
    var config = PoolConfig.read(Path.of(args[1])).coordinator(args[2], dir);
    var _ = Coordinator.start(config, ObjectStores.fromEnvironment(), new ShapePlanning());
    BufferedReader requests = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String collect; (collect = requests.readLine()) != null; ) {
      if (Boolean.parseBoolean(collect)) {
        System.gc();
      }
      long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
      System.out.println(
          "usage %d %d %d"
              .formatted(cpuNanos(LOOP_THREAD), cpuNanos(args[2] + "-\\d+-\\d+"), heapBytes));
    }
    Runtime.getRuntime().halt(0);
  }

  synchronized Usage usage(boolean collectFirst) throws IOException {
    process.outputWriter(UTF_8).append(collectFirst + "\n").flush();
    for (String line; (line = process.inputReader(UTF_8).readLine()) != null; ) {
      String[] words = line.split(" ", -1);
      if (words[0].equals("usage")) {
        return new Usage(
            Long.parseLong(words[1]), Long.parseLong(words[2]), Long.parseLong(words[3]));
      }
    }
    throw new IOException("A coordinator has stopped: see its log");
  }

  /** Kills it. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  /** Of the busiest thread whose name matches. */
  private static long cpuNanos(String pattern) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches(pattern))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .max()
        .orElse(0);
  }
}
