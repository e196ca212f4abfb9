package dev.daybreak.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.JobState;
import dev.daybreak.api.JobStatus;
import dev.daybreak.api.Rates;
import dev.daybreak.api.Submission;
import dev.daybreak.api.client.Client;
import dev.daybreak.coordinator.disks.DiskMarking;
import dev.daybreak.coordinator.host.Supervisor;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.raft.DiskNote;
import dev.daybreak.coordinator.witness.Generation;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.coordinator.witness.Testimony;
import dev.daybreak.coordinator.witness.Witness;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.storage.iceberg.CatalogPlace;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.wire.Link;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.TlsFiles;
import dev.daybreak.wire.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.condition.OS;

/** Real coordinators in this process, on loopback, with a fake worker. */
final class TestCluster implements AutoCloseable {
  /** A port looks free until its node starts, and must not be given to another meanwhile. */
  private static final Set<Integer> PORTS_GIVEN = ConcurrentHashMap.newKeySet();

  /** This process's own, where there are many, so that no other takes a stopped node's port. */
  static final InetAddress HOST = ownLoopback();

  static final String TOKEN = "the operator's token".replace(' ', '-');
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  final ObjectStore store = ObjectStores.fromEnvironment();
  final Path root;
  final List<Member> members = new ArrayList<>();
  final Set<Integer> cutFromStore = ConcurrentHashMap.newKeySet();
  final Set<Integer> heldAtStore = ConcurrentHashMap.newKeySet();
  final Set<Integer> outOfThreads = ConcurrentHashMap.newKeySet();
  final Map<Integer, Path> otherStates = new ConcurrentHashMap<>();
  final Map<String, String> disks = new HashMap<>();
  private final Map<Integer, Coordinator> running = new ConcurrentHashMap<>();
  private final NodeCredentials credentials;
  private Transport worker;

  /** If there is one, nodes that start from now on plan real SQL. */
  CatalogPlace warehouse;

  /** For the nodes that start from now on. */
  String mark;

  boolean stateIsCurrent;

  /** Takes the name of the method, on any coordinator. */
  volatile Consumer<String> beforeStoreCall = _ -> {};

  TestCluster(Path root, boolean tls) {
    this(root, tls, 3);
  }

  TestCluster(Path root, boolean tls, int size) {
    this.root = root;
    disks.putAll(marked(root));
    credentials =
        NodeCredentials.create(
            root.resolve("credentials"), tls ? List.of(HOST.getHostAddress()) : List.of());
    IntStream.range(0, size).forEach(i -> members.add(newMember("c" + i)));
    startAll();
  }

  private static InetAddress ownLoopback() {
    long pid = ProcessHandle.current().pid();
    return OS.LINUX.isCurrentOs()
        ? InetAddress.ofLiteral(
            "127.%d.%d.%d".formatted(1 + (pid >> 16), pid >> 8 & 255, pid & 255))
        : InetAddress.getLoopbackAddress();
  }

  static Member newMember(String name) {
    return new Member(name, HOST.getHostAddress(), freePort(), freePort(), freePort());
  }

  /** Below the range of outgoing connections, so that none takes it while its node is down. */
  private static int freePort() {
    while (true) {
      int port = 10_000 + new SecureRandom().nextInt(20_000);
      try (var _ = new ServerSocket(port, 1, HOST)) {
        if (PORTS_GIVEN.add(port)) {
          return port;
        }
      } catch (IOException taken) {
        // Try another.
      }
    }
  }

  Path dir(int node) {
    return root.resolve(members.get(node).name());
  }

  Path state() {
    return root.resolve("state");
  }

  private Testimony testimony() {
    return new Witness(store, state().toString()).latest().orElseThrow();
  }

  Generation generation() {
    return testimony().generation();
  }

  long witnessed() {
    return testimony().position().version();
  }

  /**
   * Logs changes until the witness knows that this node has a log. A job is confirmed without the
   * slowest node, whose empty disk would then begin no generation.
   */
  void awaitMark(int node) {
    await(
        () -> {
          var _ = client().createToken("marking");
          return testimony().marks().containsKey(members.get(node).name());
        });
  }

  static DiskNote noteIn(Path dir) {
    try {
      return Stored.decode(
          Files.readAllBytes(dir.resolve("raft/daybreak-note/note")), DiskNote.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Does what a node's main thread does, where its file has this list. */
  Future<?> attend(int node, List<Member> inFile) {
    Coordinator coordinator = running.get(node);
    var attending =
        new FutureTask<>(
            () -> {
              coordinator.attend(() -> inFile);
              return null;
            });
    Thread.startVirtualThread(attending);
    return attending;
  }

  /** Marks a folder as an operator does, and gives its entry for the pool's file. */
  static Map<String, String> marked(Path folder) {
    try {
      return Map.of(folder.toString(), DiskMarking.mark(Files.createDirectories(folder)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void declareRestore() {
    Coordinator.declareRestore(configOf(0), store);
  }

  private CoordinatorConfig configOf(int node) {
    return new CoordinatorConfig(
        members.get(node).name(),
        dir(node),
        List.copyOf(members),
        otherStates.getOrDefault(node, state()).toString(),
        root.resolve("credentials"),
        TOKEN,
        List.copyOf(disks.keySet()),
        Map.copyOf(disks),
        List.of(),
        Rates.UNKNOWN,
        warehouse,
        mark,
        stateIsCurrent);
  }

  void start(int node) {
    CoordinatorConfig config = configOf(node);
    ObjectStore reachable =
        FaultyStore.of(
            store,
            (method, _, real) -> {
              beforeStoreCall.accept(method);
              if (outOfThreads.contains(node)
                  && Thread.currentThread().getName().equals("supervisor")) {
                throw new OutOfMemoryError("unable to create native thread");
              }
              await(() -> !heldAtStore.contains(node));
              if (cutFromStore.contains(node)) {
                throw new StoreException(StoreException.Kind.TRY_AGAIN, "No route to the store.");
              }
              return real.get();
            });
    running.put(
        node,
        warehouse == null
            ? Coordinator.start(config, reachable, new FakePlanning())
            : Coordinator.start(config, reachable));
  }

  Supervisor supervisor(int node) {
    return running.get(node).supervisor();
  }

  void startAll() {
    IntStream.range(0, members.size()).parallel().forEach(this::start);
  }

  void stop(int node) {
    running.remove(node).close();
  }

  void stopAll() {
    List.copyOf(running.keySet()).parallelStream().forEach(this::stop);
  }

  FakeWorker startWorker() {
    return startWorker(members);
  }

  FakeWorker startWorker(List<Member> reached) {
    if (worker != null) {
      worker.close();
    }
    var fake = new FakeWorker(store);
    worker = new Transport(credentials, FakeWorker.NAME, 1);
    var listener =
        new Link.Listener<ToWorker, ToLeader>() {
          @Override
          public void opened(Link<ToLeader> link) {}

          @Override
          public void received(Link<ToLeader> link, ToWorker message) {
            fake.answer(message).forEach(link::send);
          }

          @Override
          public void closed(Link<ToLeader> link) {}
        };
    for (Member member : reached) {
      var address = new InetSocketAddress(member.host(), member.workerPort());
      worker.keepConnected(address, ToWorker.class, listener);
    }
    return fake;
  }

  Client client() {
    return client(TOKEN, PATIENCE);
  }

  Client client(String token, Duration patience) {
    TlsFiles tls = credentials.tls();
    List<String> urls = members.stream().map(member -> member.url(tls != null)).toList();
    return new Client(urls, token, tls == null ? null : tls.authority(), patience);
  }

  int leader() {
    return members.stream().map(Member::name).toList().indexOf(client().pool().leader());
  }

  Submission job(String name) {
    return Submission.of("SELECT 1", Map.of(), root.resolve(name + ".csv").toString())
        .withKey(name);
  }

  String submit(String name) {
    return client().submit(job(name)).id();
  }

  void assertSucceeds(String id) {
    JobStatus status = client().watch(List.of(id), PATIENCE).getFirst();
    assertThat(status.state()).as(status.toString()).isEqualTo(JobState.SUCCEEDED);
    assertThat(Path.of(status.output())).hasContent(id);
  }

  static void await(BooleanSupplier condition) {
    long giveUp = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - giveUp).as("the condition never held").isNegative();
      LockSupport.parkNanos(20_000_000);
    }
  }

  @Override
  public void close() {
    if (worker != null) {
      worker.close();
    }
    stopAll();
  }
}
