package dev.daybreak.cli.command;

import dev.daybreak.api.Api;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.api.client.Client;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.plan.table.TableFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "table", description = "Declare a team's tables once, for all its jobs.")
public final class TableCommand {
  static final class Owner {
    @Option(names = "--team", description = "By default the token's, or \"default\".")
    private @Nullable String team;

    String team(Client client) {
      return team != null
          ? team
          : Objects.requireNonNullElse(client.identity().team(), Api.DEFAULT_TEAM);
    }
  }

  @Command(name = "set", description = "Declare a table, or change it.")
  void set(
      @Parameters(index = "0", paramLabel = "NAME") String name,
      @Parameters(index = "1", paramLabel = "URL") String url,
      @Option(names = "--format", paramLabel = "parquet|orc|avro|csv|jsonl|text")
          @Nullable TableFormat format,
      @Option(names = "--column", paramLabel = "NAME=TYPE") @Nullable Map<String, String> columns,
      @Option(names = "--partition-column", paramLabel = "NAME=TYPE")
          @Nullable Map<String, String> partitionColumns,
      @Option(names = "--option", paramLabel = "NAME=VALUE", description = TableOptions.HELP)
          @Nullable List<String> options,
      @Mixin Owner owner,
      @Mixin ClusterOption cluster) {
    Client client = cluster.connect();
    client.declareTable(
        owner.team(client),
        name,
        new TableDefinition(
            UserFiles.absolute(url),
            format,
            columns == null ? Map.of() : columns,
            partitionColumns == null ? Map.of() : partitionColumns,
            TableOptions.parse(options == null ? List.of() : options)));
  }

  @Command(name = "list", description = "List a team's tables.")
  void list(@Mixin Owner owner, @Mixin ClusterOption cluster, @Mixin JsonOption json) {
    Client client = cluster.connect();
    Map<String, TableDefinition> tables = client.tables(owner.team(client));
    json.print(
        tables,
        () ->
            Terminal.printTable(
                List.of("NAME", "URL"),
                tables.entrySet(),
                table -> List.of(table.getKey(), table.getValue().path())));
  }

  @Command(name = "drop", description = "Forget a table. Its files stay.")
  void drop(
      @Parameters(paramLabel = "NAME") String name,
      @Mixin Owner owner,
      @Mixin ClusterOption cluster) {
    Client client = cluster.connect();
    client.dropTable(owner.team(client), name);
  }
}
