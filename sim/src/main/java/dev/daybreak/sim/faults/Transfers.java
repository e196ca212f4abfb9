package dev.daybreak.sim.faults;

import static dev.daybreak.sim.Timeline.SECOND;
import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.ToLeader;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;

/** One worker's requests to its peers. Each gets an answer, a refusal or a timeout. */
final class Transfers {
  private static final long TIMEOUT = 3 * SECOND;
  private static final double PROBED_SPEED = 200e6;

  private final World world;
  private final SimWorker self;

  Transfers(World world, SimWorker self) {
    this.world = world;
    this.self = self;
  }

  void list(Command.ListRuns list) {
    ask(
        list.peer(),
        new Event.ListFailed(list.request()),
        peer -> {
          List<Range> held = peer.control.heldRuns(list.stage());
          return list.along() instanceof Command.Along along
              ? listWithBlocks(peer, list, along, held)
              : () -> self.handle(new Event.Listed(list.request(), held));
        });
  }

  private Runnable listWithBlocks(
      SimWorker peer, Command.ListRuns list, Command.Along along, List<Range> held) {
    List<Range> chosen =
        peer.control.soleRuns(list.stage(), along.splits()).stream()
            .filter(run -> !along.had().contains(run))
            .toList();
    SimFile blocks = new SimFile(list.stage(), null);
    Runnable store =
        serve(peer, along.file(), blocks, chosen, along.fromBucket(), along.toBucket());
    // Sizes are nominal here, so every fourth reply stands for one that would be too long.
    if (chosen.isEmpty() || along.file() % 4 == 0) {
      return () -> self.handle(new Event.Listed(list.request(), held));
    }
    List<Range> sent = chosen.stream().filter(blocks.rows::containsKey).toList();
    List<Range> usable =
        held.stream().filter(run -> sent.contains(run) || !chosen.contains(run)).toList();
    return () -> {
      store.run();
      self.handle(new Event.Listed(list.request(), usable, sent));
    };
  }

  void summarize(Command.AskSummary ask) {
    Event refused = new Event.SummaryRefused(ask.request());
    ask(
        ask.share().holder(),
        refused,
        peer -> {
          List<StageSummary> parts = new ArrayList<>();
          for (Range range : ask.share().ranges()) {
            SimFile run = peer.serve(new RunId(ask.stage(), range));
            if (run == null || run.corrupt) {
              return () -> self.handle(refused);
            }
            parts.add(run.summary());
          }
          var summary = PackedSummary.of(StageSummary.merge(parts), ask.share().samples());
          return () -> self.handle(new Event.Summarized(ask.request(), summary));
        });
  }

  void fetch(Command.Fetch fetch) {
    SimFile blocks = new SimFile(fetch.stage(), null);
    transfer(
        fetch.file(), fetch.peer(), blocks, fetch.ranges(), fetch.fromBucket(), fetch.toBucket());
  }

  void copy(Command.Copy copy) {
    Range range = copy.run().range();
    SimFile run = new SimFile(copy.run().stage(), range);
    transfer(copy.file(), copy.peer(), run, List.of(range), 0, Recipe.KEYS);
  }

  void probe(ToWorker.Probe order) {
    LongFunction<Event> answer =
        speed -> new Event.Probed(new ToLeader.Probed(order.request(), speed, speed));
    ask(
        order.from(),
        answer.apply(0),
        peer -> () -> self.handle(answer.apply((long) (PROBED_SPEED / peer.slowness))));
  }

  private void transfer(long file, Peer from, SimFile into, List<Range> ranges, int low, int high) {
    ask(
        from,
        new Event.FetchFailed(file),
        peer -> {
          if (into.run != null) {
            peer.handle(new Event.CopyAsked(new RunId(into.stage, into.run)));
          }
          return serve(peer, file, into, ranges, low, high);
        });
  }

  /** Reads blocks at their holder, and gives what stores them here. */
  private Runnable serve(
      SimWorker peer, long file, SimFile into, List<Range> ranges, int low, int high) {
    List<Range> missing = new ArrayList<>();
    List<Range> corrupt = new ArrayList<>();
    for (Range range : ranges) {
      SimFile run = peer.serve(new RunId(into.stage, range));
      if (run == null || run.corrupt) {
        (run == null ? missing : corrupt).add(range);
        continue;
      }
      long[] rows = new long[Recipe.KEYS];
      Recipe.add(requireNonNull(run.rows.get(range)), low, high, rows);
      into.rows.put(range, rows);
      into.results.addAll(run.results);
      into.bytes += run.bytes * (high - low) / Recipe.KEYS;
    }
    return () -> store(file, into, missing, corrupt);
  }

  private void store(long file, SimFile content, List<Range> missing, List<Range> corrupt) {
    ErrorCode fault = self.diskFault;
    if (fault != null) {
      self.handle(new Event.StoreFailed(file, fault, "The disk took nothing"));
      return;
    }
    boolean whole = content.run == null || !content.rows.isEmpty();
    self.disk.put(file, whole ? content : new SimFile(content.stage, null));
    self.handle(
        new Event.Fetched(file, SimWorker.inMemory(content), content.bytes, missing, corrupt));
  }

  /** The server's function gives what the asker does when the answer reaches it. */
  private void ask(Peer address, Event failure, Function<SimWorker, Runnable> server) {
    SimWorker peer = world.worker(address.name());
    Life asker = self.life;
    AtomicBoolean open = new AtomicBoolean(true);
    Runnable fail = () -> self.handle(failure);
    BiConsumer<Long, Runnable> end =
        (micros, outcome) ->
            asker.after(
                micros,
                () -> {
                  if (open.getAndSet(false)) {
                    outcome.run();
                  }
                });
    end.accept(TIMEOUT, fail);
    world.time.after(
        world.latency(),
        () -> {
          if (!world.network.connects(self.name, peer.name)) {
            return;
          }
          if (peer.life.alive()) {
            peer.life.run(() -> end.accept(world.latency() * peer.slowness, server.apply(peer)));
          } else if (peer.powered) {
            end.accept(world.latency(), fail);
          }
        });
  }
}
