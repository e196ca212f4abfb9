package dev.daybreak.bench;

import dev.daybreak.bench.oracle.Oracle;
import dev.daybreak.bench.workload.Deep;
import dev.daybreak.bench.workload.ManyKeys;
import dev.daybreak.bench.workload.Night;
import dev.daybreak.bench.workload.Skew;
import dev.daybreak.bench.workload.Totals;
import dev.daybreak.bench.workload.Tpch;
import dev.daybreak.bench.workload.Workload;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Writes one part of a workload. Each part can be made on a machine of its own. */
@Command(name = "prepare", description = "Write a night's jobs, data and right answers.")
final class Prepare implements Callable<Integer> {
  private static final int MOST_SEED = 99_999;

  enum Kind {
    NIGHT,
    DEMO,
    WARM_UP,
    WRITES,
    TOTALS,
    DEEP,
    LONG,
    TPCH,
    KEYS,
    SKEW
  }

  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(paramLabel = "FOLDER")
  private Path folder = Path.of("");

  @Option(
      names = "--workload",
      paramLabel = "KIND",
      description = "night, demo, warm_up, writes, totals, deep, long, tpch, keys or skew.")
  private Kind kind = Kind.NIGHT;

  @Option(names = "--scale", paramLabel = "N", description = "Of one part.")
  private double scale = 1.25;

  @Option(names = "--seed", paramLabel = "N", description = "0 to 99999.")
  private int seed = 1;

  @Option(names = "--part", paramLabel = "N", description = "Of a night on several stores.")
  private int part;

  @Option(names = "--parts", paramLabel = "N", description = "How many there are, for totals.")
  private int parts = 1;

  @Option(names = "--rows-per-key", paramLabel = "N", description = "For totals.")
  private int rowsPerKey = 50;

  @Option(
      names = "--copies",
      paramLabel = "N",
      description = "For totals: the answer is that of reading each file so many times.")
  private int copies = 1;

  @Option(names = "--warm-keys", description = "For totals: five keys have 0.1 to 1%% of the rows.")
  private boolean warmKeys;

  @Option(names = "--rounds", paramLabel = "N", description = "For long: of two redistributions.")
  private int rounds = 8;

  @Override
  public Integer call() throws IOException {
    checkOptions();
    try (DuckDb duckDb = Oracle.open(folder)) {
      Workload workload = create(duckDb);
      // Two deep jobs at once would spill, on a machine of 16 GB.
      int atOnce = kind == Kind.DEEP ? 1 : BenchCommands.DUCKDB_JOBS_AT_ONCE;
      Oracle.answer(workload, workload.expected(), false, atOnce, duckDb);
    }
    return 0;
  }

  private Workload create(DuckDb duckDb) throws IOException {
    return switch (kind) {
      case NIGHT -> Night.createPart(folder, Night.Jobs.ALL, scale, seed, part, duckDb);
      case DEMO -> Night.createPart(folder, Night.Jobs.DEMO, scale, seed, part, duckDb);
      case WARM_UP -> Night.createPart(folder, Night.Jobs.WARM_UP, scale, seed, part, duckDb);
      case WRITES -> Night.createPart(folder, Night.Jobs.WRITES, scale, seed, part, duckDb);
      case TOTALS ->
          new Totals(scale, parts, copies, rowsPerKey, warmKeys)
              .createPart(folder, seed, part, duckDb);
      case DEEP -> Deep.createPart(folder, scale, seed, part, duckDb);
      case LONG -> Deep.createLongPart(folder, scale, rounds, seed, part, duckDb);
      case TPCH -> Tpch.create(folder, scale);
      case SKEW -> Skew.create(folder, scale, seed, duckDb);
      case KEYS -> ManyKeys.create(folder, scale, seed, duckDb);
    };
  }

  private void checkOptions() {
    require(
        scale > 0 && parts > 0 && copies > 0 && rowsPerKey > 0 && rounds > 0,
        "--scale, --parts, --copies, --rows-per-key and --rounds must be above 0.");
    require(seed >= 0 && seed <= MOST_SEED, "--seed must be from 0 to " + MOST_SEED + ".");
    require(
        part >= 0 && (kind != Kind.TOTALS || part < parts),
        "--part must be from 0 to one less than --parts.");
    require(rowsPerKey % copies == 0, "--rows-per-key must be a multiple of --copies.");
    require(kind == Kind.TOTALS || copies == 1, "Only totals has --copies.");
    boolean whole = kind == Kind.TPCH || kind == Kind.SKEW || kind == Kind.KEYS;
    require(!whole || (part == 0 && parts == 1), "tpch, keys and skew have one part only.");
  }

  private void require(boolean holds, String message) {
    if (!holds) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }
}
