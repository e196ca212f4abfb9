package dev.daybreak.cli.command;

import dev.daybreak.cli.io.Terminal;
import picocli.CommandLine.Option;

/** The choice between output for people and for scripts. */
final class JsonOption {
  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean json;

  /** Prints the result as JSON if that was asked for, and otherwise for people. */
  void print(Object result, Runnable forPeople) {
    if (json) {
      Terminal.printJson(result);
    } else {
      forPeople.run();
    }
  }

  boolean isSet() {
    return json;
  }
}
