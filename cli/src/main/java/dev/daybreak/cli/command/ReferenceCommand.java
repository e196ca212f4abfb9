package dev.daybreak.cli.command;

import dev.daybreak.api.Explanation;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.node.PoolConfig;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.storage.iceberg.CatalogPlace;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "reference", description = "Run a job in this one process, with no cluster.")
public final class ReferenceCommand implements Runnable {
  @Mixin JobOptions job;
  @Mixin QueryOptions query;
  @Mixin WriteOptions write;
  @Mixin WarehouseOption warehouse;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A pool.json, for its catalog or warehouse.")
  @Nullable Path config;

  @Override
  public void run() {
    var request =
        new Explanation.Request(
            job.sql(), query.tables(), query.parameters(), null, query.dialect());
    CatalogPlace catalog = catalog();
    if (!(job.output() instanceof String output)) {
      write.requireNone();
      InProcess.runScript(request, catalog);
      return;
    }
    TableWrite table = TableWrite.of(output, write.overwrite, write.table());
    if (table == null && write.overwrite) {
      throw UserFiles.invalid("reference overwrites only tables. Delete the object first.");
    }
    InProcess.run(request, output, table, catalog);
  }

  private @Nullable CatalogPlace catalog() {
    if (warehouse.url() instanceof String url) {
      if (config != null) {
        throw UserFiles.invalid("Give --config or --warehouse, not both.");
      }
      return new CatalogPlace.Folder(url);
    }
    return config == null ? null : PoolConfig.read(config).catalogPlace();
  }
}
