package dev.daybreak.cli.command;

import dev.daybreak.api.Explanation;
import dev.daybreak.api.JobProfile;
import dev.daybreak.api.StageProfile;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "explain", description = "Show a query's plan, or a job's with its real figures.")
public final class ExplainCommand implements Runnable {
  @Parameters(paramLabel = "Q.sql|ID", description = "A file with one SELECT, or a job's id.")
  String subject;

  @Mixin QueryOptions query;

  @Option(names = "--team", description = "Whose named tables to use.")
  @Nullable String team;

  @Mixin ClusterOption cluster;
  @Mixin JsonOption json;

  @Override
  public void run() {
    Path file = Path.of(subject);
    if (subject.matches("\\w[-\\w]*") && !Files.exists(file)) {
      JobProfile profile = cluster.connect().detail(subject).profile();
      json.print(profile, () -> print(profile));
      return;
    }
    String sql = UserFiles.readText(file);
    var request =
        new Explanation.Request(sql, query.tables(), query.parameters(), team, query.dialect());
    Explanation explanation =
        cluster.isGiven() ? cluster.connect().explain(request) : InProcess.explain(request);
    json.print(explanation, () -> Terminal.print(explanation.plan().stripTrailing()));
  }

  private static void print(JobProfile profile) {
    Terminal.print(profile.plan().stripTrailing());
    for (StageProfile stage : profile.stages()) {
      Terminal.print("\n" + stage.plan().stripTrailing());
    }
    Terminal.print("");
    StatusCommand.printStages(profile.stages());
  }
}
