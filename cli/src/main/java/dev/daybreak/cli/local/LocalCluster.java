package dev.daybreak.cli.local;

import static dev.daybreak.cli.io.UserFiles.invalid;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.daybreak.api.NodeStatus.Role;
import dev.daybreak.cli.io.ClusterFile;
import dev.daybreak.cli.io.ClusterFile.Node;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.node.NodeJvm;
import dev.daybreak.cli.node.PoolConfig;
import dev.daybreak.cli.node.Size;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.CatalogSettings;
import dev.daybreak.storage.store.PrivateFolders;
import dev.daybreak.wire.NodeCredentials;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster in one folder: {@code pool.json}, {@code cluster.json}, a folder a node, and logs. */
public final class LocalCluster {
  /**
   * A system property that gives a new cluster TLS. It is off because loopback needs none. The
   * training of the nodes' caches turns it on, so that they have its classes and profiles. See
   * journal/cold-replacements.md.
   */
  public static final String TLS = "daybreak.loopbackTls";

  private static final String AUTHORITY = "credentials/ca.pem";
  private static final String HOST = "127.0.0.1";
  private static final int DEFAULT_COORDINATORS = 3;
  private static final PoolConfig.Workers DEFAULT_WORKERS =
      PoolConfig.Workers.of(2, Size.parse("4g"));
  private static final int MAX_WORKERS = 1000;
  private static final Duration RESTART_WAIT = Duration.ofSeconds(28);
  private static final Duration FIRST_START_WAIT = Duration.ofSeconds(90);

  /** What {@code up} was asked for. What is null stays as it is, or takes its default. */
  public record Shape(
      @Nullable Integer workers,
      @Nullable Integer slots,
      @Nullable Size memory,
      @Nullable Integer coordinators,
      @Nullable String state,
      @Nullable CatalogSettings catalog,
      @Nullable String warehouse,
      boolean sql,
      boolean connect,
      @Nullable String python) {}

  private final Path dir;
  private boolean stateIsCurrent;

  public LocalCluster(Path dir) {
    this.dir = dir.toAbsolutePath().normalize();
  }

  /** Gives the coordinators that it starts the operator's word that the state has not gone back. */
  public LocalCluster withCurrentState(boolean declared) {
    stateIsCurrent = declared;
    return this;
  }

  public Path clusterFile() {
    return dir.resolve(ClusterFile.NAME);
  }

  /** Starts the nodes that are not running, waits for them, and returns them. */
  public List<Node> up(Shape shape) throws IOException, InterruptedException {
    try (var ports = new FreePorts()) {
      return up(shape, ports);
    }
  }

  private List<Node> up(Shape shape, FreePorts ports) throws IOException, InterruptedException {
    boolean first = !Files.exists(clusterFile());
    if (!first && nodes().isEmpty()) {
      throw invalid("%s is for another pool. Use another --dir.".formatted(clusterFile()));
    }
    if (first && shape.workers() == null) {
      throw invalid("%s holds no cluster. To make one, add --workers N --slots S.".formatted(dir));
    }
    try {
      PrivateFolders.make(dir.resolve("logs"));
    } catch (IOException _) {
      throw invalid(
          "Cannot keep a cluster in %s. Name a folder that you can write to.".formatted(dir));
    }
    List<Node> started;
    try (FileChannel lock = FileChannel.open(dir.resolve("lock"), CREATE, WRITE)) {
      lock.lock(); // Two restarts at once must not both start the same node.
      started = startMissing(shape, ports);
    }
    Readiness readiness = new Readiness(this, started);
    if (!first) {
      readiness.await(RESTART_WAIT, false);
      return started;
    }
    try {
      readiness.await(FIRST_START_WAIT.plusSeconds(started.size()), true);
    } catch (RuntimeException e) {
      down();
      throw e;
    }
    return started;
  }

  /** Stops every node. Their folders stay, so {@link #up} brings the same cluster back. */
  public void down() throws InterruptedException {
    if (!Files.exists(clusterFile())
        && !Files.exists(poolFile())
        && RunningNodes.in(dir).isEmpty()) {
      throw invalid("%s holds no cluster.".formatted(dir));
    }
    // Nodes are built to be killed, and a worker has nobody to hand its runs to.
    for (List<Node> left; !(left = RunningNodes.in(dir)).isEmpty(); Thread.sleep(10)) {
      left.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
    }
  }

  /** Declares that the folder, or its state, has gone back. */
  public void declareRestore() throws IOException {
    if (!Files.exists(poolFile())) {
      throw invalid("%s holds no cluster.".formatted(dir));
    }
    if (RunningNodes.in(dir).stream().anyMatch(node -> node.role() == Role.COORDINATOR)) {
      throw invalid("The cluster in %s is running. Run down first.".formatted(dir));
    }
    read(false).withMarkOutside(dir).declareRestore();
  }

  Path log(String node) {
    return dir.resolve("logs").resolve(node + ".log");
  }

  private List<Node> nodes() {
    return Files.exists(clusterFile()) ? ClusterFile.read(clusterFile()).nodes() : List.of();
  }

  private List<Node> startMissing(Shape shape, FreePorts ports) throws IOException {
    List<Node> before = nodes();
    int had = (int) before.stream().filter(node -> node.role() == Role.WORKER).count();
    int workers = shape.workers() == null ? had : shape.workers();
    if (workers < had || workers > MAX_WORKERS) {
      throw invalid("--workers must be from %d to %d here.".formatted(had, MAX_WORKERS));
    }
    List<Node> running = RunningNodes.in(dir);
    PoolConfig asked = configure(shape, !running.isEmpty(), ports);
    PoolConfig pool = asked.with(NodeJvm.fit(asked.workers(), Math.max(1, workers)));
    List<Node> wanted = new ArrayList<>();
    pool.coordinators().forEach(member -> wanted.add(unstarted(member.name(), Role.COORDINATOR)));
    for (int i = 1; i <= workers; i++) {
      wanted.add(unstarted("worker-" + i, Role.WORKER));
    }
    // A pool that is running may be waiting for the worker.
    boolean preTouch = running.isEmpty() && NodeJvm.affordsPreTouch(pool.workers(), workers);
    List<Node> after = new ArrayList<>();
    for (Node node : wanted) {
      Optional<Node> found =
          running.stream().filter(old -> old.name().equals(node.name())).findAny();
      after.add(found.isPresent() ? found.get() : start(node, pool, preTouch, stateIsCurrent));
    }
    ClusterFile file = pool.clusterFile(hasTls() ? AUTHORITY : null, after);
    // The operator's token may have been replaced.
    UserFiles.writePrivateJson(
        clusterFile(),
        before.isEmpty() ? file : file.withToken(ClusterFile.read(clusterFile()).token()));
    return after.stream().filter(node -> !before.contains(node)).toList();
  }

  /** The workers of a copy would join the original, and displace its own. */
  private static void requireFreePorts(PoolConfig pool) {
    if (!pool.coordinators().stream().allMatch(member -> FreePorts.isFree(member.workerPort()))) {
      throw new JobException(
          ErrorCode.NODE_FAILED,
          "A coordinator's port is taken. If this folder is a copy, stop the original first.");
    }
  }

  private Node unstarted(String name, Role role) {
    return new Node(name, role, 0, dir.resolve("nodes").resolve(name).toString());
  }

  private Node start(Node node, PoolConfig pool, boolean preTouch, boolean stateIsCurrent)
      throws IOException {
    Path home = Files.createDirectories(Path.of(node.dir()));
    List<String> java =
        switch (node.role()) {
          case COORDINATOR -> NodeJvm.coordinator(poolFile(), node.name(), home, stateIsCurrent);
          case WORKER ->
              NodeJvm.worker(
                  poolFile(), node.name(), home, HOST, pool.workers(), preTouch, false, 0);
        };
    // nohup becomes the JVM, under the same pid, and lets it outlive this terminal.
    Process process =
        new ProcessBuilder(Stream.concat(Stream.of("nohup"), java.stream()).toList())
            .directory(dir.toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log(node.name()).toFile()))
            .start();
    return new Node(node.name(), node.role(), process.pid(), node.dir());
  }

  private boolean hasTls() {
    return Files.exists(dir.resolve(AUTHORITY));
  }

  private Path poolFile() {
    return dir.resolve("pool.json");
  }

  /** The file's settings, for where the folder is now: it may have been copied or renamed. */
  private PoolConfig read(boolean running) throws IOException {
    PoolConfig pool = PoolConfig.read(poolFile());
    if (nodes().isEmpty()) {
      return pool;
    }
    Path former = Path.of(nodes().getFirst().dir(), "../..").normalize();
    boolean moved = !(Files.exists(former) && Files.isSameFile(former, dir));
    if (moved && running) {
      throw invalid("%s was moved while its nodes ran. Run down, and then up.".formatted(dir));
    }
    if (moved && pool.hasWarehouseIn(former)) {
      // Iceberg's metadata names each file by its whole path, so tables cannot follow the folder.
      throw invalid(
          """
          %s was copied or moved from %s, where its warehouse %s lies, and tables cannot move. \
          Put the folder back, or set "warehouse" in %s to an empty folder."""
              .formatted(dir, former, pool.warehouse(), poolFile()));
    }
    // Another name of the same folder must not give its state a new URL, which would be a restore.
    return moved ? pool.moved(former, dir) : pool.withMarkOutside(former);
  }

  private PoolConfig configure(Shape shape, boolean running, FreePorts ports) throws IOException {
    if (running && !Files.exists(poolFile())) {
      throw invalid(
          "A cluster that was deleted from %s still runs. Run down first.".formatted(dir));
    }
    PoolConfig pool =
        (Files.exists(poolFile()) ? read(running) : create(shape, ports)).withMarkOutside(dir);
    if ((shape.state() != null && !shape.state().equals(pool.state()))
        || (shape.coordinators() != null && shape.coordinators() != pool.coordinators().size())) {
      throw invalid(
          "The cluster in %s has %d coordinators and its state in %s. Use a new --dir for others."
              .formatted(dir, pool.coordinators().size(), pool.state()));
    }
    if (shape.catalog() != null
        && (pool.catalog() == null || !pool.catalog().uri().equals(shape.catalog().uri()))) {
      throw invalid(
          "To change this cluster's catalog, edit \"catalog\" in %s, and run down and up."
              .formatted(poolFile()));
    }
    if (shape.warehouse() != null && !shape.warehouse().equals(pool.warehouse())) {
      throw invalid(
          "To change this cluster's warehouse, edit \"warehouse\" in %s, and run down and up."
              .formatted(poolFile()));
    }
    if (!running) {
      requireFreePorts(pool);
    }
    if (shape.sql() && pool.sql().isEmpty()) {
      if (running) {
        throw invalid("To add --sql to this cluster, run down first.");
      }
      pool = pool.withPorts(sqlPorts(pool.coordinators(), ports), pool.connect());
    }
    if (shape.connect() && pool.connect().isEmpty()) {
      if (running) {
        throw invalid("To add --connect to this cluster, run down first.");
      }
      Iterator<Integer> free =
          ports
              .reserveBeside(pool.coordinators().getFirst().raftPort(), pool.coordinators().size())
              .iterator();
      pool =
          pool.withPorts(
              pool.sql(),
              pool.coordinators().stream()
                  .map(member -> new PoolConfig.ConnectPort(member.name(), free.next()))
                  .toList());
    }
    if (shape.python() instanceof String python && !python.equals(pool.workers().python())) {
      if (running) {
        throw invalid("To give this cluster another --python, run down first.");
      }
      pool = pool.with(pool.workers().withPython(python));
    }
    PoolConfig changed = pool.with(pool.workers().with(shape.slots(), shape.memory()));
    UserFiles.writePrivateJson(poolFile(), changed);
    return changed;
  }

  private static List<PoolConfig.SqlPorts> sqlPorts(List<Member> coordinators, FreePorts free)
      throws IOException {
    Iterator<Integer> ports =
        free.reserveBeside(coordinators.getFirst().raftPort(), 2 * coordinators.size()).iterator();
    return coordinators.stream()
        .map(member -> new PoolConfig.SqlPorts(member.name(), ports.next(), ports.next()))
        .toList();
  }

  private PoolConfig create(Shape shape, FreePorts free) throws IOException {
    int count = shape.coordinators() == null ? DEFAULT_COORDINATORS : shape.coordinators();
    PoolConfig.checkCoordinatorCount(count);
    PoolConfig.Workers workers = DEFAULT_WORKERS.with(shape.slots(), shape.memory());
    Iterator<Integer> ports = free.reserve(3 * count).iterator();
    List<Member> members = new ArrayList<>();
    for (int i = 1; i <= count; i++) {
      members.add(new Member("coordinator-" + i, HOST, ports.next(), ports.next(), ports.next()));
    }
    Path credentials = dir.resolve("credentials");
    NodeCredentials.create(credentials, Boolean.getBoolean(TLS) ? List.of(HOST) : List.of());
    return new PoolConfig(
        PoolConfig.VERSION,
        credentials.toString(),
        shape.state() == null ? dir.resolve("state").toString() : shape.state(),
        null,
        members,
        workers,
        List.of("/"),
        Map.of(),
        Stream.of("nodes", "logs", "pool.json", ClusterFile.NAME)
            .map(name -> dir.resolve(name).toString())
            .toList(),
        null,
        shape.catalog(),
        shape.warehouse(),
        List.of(),
        List.of());
  }
}
