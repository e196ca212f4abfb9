package dev.daybreak.sim.scale;

import static dev.daybreak.sim.Timeline.SECOND;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.sim.scale.ModelDisk.Holding;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Books one transfer to or from a worker on every link, disk and server that it passes. It ends
 * when the slowest of them has done its part, and each of its legs has ended.
 */
final class ModelTransfer {
  /** A worker waits so long for a peer that sends nothing. */
  static final long SILENCE = 4 * SECOND;

  /** So many bytes of a stage, from one holder. */
  record Fetch(ModelWorker holder, ModelStage stage, double bytes) {}

  /** A part that a grey fault holds up. Unlike what is booked, it can be given up. */
  static final class Leg {
    /** Null if the bytes do not come from a peer. */
    final @Nullable Fetch fetch;

    private final List<ModelThrottle.Passage> passages = new ArrayList<>();
    private int unpassed;

    private Leg(@Nullable Fetch fetch) {
      this.fetch = fetch;
    }
  }

  /** When a holder will have sent what is booked on it. */
  private record Due(ModelWorker holder, long atMicros) {}

  /** When it began. */
  final long since;

  /** Those that have not ended. */
  final List<Leg> legs = new ArrayList<>();

  /** The fetches that were given up. */
  final List<Fetch> failed = new ArrayList<>();

  /** The last holders to be done, latest first: one more than a worker would name. */
  private final List<Due> last = new ArrayList<>();

  private final ModelPool pool;
  private final Hardware hardware;
  private final ModelWorker worker;
  private final boolean urgent;
  private long waitMicros;
  private double coreMicros;
  private double peerBytes;
  private @Nullable Runnable afterLegs;

  ModelTransfer(ModelPool pool, ModelWorker worker, boolean urgent) {
    this.pool = pool;
    this.hardware = pool.scenario.hardware();
    this.worker = worker;
    this.urgent = urgent;
    since = pool.time.now();
  }

  long waitMicros() {
    return peerBytes > 0 ? waitMicros + 4 * ModelPool.LATENCY : waitMicros;
  }

  /** Workers serve about as much as they fetch, so the one that fetches pays for both ends. */
  double coreMicros() {
    return coreMicros;
  }

  double peerBytes() {
    return peerBytes;
  }

  /** Fetches these bytes from all of a stage's holders, by how much each has. */
  void fromAll(ModelStage input, double bytes) {
    boolean asksAll = worker.asksAllOf(input);
    double held = 0;
    for (Holding holding : input.holdings.values()) {
      held += asksAll || worker.asks(holding.worker, input.id) ? holding.bytes : 0;
    }
    for (Holding holding : input.holdings.values()) {
      if (asksAll || worker.asks(holding.worker, input.id)) {
        from(input, holding, bytes * holding.bytes / held);
      }
    }
  }

  /** Fetches these bytes from the holders of some splits, of which each is a run of its own. */
  void fromHolders(ModelStage input, Range splits, double bytes) {
    for (int split = splits.start(); split < splits.end(); split++) {
      if (input.holdingOf(new Range(split, split + 1), worker) instanceof Holding holding) {
        from(input, holding, bytes / splits.size());
      }
    }
  }

  void copy(ModelStage stage, Holding holding, double runBytes) {
    int legsBefore = legs.size();
    if (reaches(stage, holding, runBytes)) {
      send(
          holding.worker,
          runBytes,
          holding.worker.disk.readRun(holding, runBytes),
          legs.size() > legsBefore);
    }
  }

  private void from(ModelStage stage, Holding holding, double bytes) {
    int legsBefore = legs.size();
    if (reaches(stage, holding, bytes)) {
      send(
          holding.worker,
          bytes,
          holding.worker.disk.read(holding, bytes / holding.bytes, urgent),
          legs.size() > legsBefore);
    }
  }

  /** Starts the leg that these bytes need, if any. Returns false if none of them will come. */
  private boolean reaches(ModelStage stage, Holding holding, double bytes) {
    ModelWorker holder = holding.worker;
    if (bytes == 0 || !(holder.mayAil || worker.mayAil)) {
      return true;
    }
    var leg = new Leg(holder == worker ? null : new Fetch(holder, stage, bytes));
    if (holder.health.cutFrom.contains(worker.place)) {
      legs.add(leg);
      pool.time.after(SILENCE, () -> giveUp(other -> other == leg));
      return false;
    }
    pass(leg, holder.health.diskReads, holding.onDiskOf(bytes));
    if (holder != worker) {
      pass(leg, holder.health.sending, bytes);
      pass(leg, worker.health.receiving, bytes);
    }
    return true;
  }

  /** The bytes of a leg are metered when it ends. */
  private void send(ModelWorker holder, double bytes, long diskMicros, boolean isLeg) {
    await(diskMicros);
    if (holder != worker) {
      long micros =
          Math.max(
              diskMicros,
              Math.max(
                  holder.sending.book(hardware.linkMicros(bytes), urgent),
                  worker.receiving.book(hardware.linkMicros(bytes), urgent)));
      await(micros);
      expect(holder, pool.time.now() + micros);
      holder.traffic.send(worker.traffic, isLeg ? 0 : bytes, micros);
      coreMicros +=
          2 * (bytes * hardware.cpu().peerMicrosPerByte() + hardware.cpu().requestMicros());
      peerBytes += bytes;
      pool.tally.peerRequests++;
      pool.tally.networkBytes += (long) bytes;
    }
  }

  private void expect(ModelWorker holder, long atMicros) {
    int most = ToLeader.Awaiting.MOST_HOLDERS + 1;
    if (last.size() < most || atMicros > last.getLast().atMicros) {
      last.removeIf(due -> due.holder == holder && due.atMicros <= atMicros);
      last.add(new Due(holder, atMicros));
      last.sort(Comparator.comparingLong(due -> -due.atMicros));
      last.subList(Math.min(most, last.size()), last.size()).clear();
    }
  }

  /** Those that it still waits for, or enough of them to show that they are many. */
  List<String> awaitedHolders() {
    return Stream.concat(
            legs.stream().flatMap(leg -> Stream.ofNullable(leg.fetch)).map(Fetch::holder),
            last.stream().filter(due -> due.atMicros > pool.time.now()).map(Due::holder))
        .map(holder -> holder.peer.name())
        .distinct()
        .toList();
  }

  /** Reads back the blocks that a task has fetched. */
  void readBack(Holding fetched) {
    pass(new Leg(null), worker.health.diskReads, fetched.onDiskOf(fetched.bytes));
    await(worker.disk.read(fetched, 1, urgent));
  }

  void download(int object, double bytes) {
    useStore(object, bytes, hardware.store().readRate(), worker.receiving, worker.health.receiving);
  }

  void upload(int object, double bytes) {
    useStore(object, bytes, hardware.store().uploadRate(), worker.sending, worker.health.sending);
  }

  private void useStore(
      int object, double bytes, double rate, ModelQueue link, ModelThrottle linkLimit) {
    await(pool.server(object).queue().book(bytes / rate * SECOND, urgent));
    await(link.book(hardware.linkMicros(bytes), urgent));
    coreMicros += bytes * hardware.cpu().storeMicrosPerByte();
    var leg = new Leg(null);
    pass(leg, pool.server(object).throttle(), bytes);
    pass(leg, linkLimit, bytes);
  }

  private void await(long micros) {
    waitMicros = Math.max(waitMicros, micros);
  }

  private void pass(Leg leg, ModelThrottle throttle, double bytes) {
    if (throttle.isOn() && bytes > 0) {
      if (leg.unpassed++ == 0) {
        legs.add(leg);
      }
      leg.passages.add(
          throttle.pass(
              bytes,
              urgent,
              () -> {
                if (--leg.unpassed == 0) {
                  if (leg.fetch instanceof Fetch fetch) {
                    fetch.holder.traffic.send(worker.traffic, fetch.bytes, 0);
                  }
                  end(other -> other == leg, _ -> {});
                }
              }));
    }
  }

  /** Runs the action once no leg is left, which may be now. */
  void afterLegs(Runnable then) {
    if (legs.isEmpty()) {
      then.run();
    } else {
      afterLegs = then;
    }
  }

  void giveUpOn(ModelWorker holder) {
    giveUp(leg -> leg.fetch != null && leg.fetch.holder == holder);
  }

  private void giveUp(Predicate<Leg> which) {
    end(
        which,
        leg -> {
          if (leg.fetch instanceof Fetch fetch) {
            failed.add(fetch);
            worker.stopAsking(fetch.holder, fetch.stage.id);
          }
        });
  }

  /** Nothing waits for it any more. */
  void cancel() {
    afterLegs = null;
    end(_ -> true, _ -> {});
  }

  private void end(Predicate<Leg> which, Consumer<Leg> each) {
    for (Leg leg : legs.stream().filter(which).toList()) {
      legs.remove(leg);
      leg.passages.forEach(ModelThrottle.Passage::cancel);
      each.accept(leg);
    }
    if (legs.isEmpty() && afterLegs instanceof Runnable then) {
      afterLegs = null;
      then.run();
    }
  }
}
