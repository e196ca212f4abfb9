package dev.daybreak.bench.faults;

import static java.util.stream.Collectors.joining;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.bench.faults.TableReader.Table;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TableWrite.Mode;
import dev.daybreak.testkit.DuckDb;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/**
 * One night's jobs that write Iceberg tables. Each has a value of {@code part} to itself, whose
 * rows are its output: so the promises about an object apply to them unchanged. Thread-safe.
 */
final class TableJobs {
  private enum Way {
    PLAIN,
    REPEATED,
    CANCELLED,
    /** Two jobs create one table at once. The loser may have written all its files. */
    CONTESTED,
    REPLACED,
    CANCELLED_REPLACING,
    /** A second job reads the first one's rows from the table, and adds to them. */
    ADDED_TO
  }

  private static final String SOURCE = "scans_day";

  /** It has three partitions, so a part of a commit would show. */
  private static final String SQL =
      "SELECT $part::VARCHAR AS part, hub_id %% 3 AS slice, shipment_id AS id, count(*) + %d AS n FROM %s GROUP BY ALL";

  /** It gives what {@link #SQL} does with 1, and moves old rows only if their files are unfit. */
  private static final String ADDING_SQL =
      "SELECT part, slice, id, sum(n) AS n FROM (SELECT part, slice, id, n FROM old WHERE part = $part UNION ALL SELECT DISTINCT $part::VARCHAR, hub_id % 3, shipment_id, 1 FROM "
          + SOURCE
          + ") GROUP BY ALL";

  private final Queries queries;
  private final Recorder recorder;
  private final TableReader reader;
  private final History history;
  private final String sharedName;
  private final String firstDigest;
  private final String secondDigest;
  private final Set<Table> tables = ConcurrentHashMap.newKeySet();

  /** The keys of the jobs whose rows have not been given to another job to replace. */
  private final Set<String> standing = ConcurrentHashMap.newKeySet();

  TableJobs(Queries queries, Recorder recorder, TableReader reader, History history, String prefix)
      throws IOException {
    this.queries = queries;
    this.recorder = recorder;
    this.reader = reader;
    this.history = history;
    sharedName = prefix + "shared-";
    String files =
        queries.files(SOURCE).stream()
            .map(DuckDb::quote)
            .collect(joining(", ", "read_parquet([", "])"));
    firstDigest = reader.digestOf(SQL.formatted(0, files).replace("$part", "''"));
    secondDigest = reader.digestOf(SQL.formatted(1, files).replace("$part", "''"));
  }

  /** Runs a job under this key, and perhaps a second whose key starts with it. */
  void runOne(String key, Random random) throws InterruptedException {
    Way way = Way.values()[random.nextInt(Way.values().length)];
    boolean inCatalog = random.nextBoolean();
    boolean shared = way != Way.CONTESTED && random.nextInt(3) > 0;
    Table table = reader.table(shared ? sharedName + inCatalog : key, inCatalog);
    tables.add(table);
    // A rival's failure must name what both wanted.
    String output = shared ? table.folder() + "#" + key : table.folder();
    Submission job =
        plan(key, output, table, key, shared ? Mode.APPEND : Mode.CREATE, SQL.formatted(0, SOURCE));
    switch (way) {
      case PLAIN -> recorder.run(job);
      case REPEATED -> recorder.runRepeatedly(job);
      case CANCELLED -> recorder.runAndCancel(job, Customer.delayMs(random));
      case CONTESTED ->
          recorder.runTogether(
              job, plan(key + "-rival", output, table, key, Mode.CREATE, job.sql()));
      case REPLACED, CANCELLED_REPLACING, ADDED_TO -> {
        long delayMs = Customer.delayMs(random);
        if (!recorder.run(job).map(JobStatus::state).equals(Optional.of(JobState.SUCCEEDED))) {
          return;
        }
        standing.remove(key);
        String again = output + " again";
        history.add(new Fact.Placed(again, firstDigest));
        Mode mode = shared ? Mode.OVERWRITE_PARTITIONS : Mode.OVERWRITE;
        String sql = way == Way.ADDED_TO ? ADDING_SQL : SQL.formatted(1, SOURCE);
        Submission second = plan(key + "-again", again, table, key, mode, sql);
        if (way == Way.CANCELLED_REPLACING) {
          recorder.runAndCancel(second, delayMs);
        } else {
          recorder.run(second);
        }
      }
    }
  }

  private Submission plan(
      String key, String output, Table table, String part, Mode mode, String sql) {
    boolean first = mode == Mode.CREATE || mode == Mode.APPEND;
    history.add(
        new Fact.Planned(
            key, mode + " " + table.url(), output, first ? firstDigest : secondDigest));
    recorder.readWith(key, () -> reader.read(output, table, part));
    standing.add(key);
    Map<String, TableDefinition> inputs = new HashMap<>(queries.tables());
    if (sql.equals(ADDING_SQL)) {
      String url = table.url();
      inputs.put("old", TableDefinition.of(IcebergUrl.is(url) ? url : "catalog:" + url));
    }
    return new Submission(
        sql,
        inputs,
        Map.of("part", part),
        table.url(),
        false,
        "tables",
        key,
        key,
        null,
        List.of(),
        new TableWrite(mode, List.of("part", "slice")),
        null);
  }

  List<String> strays() {
    return tables.stream().flatMap(table -> straysOf(table).stream()).toList();
  }

  private List<String> straysOf(Table table) {
    try {
      return reader.strays(table);
    } catch (NoSuchKeyException _) {
      history.add(new Fact.BrokenTable(table.folder()));
      tables.remove(table);
      return List.of();
    }
  }

  void readAgain() {
    reader.forget();
    standing.forEach(recorder::readRowsOf);
  }
}
