package dev.daybreak.bench;

import dev.daybreak.cli.Main;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The commands that need DuckDB or an embedded store, which nodes and clients never load. */
@Command(
    name = "daybreak",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    subcommands = {Demo.class, BenchCommands.class})
public final class BenchMain {
  private BenchMain() {}

  public static void main(String[] args) {
    System.exit(Main.execute(new CommandLine(new BenchMain()), args));
  }
}
