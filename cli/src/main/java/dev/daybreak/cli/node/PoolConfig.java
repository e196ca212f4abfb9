package dev.daybreak.cli.node;

import static dev.daybreak.cli.io.UserFiles.invalid;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.api.Rates;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.coordinator.Coordinator;
import dev.daybreak.coordinator.CoordinatorConfig;
import dev.daybreak.coordinator.submit.PathGuard;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.storage.iceberg.CatalogPlace;
import dev.daybreak.storage.iceberg.CatalogSettings;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.task.python.Sandbox;
import dev.daybreak.wire.NodeCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A pool's one configuration file, which is the same on every node.
 *
 * @param credentials the folder that {@code daybreak credentials} fills, relative to the file
 * @param state where the cluster keeps its own records in the store
 * @param mark the folder outside it that holds the pool's mark; by default, the one that holds it
 * @param allowed the local folders that jobs may read and write
 * @param disks the id of the disk that belongs in each, as {@code daybreak disk mark} writes it
 * @param denied folders, local or in the store, that they may not
 * @param rates of the hardware. They only give the floors of stages
 * @param warehouse the folder whose folders are namespaces and tables, in place of a catalog
 * @param sql the coordinators that serve SQL clients
 * @param connect those that serve Spark Connect
 */
public record PoolConfig(
    int version,
    @JsonProperty(required = true) String credentials,
    @JsonProperty(required = true) String state,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String mark,
    List<Member> coordinators,
    @JsonProperty(required = true) Workers workers,
    List<String> allowed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> disks,
    List<String> denied,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Rates rates,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CatalogSettings catalog,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String warehouse,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<SqlPorts> sql,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ConnectPort> connect) {
  public static final int VERSION = 1;

  private static final int MAX_PORT = 65_535;

  /**
   * Where a coordinator serves HiveServer2's clients, on its own host: in binary, and over HTTP.
   */
  public record SqlPorts(@JsonProperty(required = true) String name, int port, int httpPort) {}

  /** Where a coordinator serves Spark Connect, on its own host. */
  public record ConnectPort(@JsonProperty(required = true) String name, int port) {}

  /**
   * What each worker has, unless its command line says otherwise.
   *
   * @param disk the most that its files may take; by default, what the disk has beyond a reserve
   * @param port where it serves runs; by default, any free one
   * @param graceS the most seconds for which it drains after SIGTERM
   * @param rack its rack or zone. Copies of its runs go to another
   * @param spot whether its machine may be taken back at any time
   * @param python the interpreter for users' functions, which are refused without one
   * @param pythonMemory what each slot's Python may take, besides {@code memory}
   * @param pythonTimeoutS how long a function may take over one batch or group
   */
  public record Workers(
      @JsonProperty(required = true) int slots,
      @JsonProperty(required = true) Size memory,
      @Nullable Size disk,
      int port,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer graceS,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String rack,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          boolean spot,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String python,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Size pythonMemory,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer pythonTimeoutS) {
    private static final long DEFAULT_PYTHON_BYTES = 2L << 30;
    private static final int DEFAULT_PYTHON_TIMEOUT_S = 600;

    /** Within the 30 s that Kubernetes and most spot machines give. */
    private static final int DEFAULT_GRACE_S = 25;

    private static final Pattern RACK = Pattern.compile("[\\w./-]{1,64}");

    public Workers {
      if (slots < 1 || port < 0 || port > MAX_PORT) {
        throw invalid("A worker needs at least one slot, and a port up to 65535.");
      }
      if (graceS != null && graceS < 0) {
        throw invalid("A worker's grace_s cannot be negative.");
      }
      if (rack != null && !RACK.matcher(rack).matches()) {
        throw invalid(
            "A rack's name is 1 to 64 letters, digits, dots, slashes, hyphens and underscores.");
      }
      if ((python != null && !python.startsWith("/"))
          || (pythonTimeoutS != null && pythonTimeoutS < 1)) {
        throw invalid(
            "A worker's python must be an absolute path, and its python_timeout_s at least 1.");
      }
      WorkerMemory.check(memory);
    }

    public static Workers of(int slots, Size memory) {
      return new Workers(slots, memory, null, 0, null, null, false, null, null, null);
    }

    /** Null if there is no Python. */
    @Nullable Sandbox sandbox(List<Path> hidden) {
      return python == null
          ? null
          : new Sandbox(
                  Path.of(python),
                  pythonMemory == null ? DEFAULT_PYTHON_BYTES : pythonMemory.bytes(),
                  Duration.ofSeconds(
                      pythonTimeoutS == null ? DEFAULT_PYTHON_TIMEOUT_S : pythonTimeoutS))
              .hiding(hidden);
    }

    public Workers withPython(String interpreter) {
      return new Workers(
          slots, memory, disk, port, graceS, rack, spot, interpreter, pythonMemory, pythonTimeoutS);
    }

    Duration grace() {
      return Duration.ofSeconds(graceS == null ? DEFAULT_GRACE_S : graceS);
    }

    public Workers with(@Nullable Integer newSlots, @Nullable Size newMemory) {
      return new Workers(
          newSlots == null ? slots : newSlots,
          newMemory == null ? memory : newMemory,
          disk,
          port,
          graceS,
          rack,
          spot,
          python,
          pythonMemory,
          pythonTimeoutS);
    }

    public Workers on(@Nullable String newRack, boolean spotMachine) {
      return new Workers(
          slots,
          memory,
          disk,
          port,
          graceS,
          newRack == null ? rack : newRack,
          spot || spotMachine,
          python,
          pythonMemory,
          pythonTimeoutS);
    }
  }

  public PoolConfig {
    if (version != VERSION) {
      throw invalid("\"version\" must be %d for this Daybreak.".formatted(VERSION));
    }
    checkCoordinatorCount(coordinators.size());
    Set<String> addresses = new HashSet<>();
    for (Member member : coordinators) {
      int[] ports = {member.raftPort(), member.workerPort(), member.httpPort()};
      if (member.name() == null
          || member.host() == null
          || !IntStream.of(ports)
              .allMatch(p -> p > 0 && p <= MAX_PORT && addresses.add(member.host() + ":" + p))) {
        throw invalid(
            "Each coordinator needs a name, a host, and a raft_port, worker_port and http_port of"
                + " its own.");
      }
    }
    for (SqlPorts ports : sql) {
      String host = hostOf("sql", ports.name, coordinators);
      if (!IntStream.of(ports.port, ports.httpPort)
          .allMatch(p -> p > 0 && p <= MAX_PORT && addresses.add(host + ":" + p))) {
        throw invalid(
            "In \"sql\", %s needs a port and an http_port of its own.".formatted(ports.name));
      }
    }
    for (ConnectPort own : connect) {
      if (own.port <= 0
          || own.port > MAX_PORT
          || !addresses.add(hostOf("connect", own.name, coordinators) + ":" + own.port)) {
        throw invalid("In \"connect\", %s needs a port of its own.".formatted(own.name));
      }
    }
    // A relative path would mean another place on each node, and so would close nothing.
    for (String folder :
        Stream.concat(allowed.stream(), denied.stream().filter(ObjectStores::isLocal)).toList()) {
      if (!Path.of(folder).isAbsolute()) {
        throw invalid(
            "The allowed or denied folder %s must be an absolute path.".formatted(folder));
      }
    }
    disks.forEach(
        (folder, id) -> {
          if (!allowed.contains(folder) || id == null || id.isBlank()) {
            throw invalid(
                "In \"disks\", %s must have an id, and be spelt as in \"allowed\"."
                    .formatted(folder));
          }
        });
    denied.forEach(PathGuard::checkDenied);
    if (catalog != null && warehouse != null) {
      throw invalid("A pool has a catalog or a warehouse, not both.");
    }
    warehouse = warehouse == null ? null : new CatalogPlace.Folder(warehouse).url();
  }

  private static String hostOf(String key, String name, List<Member> coordinators) {
    return coordinators.stream()
        .filter(member -> member.name().equals(name))
        .findAny()
        .orElseThrow(
            () -> invalid("In \"%s\", %s is none of the coordinators.".formatted(key, name)))
        .host();
  }

  public List<ClusterFile.SqlServer> sqlServers() {
    return sql.stream()
        .map(
            ports ->
                new ClusterFile.SqlServer(
                    ports.name,
                    hostOf("sql", ports.name, coordinators),
                    ports.port,
                    ports.httpPort))
        .toList();
  }

  public List<ClusterFile.ConnectServer> connectServers() {
    return connect.stream()
        .map(
            own ->
                new ClusterFile.ConnectServer(
                    own.name, hostOf("connect", own.name, coordinators), own.port))
        .toList();
  }

  public PoolConfig withPorts(List<SqlPorts> forSql, List<ConnectPort> forConnect) {
    return new PoolConfig(
        version,
        credentials,
        state,
        mark,
        coordinators,
        workers,
        allowed,
        disks,
        denied,
        rates,
        catalog,
        warehouse,
        forSql,
        forConnect);
  }

  public @Nullable CatalogPlace catalogPlace() {
    return warehouse == null ? catalog : new CatalogPlace.Folder(warehouse);
  }

  public static void checkCoordinatorCount(int count) {
    if (count % 2 != 1 || count > 7) {
      throw invalid("A cluster has 1, 3, 5 or 7 coordinators, not %d.".formatted(count));
    }
  }

  /** Reads and checks the file, and makes its relative paths absolute. */
  public static PoolConfig read(Path file) {
    PoolConfig pool = UserFiles.readJson(file, PoolConfig.class);
    Path folder = UserFiles.folderOf(file);

    return new PoolConfig(
        pool.version,
        folder.resolve(pool.credentials).toString(),
        absolute(pool.state, folder),
        pool.mark == null ? null : absolute(pool.mark, folder),
        pool.coordinators,
        pool.workers,
        pool.allowed,
        pool.disks,
        pool.denied,
        pool.rates,
        pool.catalog == null ? null : pool.catalog.in(folder),
        pool.warehouse,
        pool.sql,
        pool.connect);
  }

  private static String absolute(String url, Path folder) {
    ObjectStores.requireNoMistakenUrl(url);
    return ObjectStores.isLocal(url) ? folder.resolve(url).toString() : url;
  }

  /** The same for the folder of {@code up}. A copy of that must not take the mark with it. */
  public PoolConfig withMarkOutside(Path folder) {
    boolean isInside =
        ObjectStores.isLocal(state)
            ? Path.of(state).startsWith(folder)
            : state.matches("s3://[^/]+/*");
    return mark != null || !isInside
        ? this
        : new PoolConfig(
            version,
            credentials,
            state,
            String.valueOf(folder.getParent()),
            coordinators,
            workers,
            allowed,
            disks,
            denied,
            rates,
            catalog,
            warehouse,
            sql,
            connect);
  }

  public PoolConfig with(Workers newWorkers) {
    return new PoolConfig(
        version,
        credentials,
        state,
        mark,
        coordinators,
        newWorkers,
        allowed,
        disks,
        denied,
        rates,
        catalog,
        warehouse,
        sql,
        connect);
  }

  /** Whether its warehouse lies in the folder, under any name of that. */
  public boolean hasWarehouseIn(Path folder) throws IOException {
    if (warehouse == null || !ObjectStores.isLocal(warehouse)) {
      return false;
    }
    Path named = Path.of(warehouse);
    for (Path above = named; above != null; above = above.getParent()) {
      if (Files.exists(above) && Files.exists(folder)) {
        return above.toRealPath().startsWith(folder.toRealPath()) || named.startsWith(folder);
      }
    }
    return named.startsWith(folder);
  }

  /** The same, with what was in one folder in another. What was denied there stays so. */
  public PoolConfig moved(Path from, Path to) {
    UnaryOperator<String> move =
        url ->
            ObjectStores.isLocal(url) && Path.of(url).startsWith(from)
                ? to.resolve(from.relativize(Path.of(url))).toString()
                : url;
    return new PoolConfig(
        version,
        move.apply(credentials),
        move.apply(state),
        String.valueOf(from.getParent()).equals(mark) ? String.valueOf(to.getParent()) : mark,
        coordinators,
        workers,
        allowed,
        disks,
        Stream.concat(denied.stream(), denied.stream().map(move)).distinct().toList(),
        rates,
        catalog,
        warehouse,
        sql,
        connect);
  }

  public NodeCredentials loadCredentials() {
    return NodeCredentials.load(Path.of(credentials));
  }

  public CoordinatorConfig coordinator(String name, Path dir) {
    return coordinator(name, dir, false);
  }

  public CoordinatorConfig coordinator(String name, Path dir, boolean stateIsCurrent) {
    NodeCredentials secrets = loadCredentials();
    // Before it starts: the others would follow it into a membership with a voter they cannot
    // reach.
    coordinators.forEach(member -> secrets.requireCertificateFor(member.host()));
    return new CoordinatorConfig(
        name,
        dir,
        coordinators,
        state,
        Path.of(credentials),
        secrets.derive("operator token"),
        allowed,
        disks,
        denied,
        Objects.requireNonNullElse(rates, Rates.UNKNOWN),
        catalogPlace(),
        mark,
        stateIsCurrent);
  }

  public List<InetSocketAddress> coordinatorsForWorkers() {
    return coordinators.stream()
        .map(member -> new InetSocketAddress(member.host(), member.workerPort()))
        .toList();
  }

  /** Makes the pool's next start a restore. */
  public void declareRestore() {
    Coordinator.declareRestore(
        coordinator(coordinators.getFirst().name(), Path.of(credentials)),
        ObjectStores.fromEnvironment());
  }

  /** What an operator's client needs. */
  public ClusterFile clusterFile(@Nullable String authority, List<ClusterFile.Node> nodes) {
    CoordinatorConfig any = coordinator(coordinators.getFirst().name(), Path.of(credentials));
    List<String> urls = coordinators.stream().map(member -> member.url(authority != null)).toList();
    return new ClusterFile(
        ClusterFile.VERSION,
        urls,
        any.operatorToken(),
        authority,
        nodes,
        sqlServers(),
        connectServers());
  }
}
