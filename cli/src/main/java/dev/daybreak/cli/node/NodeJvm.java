package dev.daybreak.cli.node;

import dev.daybreak.api.NodeStatus.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The command lines of nodes. No secret is ever in them. */
public final class NodeJvm {
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:-UsePerfData",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "-Dorg.slf4j.simpleLogger.log.dev.daybreak=info");

  private NodeJvm() {}

  public static List<String> coordinator(Path config, String name, Path dir) {
    List<String> options = List.of("-XX:+UseG1GC", "-Xms256m", "-Xmx4g", "-XX:ParallelGCThreads=4");
    return command(options, Role.COORDINATOR, List.of(config, name, dir));
  }

  /** A worker whose resident memory stays within the settings' {@code memory}. */
  public static List<String> worker(
      Path config, String name, Path dir, String host, PoolConfig.Workers settings) {
    WorkerMemory memory = new WorkerMemory(settings.memory());
    List<String> options =
        List.of(
            "-XX:+UseParallelGC",
            // Sized by slots, not by the machine: several workers may share its cores.
            "-XX:ParallelGCThreads=" + settings.slots(),
            "-XX:CICompilerCount=" + Math.clamp(settings.slots() / 2, 2, 4),
            "-Xms" + (memory.heapBytes() >> 20) + "m",
            "-Xmx" + (memory.heapBytes() >> 20) + "m",
            "-XX:MaxDirectMemorySize=" + memory.directBytes(),
            "-XX:+UseTransparentHugePages",
            "-Dio.netty.leakDetection.level=disabled",
            "-XX:TrimNativeHeapInterval=5000");
    return command(
        options,
        Role.WORKER,
        List.of(config, name, dir, host, settings.slots(), settings.memory()));
  }

  private static List<String> command(List<String> options, Role role, List<Object> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home", ""), "bin", "java").toString());
    command.addAll(COMMON_OPTIONS);
    command.addAll(options);
    String extra = System.getenv().getOrDefault("DAYBREAK_" + role.name() + "_OPTS", "");
    Pattern.compile("\\s+").splitAsStream(extra).filter(s -> !s.isEmpty()).forEach(command::add);
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path", ""),
            NodeMain.class.getName(),
            role.name()));
    arguments.forEach(argument -> command.add(argument.toString()));
    return command;
  }
}
