package dev.daybreak.cli.node;

import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.WarmUp;
import dev.daybreak.reference.Reference;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Has a new coordinator pin, plan and schedule a web shop's queries through a private leader, so
 * that the JVM compiles that code before a night or a failover: journal/cold-leaders.md.
 *
 * <p>Invariant: no query of it begins while the coordinator leads a real job.
 */
final class IntakePractice {
  private static final int ROUNDS = 4;
  private static final int FILES_OF_TABLE = 400;
  private static final int WORKERS = 200;

  private IntakePractice() {}

  /** One on loopback shares its cores with the rest of its pool, unless the property says not. */
  static boolean suits(String host) throws IOException {
    return System.getProperty(Practice.PROPERTY) instanceof String given
        ? Boolean.parseBoolean(given)
        : !InetAddress.getByName(host).isLoopbackAddress();
  }

  /** Practises in a folder that it deletes. */
  static void inBackground(Path folder, BooleanSupplier busy) {
    Practice.inBackground(() -> run(folder, busy, ROUNDS, FILES_OF_TABLE));
  }

  /** Gives the number of queries that it took in. */
  static int run(Path folder, BooleanSupplier busy, int rounds, int files) throws IOException {
    Practice.deleteFolder(folder);
    try {
      Map<String, TableDefinition> tables = makeTables(folder, files);
      int done = 0;
      for (int round = 0; round < rounds && !busy.getAsBoolean(); round++) {
        done += new WarmUp(folder).run(Practice.queries(), tables, WORKERS, busy);
      }
      return done;
    } finally {
      Practice.deleteFolder(folder);
    }
  }

  private static Map<String, TableDefinition> makeTables(Path folder, int files)
      throws IOException {
    Map<String, TableDefinition> tables = new HashMap<>();
    try (ObjectStores store = ObjectStores.fromEnvironment()) {
      for (String sql : Practice.statementsIn("practice-tables.sql")) {
        String name = Practice.TABLES.get(tables.size());
        Path table = Files.createDirectories(folder.resolve(name));
        Path first = table.resolve("0.parquet");
        String fewRows = sql.replaceAll("range\\(\\d+\\)", "range(5000)");
        Reference.run(
            fewRows, Map.of(), first.toString(), store, Practice.options(1, folder, () -> {}));
        for (int i = 1; i < files; i++) {
          Files.createLink(table.resolve(i + ".parquet"), first);
        }
        tables.put(name, TableDefinition.of(table.toString()));
      }
    }
    return tables;
  }
}
