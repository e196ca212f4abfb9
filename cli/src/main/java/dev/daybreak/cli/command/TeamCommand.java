package dev.daybreak.cli.command;

import dev.daybreak.api.PoolStatus;
import dev.daybreak.api.TeamSettings;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.Words;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "team", description = "List the teams' shares of the pool, or set a weight.")
public final class TeamCommand {
  @Command(name = "set", description = "Set a team's weight, which is 1 until then.")
  void set(
      @Parameters(paramLabel = "TEAM") String team,
      @Option(names = "--weight", required = true, paramLabel = "W") double weight,
      @Mixin ClusterOption cluster) {
    cluster.connect().setTeam(team, new TeamSettings(weight));
  }

  @Command(name = "list", description = "List the teams and their use of the pool.")
  void list(@Mixin ClusterOption cluster, @Mixin JsonOption json) {
    List<PoolStatus.TeamShare> teams = cluster.connect().pool().teams();
    List<String> header = List.of("TEAM", "WEIGHT", "UNFINISHED JOBS", "TASKS", "SLOT TIME");
    json.print(teams, () -> Terminal.printTable(header, teams, TeamCommand::cells));
  }

  private static List<String> cells(PoolStatus.TeamShare team) {
    return List.of(
        team.team(),
        Double.toString(team.weight()),
        Integer.toString(team.jobsUnfinished()),
        Integer.toString(team.tasksRunning()),
        Words.seconds(team.slotS()));
  }
}
