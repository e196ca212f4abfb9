package dev.daybreak.bench.faults;

import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.api.client.Client;
import dev.daybreak.bench.cluster.EmbeddedCatalog;
import dev.daybreak.bench.cluster.RealCluster;
import dev.daybreak.bench.oracle.Oracle;
import dev.daybreak.bench.workload.Night;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.Terminal;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.node.NodeJvm;
import dev.daybreak.testkit.DuckDb;
import dev.daybreak.testkit.EmbeddedS3;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command that sets up a store and a cluster, runs nights under faults, and judges them. */
@Command(
    name = "faults",
    showDefaultValues = true,
    description = "Run nights under random faults, and check every promise from outside.")
public final class FaultCheck implements Callable<Integer> {
  private static final List<String> STORE_VARIABLES =
      List.of("AWS_ENDPOINT_URL", "AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY");
  private static final int DATA_SEEDS = 100_000;
  static final String NAMESPACE = "faults";

  @Parameters(paramLabel = "FOLDER", description = "A new folder for the history and the logs.")
  Path folder;

  @Option(names = "--seed", description = "Picks the data, the jobs and the faults.")
  long seed = 1;

  @Option(names = "--seconds", description = "No night begins after this long.")
  int seconds = 300;

  @Option(names = "--night-seconds", description = "How long each night's faults go on.")
  int nightSeconds = 90;

  @Option(names = "--jobs", description = "The queries to draw from: all or demo.")
  Night.Jobs jobs = Night.Jobs.ALL;

  @Option(names = "--scale", description = "1 is 100 million scans.")
  double scale = 0.05;

  @Option(names = "--clients", description = "Each runs one job after another.")
  int clients = 10;

  @Option(names = "--table-clients", description = "Besides them, so many write Iceberg tables.")
  int tableClients = 3;

  @Option(names = "--workers")
  int workers = 4;

  @Option(names = "--memory", description = "Of each worker.")
  String memory = "512m";

  @Option(
      names = "--own-store",
      description = "Make a bucket in the plain-HTTP store that the AWS variables name.")
  boolean ownStore;

  @Option(names = "--recovery", description = "Inject one fault at a time, and time each.")
  boolean recovery;

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "Check this running pool, on its own store, while you inject the faults.")
  @Nullable Path clusterFile;

  @Override
  public Integer call() throws Exception {
    folder = folder.toAbsolutePath();
    if (Files.exists(folder)) {
      throw UserFiles.invalid(folder + " exists. Name a new folder.");
    }
    Files.createDirectories(folder);
    if (ownStore || clusterFile != null) {
      return check(storeFromEnvironment());
    }
    try (EmbeddedS3 store = EmbeddedS3.start(folder.resolve("store"))) {
      return check(store.environment());
    }
  }

  private Map<String, String> storeFromEnvironment() {
    Map<String, String> store = new HashMap<>(Map.of("AWS_EC2_METADATA_DISABLED", "true"));
    for (String name : STORE_VARIABLES) {
      String value = System.getenv(name);
      if (value == null) {
        throw UserFiles.invalid("Set %s for the store.".formatted(name));
      }
      store.put(name, value);
    }
    return store;
  }

  private int check(Map<String, String> store) throws Exception {
    String name = "faults-" + UUID.randomUUID().toString().substring(0, 8);
    try (Bucket bucket = new Bucket(store, name);
        History history = new History(folder.resolve("history.jsonl"));
        DuckDb duckDb = Oracle.open(folder)) {
      Path download = folder.resolve("download.parquet");
      Terminal.note("Making the tables and the reference runs.");
      Queries queries = queries(bucket, duckDb);
      if (clusterFile != null) {
        Client client = ClusterFile.connect(clusterFile, Client.DEFAULT_PATIENCE);
        // Something else injects the faults, and must heal them by the end of each night.
        Weather elsewhere = () -> Thread.sleep(Duration.ofSeconds(1));
        var tables = new TableReader(bucket, null, duckDb, download);
        return judge(
            new Nights(client, bucket, tables, queries, history, elsewhere, List::of, seed),
            history);
      }
      try (var catalog = new EmbeddedCatalog(TableReader.warehouseIn(bucket), NAMESPACE, 0);
          StoreProxy proxy = new StoreProxy(Bucket.endpoint(store), seed);
          RealCluster cluster =
              new RealCluster(folder.resolve("cluster"), nodeEnvironment(proxy, store))) {
        proxy.standBefore(catalog.uri());
        cluster.up(
            "--workers",
            workers,
            "--memory",
            memory,
            "--state",
            bucket.url("state"),
            "--catalog",
            proxy.endpoint());
        Machines machines = new Machines(cluster, folder.resolve("old-disks"), history);
        Client client = cluster.client();
        Weather weather =
            recovery
                ? new Stopwatch(machines, client, history)
                : new Saboteur(machines, proxy, history, seed);
        var tables = new TableReader(bucket, catalog, duckDb, download);
        var nights =
            new Nights(
                client, bucket, tables, queries, history, weather, machines::workerFiles, seed);
        ClusterFile pool = UserFiles.readJson(cluster.clusterFile(), ClusterFile.class);
        try (var late = new LateCommands(pool, client, bucket, history, seed)) {
          nights.include(late);
          int exitCode = judge(nights, history);
          System.out.println("Spoiled store requests: " + proxy.spoiled());
          System.out.println("Late copies of commands: " + late.copies());
          return exitCode;
        }
      }
    }
  }

  private Queries queries(Bucket bucket, DuckDb duckDb) throws IOException {
    int dataSeed = Math.floorMod(seed, DATA_SEEDS);
    var workload = Night.create(folder.resolve("night"), jobs, scale, dataSeed, duckDb);
    return new Queries(workload, bucket, new Random(seed));
  }

  private static Map<String, String> nodeEnvironment(StoreProxy proxy, Map<String, String> store) {
    Map<String, String> environment = new HashMap<>(store);
    environment.put("AWS_ENDPOINT_URL", proxy.endpoint().toString());
    String options = NodeJvm.optionsVariable(Role.WORKER);
    environment.put(
        options, Machines.CRASH_OPTIONS + " " + System.getenv().getOrDefault(options, ""));
    return environment;
  }

  /** Goes on past a violation, so that one run shows them all. */
  private int judge(Nights nights, History history) throws Exception {
    Set<Violation> violations = new LinkedHashSet<>();
    Instant end = history.now().plusSeconds(seconds);
    Terminal.note("The first night begins.");
    do {
      nights.runOne(clients, recovery ? 0 : tableClients, Duration.ofSeconds(nightSeconds));
      for (Violation violation : Promises.brokenBy(history.events())) {
        if (violations.add(violation)) {
          System.out.println(violation);
          violation.storyIn(history.events()).forEach(event -> System.out.println("  " + event));
        }
      }
      Terminal.note(Totals.of(history.events()).brief() + "; violations: " + violations.size());
    } while (history.now().isBefore(end));
    Totals totals = Totals.of(history.events());
    System.out.println(totals.brief() + "\n" + totals.faults());
    System.out.println("Violations: " + violations.size());
    return violations.isEmpty() ? 0 : 1;
  }
}
