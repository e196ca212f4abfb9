package dev.daybreak.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.engine.memory.Slot;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.reference.Reference;
import dev.daybreak.storage.store.ObjectStores;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Has a new worker run a web shop's queries on made-up rows while it has no task, so that the JVM
 * compiles the engine before the first job, and not during it: journal/cold-workers.md.
 *
 * <p>Invariant: no stage of it begins beside a task. It ends once the worker has had a few seconds
 * of real work, which warms it better.
 */
public final class Practice {
  /**
   * Whether a node practises, which takes half of a worker's compiling out of its first night, and
   * a third of a leader's CPU out of its first intake. It is off where nodes share their cores, as
   * under {@code up}, and on a worker with little memory. Turn it on for such a pool if it starts
   * well before its night. See journal/cold-workers.md and journal/cold-leaders.md.
   */
  static final String PROPERTY = "daybreak.practice";

  /** It is outside the worker's pool, so only a worker with heap to spare practises. */
  static final long MEMORY_BYTES = 96 << 20;

  static final List<String> TABLES = List.of("clicks", "visits", "users", "pages");

  /** The pools that the queries are planned for, one in each round. */
  private static final List<Integer> POOLS = List.of(8, 2, 32, 1, 8);

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);
  private static final int QUIET_LOOKS = 10;
  private static final int MOST_BUSY_LOOKS = 80;

  private final Path folder;
  private final BooleanSupplier busy;
  private int busyLooksLeft;

  Practice(Path folder, BooleanSupplier busy, int mostBusyLooks) {
    this.folder = folder;
    this.busy = busy;
    busyLooksLeft = mostBusyLooks;
  }

  /** Between them they use each common operator, and share nothing with any benchmark. */
  public static List<String> queries() throws IOException {
    return statementsIn("shop-jobs.sql");
  }

  /** Touches the heap and then practises, in a folder that it deletes. */
  static void inBackground(Path folder, BooleanSupplier busy) {
    inBackground(
        () -> {
          HeapPages.touch();
          return new Practice(folder, busy, MOST_BUSY_LOOKS).run(POOLS);
        });
  }

  /** Takes work that gives its number of queries. */
  static void inBackground(Callable<Integer> practice) {
    Runnable work =
        () -> {
          try {
            Terminal.note("Warmed up on %d queries of its own.".formatted(practice.call()));
          } catch (Exception e) {
            Terminal.note("The warm-up stopped: " + e);
          }
        };
    Thread.ofPlatform().name("practice").daemon().start(work);
  }

  /** Gives the number of queries that it ran. */
  int run(List<Integer> pools) throws IOException {
    int done = 0;
    deleteFolder(folder);
    try (ObjectStores store = ObjectStores.fromEnvironment()) {
      // A worker that joins a busy pool has its first task within this wait.
      awaitQuiet(0);
      Files.createDirectories(folder);
      Map<String, TableSpec> tables = new HashMap<>();
      for (String sql : statementsIn("practice-tables.sql")) {
        String table = TABLES.get(tables.size());
        Reference.run(sql, Map.of(), fileOf(table), store, options(1));
        tables.put(table, TableSpec.of(fileOf(table)));
      }
      for (int workers : pools) {
        for (String sql : queries()) {
          Reference.run(sql, tables, fileOf("answer"), store, options(workers));
          store.delete(fileOf("answer"));
          done++;
        }
      }
    } catch (CancellationException _) {
      // The worker has real work.
    } finally {
      deleteFolder(folder);
    }
    return done;
  }

  private Reference.Options options(int workers) {
    return options(workers, folder, () -> awaitQuiet(QUIET_LOOKS));
  }

  static Reference.Options options(int workers, Path folder, Runnable beforeStage) {
    var usual = Reference.Options.defaults();
    return new Reference.Options(
        workers,
        1,
        MEMORY_BYTES,
        usual.sizing(),
        usual.environment(),
        folder,
        usual.catalog(),
        _ -> beforeStage.run(),
        Slot.OWN);
  }

  private void awaitQuiet(int quietLooks) {
    for (int quiet = quietLooks; ; LockSupport.parkNanos(LOOK_EVERY.toNanos())) {
      quiet = busy.getAsBoolean() ? 0 : quiet + 1;
      if (quiet > QUIET_LOOKS) {
        return;
      }
      if (quiet == 0 && --busyLooksLeft < 0) {
        throw new CancellationException();
      }
    }
  }

  private String fileOf(String table) {
    return folder.resolve(table + ".parquet").toString();
  }

  static void deleteFolder(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  static List<String> statementsIn(String resource) throws IOException {
    try (InputStream text = requireNonNull(Practice.class.getResourceAsStream(resource))) {
      return List.of(new String(text.readAllBytes(), UTF_8).split(";\n", 0));
    }
  }
}
