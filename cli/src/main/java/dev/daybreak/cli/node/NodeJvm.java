package dev.daybreak.cli.node;

import com.sun.management.OperatingSystemMXBean;
import dev.daybreak.api.NodeStatus.Role;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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

  /**
   * Every worker compiles the same code, on the cores that run its tasks. The engine's time is in
   * small loops, which gain nothing from being inlined into their callers, and the glue between
   * them runs once a batch. So inline little, and optimise only what has looped or been called
   * often.
   */
  private static final List<String> WORKER_COMPILER_OPTIONS =
      List.of(
          "-XX:FreqInlineSize=80",
          "-XX:InlineSmallCode=600",
          "-XX:Tier3InvocationThreshold=1000",
          "-XX:Tier3MinInvocationThreshold=10",
          "-XX:Tier3CompileThreshold=5000",
          "-XX:Tier3BackEdgeThreshold=10000",
          "-XX:Tier4InvocationThreshold=60000",
          "-XX:Tier4MinInvocationThreshold=100",
          "-XX:Tier4CompileThreshold=70000",
          "-XX:Tier4BackEdgeThreshold=100000");

  private NodeJvm() {}

  public static List<String> coordinator(Path config, String name, Path dir) {
    List<String> options = List.of("-XX:+UseG1GC", "-Xms256m", "-Xmx4g", "-XX:ParallelGCThreads=4");
    return command(options, Role.COORDINATOR, List.of(config, name, dir));
  }

  /**
   * A worker whose resident memory stays within the settings' {@code memory}. It takes its heap
   * from the system at once, rather than page by page in its first tasks' collections, unless the
   * machine's {@code workers} would then hold over half of its memory.
   */
  public static List<String> worker(
      Path config, String name, Path dir, String host, PoolConfig.Workers settings, int workers) {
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
            workers * settings.memory().bytes() <= machineBytes() / 2
                ? "-XX:+AlwaysPreTouch"
                : "-XX:-AlwaysPreTouch",
            "-XX:MetaspaceSize=128m",
            "-Dio.netty.leakDetection.level=disabled",
            "-XX:TrimNativeHeapInterval=5000");
    return command(
        Stream.concat(WORKER_COMPILER_OPTIONS.stream(), options.stream()).toList(),
        Role.WORKER,
        List.of(config, name, dir, host, settings.slots(), settings.memory()));
  }

  private static long machineBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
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
