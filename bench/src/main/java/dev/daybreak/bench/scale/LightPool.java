package dev.daybreak.bench.scale;

import dev.daybreak.api.client.Client;
import dev.daybreak.cli.io.UserFiles;
import dev.daybreak.cli.local.FreePorts;
import dev.daybreak.cli.node.PoolConfig;
import dev.daybreak.cli.node.Size;
import dev.daybreak.coordinator.disks.DiskMarking;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Traffic;
import dev.daybreak.wire.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Three coordinator processes on loopback, and light workers in this one. */
final class LightPool implements AutoCloseable {
  private static final int COORDINATORS = 3;
  private static final int NETWORK_THREADS = 6;
  private static final int CHORE_THREADS = 4;

  final LightWorker.Totals totals = new LightWorker.Totals();

  private final FreePorts free = new FreePorts();
  private final Path outputs;
  private final PoolConfig config;
  private final Client client;
  private final Transport transport;
  private final Map<String, ShapeCoordinator> coordinators = new HashMap<>();
  private final Map<String, LightWorker> workers = new ConcurrentHashMap<>();
  private final ExecutorService chores = Executors.newFixedThreadPool(CHORE_THREADS);

  LightPool(Path folder) throws IOException {
    Path dir = folder.toAbsolutePath();
    NodeCredentials credentials = NodeCredentials.create(dir.resolve("credentials"), List.of());
    outputs = Files.createDirectories(dir.resolve("outputs"));
    Iterator<Integer> ports = free.reserve(3 * COORDINATORS).iterator();
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < COORDINATORS; i++) {
      members.add(new Member("c" + i, "127.0.0.1", ports.next(), ports.next(), ports.next()));
    }
    Path file = dir.resolve("pool.json");
    var unused = PoolConfig.Workers.of(1, Size.parse("1g"));
    UserFiles.writePrivateJson(
        file,
        new PoolConfig(
            PoolConfig.VERSION,
            "credentials",
            "state",
            null,
            members,
            unused,
            List.of(outputs.toString()),
            Map.of(outputs.toString(), DiskMarking.mark(outputs)),
            List.of(),
            null,
            null,
            null,
            List.of(),
            List.of()));
    config = PoolConfig.read(file);
    var cluster = config.clusterFile(null, List.of());
    client = new Client(cluster.coordinators(), cluster.token(), null, Client.DEFAULT_PATIENCE);
    transport = new Transport(credentials, "light", NETWORK_THREADS);
    for (Member member : members) {
      coordinators.put(member.name(), new ShapeCoordinator(file, member.name()));
    }
  }

  /** They all connect at once. */
  void addWorkers(int count, int slots, boolean sleeps) {
    var world =
        new LightWorker.World(
            transport, ObjectStores.fromEnvironment(), slots, sleeps, chores, workers);
    for (int i = 0; i < count; i++) {
      String name = "light-%04d".formatted(workers.size());
      var worker = new LightWorker(name, world, totals);
      workers.put(name, worker);
      worker.connect(config.coordinatorsForWorkers());
    }
  }

  void loseWorkers(int count) {
    List<LightWorker> all = new ArrayList<>(workers.values());
    Collections.shuffle(all, new Random(1));
    all.subList(0, count).forEach(LightWorker::lose);
  }

  /** What the workers have sent to the coordinators, and received from them. */
  Traffic traffic() {
    return transport.traffic();
  }

  Client client() {
    return client;
  }

  Path outputs() {
    return outputs;
  }

  ShapeCoordinator leader() {
    return Objects.requireNonNull(coordinators.get(client.pool().leader()));
  }

  /** Whether no worker keeps anything of any job. */
  boolean isEmpty() {
    return workers.values().stream().allMatch(LightWorker::isEmpty);
  }

  @Override
  public void close() throws IOException {
    coordinators.values().forEach(ShapeCoordinator::close);
    transport.close();
    chores.shutdownNow();
    free.close();
  }
}
