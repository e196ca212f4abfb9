package dev.daybreak.coordinator;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.OperatorToken;
import dev.daybreak.coordinator.crashes.CrashGuard;
import dev.daybreak.coordinator.crashes.Crashes;
import dev.daybreak.coordinator.crashes.WorkMarks;
import dev.daybreak.coordinator.disks.SharedDisks;
import dev.daybreak.coordinator.disks.StateFolder;
import dev.daybreak.coordinator.disks.StoreOnDisks;
import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.host.NotLeading;
import dev.daybreak.coordinator.host.Peers;
import dev.daybreak.coordinator.host.ResultSweeper;
import dev.daybreak.coordinator.host.Supervisor;
import dev.daybreak.coordinator.host.Sweeps;
import dev.daybreak.coordinator.host.TrialSweeper;
import dev.daybreak.coordinator.host.WorkerFooters;
import dev.daybreak.coordinator.host.WorkerLinks;
import dev.daybreak.coordinator.http.ApiServer;
import dev.daybreak.coordinator.http.Authentication;
import dev.daybreak.coordinator.leader.BlockingCalls;
import dev.daybreak.coordinator.leader.Planning;
import dev.daybreak.coordinator.raft.RaftDisk;
import dev.daybreak.coordinator.results.Results;
import dev.daybreak.coordinator.submit.PathGuard;
import dev.daybreak.coordinator.submit.Places;
import dev.daybreak.coordinator.submit.PlanningBudget;
import dev.daybreak.coordinator.submit.Sessions;
import dev.daybreak.coordinator.submit.SqlPlanning;
import dev.daybreak.coordinator.submit.SqlScripts;
import dev.daybreak.coordinator.submit.Submitter;
import dev.daybreak.coordinator.witness.Marking;
import dev.daybreak.coordinator.witness.Member;
import dev.daybreak.coordinator.witness.Witness;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.NativeCode;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.Outage;
import dev.daybreak.storage.store.PrivateFolders;
import dev.daybreak.storage.store.StoreException;
import dev.daybreak.storage.store.StoreTrial;
import dev.daybreak.wire.NodeCredentials;
import dev.daybreak.wire.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A running coordinator node. */
public final class Coordinator implements AutoCloseable {
  private static final int NETWORK_THREADS = 2;

  /** What to close, the last started first. */
  private final Deque<Runnable> closers = new ArrayDeque<>();

  private volatile @Nullable Supervisor started;

  private final WorkerFooters footers = new WorkerFooters();

  private Coordinator() {}

  /** Starts a coordinator that finds S3 as AWS tools do. */
  public static Coordinator start(CoordinatorConfig config) {
    return start(config, ObjectStores.fromEnvironment());
  }

  /** Returns once the coordinator listens. It may have no leader yet. */
  public static Coordinator start(CoordinatorConfig config, ObjectStore store) {
    var coordinator = new Coordinator();
    BiFunction<CrashGuard, ObjectStore, Planning> planning =
        (crashes, onDisks) ->
            new SqlPlanning(
                store,
                Catalog.at(config.catalog(), onDisks),
                config.guard(),
                new PlanningBudget(crashes),
                coordinator.footers);
    return coordinator.launch(
        config, store, planning, () -> WarmUp.inBackground(config.dir().resolve("warm-up")));
  }

  /** Starts a coordinator that plans its jobs in some other way, as a benchmark may. */
  public static Coordinator start(CoordinatorConfig config, ObjectStore store, Planning planning) {
    return new Coordinator().launch(config, store, (_, _) -> planning, () -> {});
  }

  /**
   * Returns once this is closed. It fails if the coordinator is stuck or removed, and its process
   * should end.
   *
   * @param inFile the list of coordinators, as the node's file has it at that moment
   */
  public void attend(Supplier<List<Member>> inFile) throws InterruptedException {
    requireNonNull(started).attend(inFile);
  }

  /** Declares that the state has gone back, so that the pool's next start is a restore. */
  public static void declareRestore(CoordinatorConfig config, ObjectStore store) {
    for (Member member : config.members()) {
      if (member.listens()) {
        throw new JobException(
            ErrorCode.INVALID_ARGUMENT,
            "%s is running. Stop every coordinator first.".formatted(member.name()));
      }
    }
    String pool = NodeCredentials.load(config.credentials()).clusterId();
    try {
      new Marking(store, new Witness(store, config.state()), config.state(), config.markUrl(pool))
          .declareRestore();
    } catch (StoreException e) {
      throw e.asJobException();
    }
  }

  /** Whether it leads, and has an unfinished job. */
  public boolean isBusy() {
    try {
      return leadership().ask(reports -> reports.log().unfinished() > 0);
    } catch (NotLeading _) {
      return false;
    }
  }

  private Leadership leadership() {
    return supervisor().leadership();
  }

  Supervisor supervisor() {
    return requireNonNull(started);
  }

  private Coordinator launch(
      CoordinatorConfig config,
      ObjectStore store,
      BiFunction<CrashGuard, ObjectStore, Planning> planner,
      Runnable warmUp) {
    try {
      assemble(config, store, planner, warmUp);
      return this;
    } catch (IOException e) {
      close();
      // A port or a disk may be free at the next try.
      throw new JobException(
          ErrorCode.NODE_FAILED,
          "Cannot start %s: %s. Check its ports and its folder.".formatted(config, e.getMessage()),
          e);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private void assemble(
      CoordinatorConfig config,
      ObjectStore store,
      BiFunction<CrashGuard, ObjectStore, Planning> planner,
      Runnable warmUp)
      throws IOException {
    if (config.operatorToken().length() < OperatorToken.MIN_LENGTH) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The operator's token must have at least " + OperatorToken.MIN_LENGTH + " characters.");
    }
    Member self = config.self();
    NodeCredentials credentials = NodeCredentials.load(config.credentials());
    for (Member member : config.members()) {
      credentials.requireTlsOffLoopback(new InetSocketAddress(member.host(), member.raftPort()));
    }

    // The log holds the teams' SQL, and values from their data in reasons and hot keys.
    var disk = new RaftDisk(PrivateFolders.make(config.dir()), credentials);
    closers.push(disk::close);
    // These are read from files at their first use, and stay broken if that fails.
    NativeCode.load(config.dir());
    var _ = ZoneId.getAvailableZoneIds();
    warmUp.run();
    if (ObjectStores.isLocal(config.state())) {
      PrivateFolders.make(Path.of(config.state()));
    }
    PathGuard guard = config.guard();
    var trial = new StoreTrial(store, TrialSweeper.nameOfTrial(config.state(), self));
    try {
      trial.requireIn(config.state());
    } catch (StoreException _) {
      // It is run again before the first upload, as it is when the state is in a local folder.
    }
    var witness = new Witness(store, config.state(), disk::hasRunIn);
    var marking =
        new Marking(store, witness, config.state(), config.markUrl(credentials.clusterId()));
    var state = new StateFolder(config.state(), witness::requireMounted);
    var crashes = new Crashes(new WorkMarks(config.dir()), store, state, InstantSource.system());
    crashes.share();
    var results = new Results(store, state);
    Consumer<String> outputCheck =
        url -> {
          // No submission can name a place in the state, so only the pool has chosen this one.
          if (!results.holds(url)) {
            guard.recheck(url);
          }
        };
    var disks = new SharedDisks(store, state, config.allowedFolders(guard));
    disks.warnOfUnmarked();
    ObjectStore onDisks = StoreOnDisks.of(store, disks);
    Planning planning = planner.apply(crashes, onDisks);
    var calls =
        new BlockingCalls(store, state, planning, outputCheck.andThen(trial::requireFor), disks);
    var scripts = new SqlScripts(onDisks, planning, new Places(guard, disks), results);
    var transport = new Transport(credentials, self.name(), NETWORK_THREADS);
    closers.push(transport::close);
    var links = new WorkerLinks(transport, footers);
    transport.serve(new InetSocketAddress(self.host(), self.workerPort()), ToLeader.class, links);

    Outage outage = store instanceof ObjectStores real ? real.outage() : new Outage();
    var supervisor =
        new Supervisor(
            self,
            config.members(),
            disk,
            credentials,
            witness,
            marking,
            config.stateIsCurrent(),
            calls.with(scripts),
            results,
            crashes,
            links,
            config.rates(),
            outage);
    started = supervisor;
    closers.push(supervisor::close);
    var submitter = new Submitter(outage, calls, scripts, new Sessions(credentials::derive));
    var authentication =
        new Authentication(
            supervisor, new Peers(credentials.tls()), config.operatorToken(), credentials::derive);
    var api =
        new ApiServer(
            self, credentials.tls(), authentication, supervisor, submitter, guard, results);
    closers.push(api::close);
    supervisor.start();
    repeat("Expired results", new ResultSweeper(supervisor, results)::sweep);
    if (!ObjectStores.isLocal(config.state())) {
      var trials =
          new TrialSweeper(
              store,
              config.state(),
              config.members().stream().filter(member -> !member.equals(self)).toList());
      repeat(
          "Uploads of trials",
          () -> {
            var _ = supervisor.leadership();
            trials.sweep();
          });
    }
  }

  private void repeat(String litter, Runnable sweep) {
    closers.push(Thread.startVirtualThread(new Sweeps(litter, sweep))::interrupt);
  }

  @Override
  public synchronized void close() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }
}
