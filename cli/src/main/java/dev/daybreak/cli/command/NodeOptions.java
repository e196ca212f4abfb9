package dev.daybreak.cli.command;

import dev.daybreak.cli.Exit;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.coordinator.submit.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;

/** What both kinds of node are told, and how they get a JVM of the right size. */
final class NodeOptions {
  @Option(names = "--config", required = true, description = "The pool's configuration file.")
  private Path config;

  @Option(names = "--name", required = true, description = "Unique, and kept across restarts.")
  private String name;

  @Option(names = "--dir", required = true, description = "Holds all of this node's state.")
  private Path dir;

  Path config() {
    return config.toAbsolutePath();
  }

  String name() {
    return Names.check("node", name);
  }

  Path dir() {
    return dir.toAbsolutePath();
  }

  /** A JVM cannot resize itself, so the launcher replaces this one with the command given here. */
  static int become(List<String> command) throws IOException {
    String handover = System.getProperty("daybreak.handover");
    if (handover == null) {
      throw UserFiles.invalid("Start nodes with bin/daybreak.");
    }
    Files.writeString(Path.of(handover), String.join("\0", command) + "\0");
    return Exit.SUCCESS;
  }
}
