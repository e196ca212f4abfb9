package dev.daybreak.worker;

import dev.daybreak.engine.memory.Billing;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.storage.store.NativeCode;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.task.python.Interpreters;
import dev.daybreak.task.python.Sandbox;
import dev.daybreak.task.run.CorruptRunException;
import dev.daybreak.wire.Timers;
import dev.daybreak.wire.Transport;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.control.Greetings;
import dev.daybreak.worker.control.WorkerControl;
import dev.daybreak.worker.store.DiskBudget;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.RunSummaries;
import dev.daybreak.worker.transfer.Broadcasts;
import dev.daybreak.worker.transfer.DiskWork;
import dev.daybreak.worker.transfer.PeerClient;
import dev.daybreak.worker.transfer.PeerServer;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running worker: the control logic, and the parts that carry out its commands.
 *
 * <p>The leader's links, its orders, serving, fetching, deleting and each slot have threads of
 * their own, so that neither a slow disk nor busy slots delay a heartbeat.
 */
public final class Worker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final int SLOTS_PER_SERVING_THREAD = 4;
  private static final int READING_THREADS = 4;

  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
  private final Lease lease = new Lease(System::nanoTime);
  private final ControlHost host = new ControlHost(lease, this::fail);
  private final LeaderLinks leader;
  private final Broadcasts broadcasts = new Broadcasts();
  private final Deque<Runnable> closers;
  private final Computation computation;
  private final FileStore store;
  private final InetSocketAddress address;
  private final DiskBudget budget;
  private final PeerClient peers;
  private final Slots slots;
  private final MemoryWatch memoryWatch;
  private final StopMeter stops = new StopMeter();
  private final ScheduledExecutorService chores;

  private Worker(
      WorkerConfig config, MemoryPool memory, Computation computation, Deque<Runnable> closers) {
    this.computation = computation;
    this.closers = closers;
    // Another version may compute, encode or route rows differently, so its runs are as a
    // stranger's.
    String cluster = config.credentials().clusterId() + "/" + Transport.ENGINE;
    budget =
        DiskBudget.of(
            config.dir(), config.diskBytes(), bytes -> host.post(new Event.DiskRefused(bytes)));
    store = new FileStore(config.dir(), cluster, config.blockBytes(), config.cacheBytes(), budget);
    closers.push(store::close);
    NativeCode.load(config.dir());
    Heap.guard(
        () -> {
          memory.dropCaches();
          store.dropIndexes();
        });
    List<Event.Recovered> recovered = store.recover();

    int servingThreads = Math.ceilDiv(config.slots(), SLOTS_PER_SERVING_THREAD);
    Transport serving = new Transport(config.credentials(), "serve", servingThreads);
    closers.push(serving::close);
    DiskWork reading = new DiskWork("read", READING_THREADS);
    closers.push(reading::close);
    var hungDisk = new HungDisk(reading::longestCall, host::post);
    reading.afterEachCall(hungDisk::look);
    var stalls = new StallWatch(StallWatch.Clocks::read);
    ScheduledExecutorService orders =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("orders").daemon().factory());
    closers.push(orders::close);
    leader =
        new LeaderLinks(
            orders,
            event -> stalls.time(() -> hungDisk.accept(event)),
            computation::footers,
            stalls::explain);
    address = serving.listen(config.bind(), PeerServer.acceptor(host, store, broadcasts, reading));
    Peer self =
        new Peer(
            config.name(),
            config.advertisedHost(),
            address.getPort(),
            config.rack(),
            config.spot());

    int connections = Greetings.keptConnections(config.poolBytes());
    peers = new PeerClient(self, config.credentials(), store, broadcasts, connections, host::post);
    closers.push(peers::close);
    slots =
        new Slots(
            config.slots(),
            config.slotNice(),
            memory,
            store,
            computation,
            lease,
            host::post,
            this::fail);
    closers.push(slots::close);
    memoryWatch =
        new MemoryWatch(config.memoryBytes(), MemoryWatch::processBytes, slots::isBusy, host::post);
    closers.push(memoryWatch::close);
    chores =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("chores").daemon().factory());
    closers.push(chores::close);

    long incarnation = new SecureRandom().nextLong();
    var identity =
        new WorkerControl.Identity(
            self,
            incarnation,
            config.slots(),
            config.poolBytes(),
            config.blockBytes(),
            config.diskBytes());
    host.groupCommandsWith(peers::together);
    host.start(new WorkerControl(identity), store.ledger(), this::execute);
    recovered.forEach(host::post);
    memoryWatch.start();
    measureDisk();
    Timers.every(Duration.ofSeconds(1), chores, this::measureDisk);

    Transport links = new Transport(config.credentials(), config.name(), 1);
    closers.push(links::close);
    closers.push(host::stop);
    Timers.every(StallWatch.TICK, orders, stalls::tick);
    ScheduledExecutorService sleeper =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("stops").daemon().factory());
    closers.push(sleeper::close);
    Timers.every(StopMeter.TICK, sleeper, stops::tick);
    config.coordinators().forEach(at -> links.keepConnected(at, ToWorker.class, leader));
    LOG.info("Worker {} listens on {}, with {} runs", config.name(), address, recovered.size());
  }

  /** Returns once the worker listens. It keeps trying to reach the coordinators. */
  public static Worker start(WorkerConfig config, ObjectStore objects) {
    return start(config, objects, null);
  }

  /** The same, for a worker that runs Python functions unless the sandbox is null. */
  public static Worker start(WorkerConfig config, ObjectStore objects, @Nullable Sandbox python) {
    MemoryPool memory = new MemoryPool(config.poolBytes(), config.slots(), config.sentByteNanos());
    return start(
        config,
        memory,
        new SqlComputation(memory, objects, new Interpreters(python, config.slots())));
  }

  static Worker start(WorkerConfig config, MemoryPool memory, Computation computation) {
    Deque<Runnable> closers = new ArrayDeque<>();
    try {
      return new Worker(config, memory, computation, closers);
    } catch (RuntimeException e) {
      closers.forEach(Runnable::run);
      throw e;
    }
  }

  /** Where it serves runs. */
  public InetSocketAddress address() {
    return address;
  }

  /** Whether it is running a task. */
  public boolean isBusy() {
    return slots.isBusy();
  }

  /** False while the coordinators refuse it, or it reaches no leader. */
  public boolean isLed() {
    return leader.isLed();
  }

  /** Waits until it is closed, or throws if it has stopped because of a fault of its own. */
  public void awaitClosed() {
    ended.join();
  }

  /**
   * Has the leader move its work and runs away, and returns once that is done or the time is up.
   * Returns whether it was done. The last fifth of the time is kept for writing out the runs that
   * remain, for a restart to find. Those that a slow disk has not taken by then are made again.
   */
  public boolean drain(Duration grace) {
    return drain(grace, this::writeOutRuns);
  }

  boolean drain(Duration grace, Runnable writeOut) {
    if (ended.isDone()) {
      return false;
    }
    host.post(new Event.StopAsked());
    var timeIsUp =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, grace.toMillis(), TimeUnit.MILLISECONDS);
    boolean done =
        drained.completeOnTimeout(false, grace.toMillis() * 4 / 5, TimeUnit.MILLISECONDS).join();
    var written =
        CompletableFuture.runAsync(writeOut, Thread.ofPlatform().name("write-out").daemon()::start);
    var _ = CompletableFuture.anyOf(written, timeIsUp).join();
    return done;
  }

  /** Stops its tasks. Its runs stay on disk, and are offered again after a restart. */
  @Override
  public void close() {
    synchronized (closers) {
      while (!closers.isEmpty()) {
        closers.pop().run();
      }
    }
    ended.complete(true);
  }

  /** Leaves no run in memory alone. */
  void writeOutRuns() {
    store.writeOutAll();
  }

  private void execute(Command command) {
    switch (command) {
      case Command.Send(_, ToLeader.Awaiting _) when peers.waitsForOwnDisk() -> {}
      case Command.Send send -> {
        leader.send(send);
        if (send.message() instanceof ToLeader.Heartbeat) {
          Consumer<ToLeader> follow =
              message -> leader.send(new Command.Send(send.link(), message));
          store.ledger().peers.take().ifPresent(follow);
          stops.take().ifPresent(follow);
          if (computation.takeThrottled()) {
            follow.accept(new ToLeader.Throttled());
          }
        }
      }
      case Command.ListRuns list -> peers.list(list);
      case Command.Fetch fetch -> peers.fetch(fetch);
      case Command.Copy copy -> peers.copy(copy);
      case Command.Probe(ToWorker.Probe order) -> peers.probe(order);
      case Command.Disconnect(String peer) -> peers.disconnect(peer);
      case Command.Prefetch(Command.Work work) ->
          chore(
              () ->
                  Billing.run(
                      store.ledger().stage(work.run().stage()), () -> computation.prefetch(work)));
      case Command.Start start -> {
        slots.start(start);
        memoryWatch.wake();
      }
      case Command.Fold fold -> slots.fold(fold);
      case Command.YieldStore order -> store.ledger().turns.yieldForAWhile(order.stage());
      case Command.SetPriority(long task, int priority) -> slots.setPriority(task, priority);
      case Command.Cancel(long task) -> slots.cancel(task);
      case Command.Summarize summarize -> chore(() -> host.post(summarize(summarize)));
      case Command.AskSummary ask -> peers.summarize(ask);
      case Command.MergeSummaries merge -> chore(() -> host.post(merge.answer()));
      case Command.Stop() -> drained.complete(true);
      case Command.Delete(long file) -> store.delete(file);
      case Command.ReleaseJob(String job) -> {
        broadcasts.forget(job);
        chore(() -> computation.release(job));
      }
    }
  }

  private void chore(Runnable chore) {
    chores.execute(
        () -> {
          try {
            chore.run();
          } catch (RuntimeException | Error bug) {
            fail(bug);
          }
        });
  }

  private Event summarize(Command.Summarize order) {
    var summaries = new RunSummaries(store);
    for (long file : order.files()) {
      try {
        summaries.add(file, () -> host.post(new Event.Summarizing()));
      } catch (CorruptRunException e) {
        LOG.warn(e.getMessage());
        return new Event.SummaryFailed(order.request(), file);
      }
    }
    return new Event.Summarized(order.request(), summaries.pack(order.samples()));
  }

  private void measureDisk() {
    host.post(new Event.DiskMeasured(store.freeBytes()));
    host.post(new Event.Writing(budget.unfinishedBytes()));
  }

  private void fail(Throwable bug) {
    LOG.error("The worker stops after an internal error", bug);
    ended.completeExceptionally(bug);
    Thread.ofPlatform().name("stop").start(this::close);
  }
}
