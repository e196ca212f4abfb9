package dev.daybreak.cli.node;

import static java.util.stream.Collectors.joining;

import dev.daybreak.coordinator.crashes.WorkMarks;
import dev.daybreak.worker.CrashReport;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The program that a worker's JVM runs as it dies, when it can run no Java of its own. */
public final class CrashMain {
  private CrashMain() {}

  /** Takes the pool's file, the worker's name and the cause. */
  public static void main(String[] args) throws InterruptedException {
    report(PoolConfig.read(Path.of(args[0])), args[1], args[2]);
  }

  static void report(PoolConfig pool, String worker, String cause) throws InterruptedException {
    CrashReport.send(worker, pool.loadCredentials(), pool.coordinatorsForWorkers(), cause);
  }

  /** The options that make a worker's JVM run it. */
  static List<String> hooks(Path config, String worker) {
    return List.of(
        "-XX:OnOutOfMemoryError=" + command(config, worker, "it ran out of heap"),
        "-XX:OnError=" + command(config, worker, "its JVM had a fatal error"));
  }

  /** The options that make a dying coordinator's JVM keep the marks of its work. */
  static List<String> coordinatorHooks(Path dir) {
    String keep =
        "mv %s %s"
            .formatted(
                quoted(WorkMarks.underWay(dir).toString()),
                quoted(WorkMarks.atCrash(dir).toString()));
    return List.of("-XX:OnOutOfMemoryError=" + keep, "-XX:OnError=" + keep);
  }

  private static String command(Path config, String worker, String cause) {
    String report =
        Stream.of(
                Path.of(System.getProperty("java.home", ""), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path", ""),
                CrashMain.class.getName(),
                config.toString(),
                worker,
                cause)
            .map(CrashMain::quoted)
            .collect(joining(" "));
    // The dying JVM's other threads run on, and would take the worker's links back.
    return "kill -s STOP %p && (" + report + " || true) && kill -s CONT %p";
  }

  /** The JVM expands {@code %}, and cuts the command at each semicolon, before a shell reads it. */
  private static String quoted(String word) {
    return "'"
        + word.replace("'", "'\\''").replace("%", "%%").replace(";", "'\"$(printf '\\073')\"'")
        + "'";
  }
}
