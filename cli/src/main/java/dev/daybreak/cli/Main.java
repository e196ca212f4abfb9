package dev.daybreak.cli;

import dev.daybreak.cli.command.CancelCommand;
import dev.daybreak.cli.command.CoordinatorCommand;
import dev.daybreak.cli.command.CredentialsCommand;
import dev.daybreak.cli.command.DiskCommand;
import dev.daybreak.cli.command.DownCommand;
import dev.daybreak.cli.command.DrainCommand;
import dev.daybreak.cli.command.ExplainCommand;
import dev.daybreak.cli.command.JobsCommand;
import dev.daybreak.cli.command.NightCommand;
import dev.daybreak.cli.command.NodesCommand;
import dev.daybreak.cli.command.ReferenceCommand;
import dev.daybreak.cli.command.RestoreCommand;
import dev.daybreak.cli.command.SqlCommand;
import dev.daybreak.cli.command.StatusCommand;
import dev.daybreak.cli.command.SubmitCommand;
import dev.daybreak.cli.command.TableCommand;
import dev.daybreak.cli.command.TeamCommand;
import dev.daybreak.cli.command.TokenCommand;
import dev.daybreak.cli.command.UpCommand;
import dev.daybreak.cli.command.WaitCommand;
import dev.daybreak.cli.command.WorkerCommand;
import dev.daybreak.cli.io.Terminal;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The {@code daybreak} command. */
@Command(
    name = "daybreak",
    description = "Runs nights of batch SQL on a pool of machines that fail.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Main.Version.class)
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          SubmitCommand.class,
          SqlCommand.class,
          NightCommand.class,
          StatusCommand.class,
          WaitCommand.class,
          CancelCommand.class,
          JobsCommand.class,
          ExplainCommand.class,
          ReferenceCommand.class,
          TableCommand.class,
          UpCommand.class,
          DownCommand.class,
          NodesCommand.class,
          DrainCommand.class,
          TeamCommand.class,
          TokenCommand.class,
          CredentialsCommand.class,
          DiskCommand.class,
          RestoreCommand.class,
          CoordinatorCommand.class,
          WorkerCommand.class);

  private static final String FOOTER =
      """
        demo         Run a small night on a local cluster, and lose a worker.
        bench        Prepare a benchmark's data and answers, and check outputs.
        package      In a checkout: build the archive to install.

      Set DAYBREAK_CLUSTER to the path of the cluster's cluster.json.
      Exit codes: 0 success; 1 a job failed or no leader answered; 2 wrong usage or
      a refused request.""";

  private Main() {}

  public static void main(String[] args) {
    System.exit(run(args));
  }

  static int run(String... args) {
    // Reflecting on every command's options would take longer than most commands do.
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(command -> args.length > 0 && nameOf(command).equals(args[0]))
            .toList();
    CommandLine root = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(root::addSubcommand);
    root.getCommandSpec().usageMessage().footer(named.isEmpty() ? FOOTER : "");
    // No option has a space or a line break before its value, so such an argument is SQL that
    // begins with a comment.
    return execute(
        root,
        Stream.of(args)
            .map(
                arg ->
                    args[0].equals("sql") && arg.matches("(?s)--[^\\s=]*+\\s.*") ? " " + arg : arg)
            .toArray(String[]::new));
  }

  /** Runs a command with Daybreak's conventions for arguments, errors and exit codes. */
  public static int execute(CommandLine command, String... args) {
    int code =
        command
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionExceptionHandler((error, _, _) -> Exit.report(error))
            .execute(args);
    if (Terminal.hasLostOutput()) {
      Terminal.note("error: Cannot write the result to standard output.");
      return Math.max(code, Exit.FAILED);
    }
    return code;
  }

  private static String nameOf(Class<?> command) {
    return Objects.requireNonNull(command.getAnnotation(Command.class)).name();
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "daybreak " + Objects.requireNonNull(Main.class.getPackage()).getImplementationVersion()
      };
    }
  }
}
