package dev.daybreak.worker;

import static dev.daybreak.worker.Orders.CONSUMER;
import static dev.daybreak.worker.Orders.PRODUCER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.memory.Billing;
import dev.daybreak.plan.Use;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.task.run.RunIndex;
import dev.daybreak.worker.control.Command;
import dev.daybreak.worker.control.Event;
import dev.daybreak.worker.control.WorkerControl;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.IncomingFile;
import dev.daybreak.worker.store.Kind;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a stage with very many runs or holders costs one consumer. */
class WideStageTest {
  private static final int RUNS = 300_000;
  private static final int HOLDERS = 600;

  private final WorkerControl control =
      new WorkerControl(new WorkerControl.Identity(new Peer("self", "self", 1), 1, 1, 0, 1L << 40));
  private final Deque<Command> commands = new ArrayDeque<>();

  @Test
  void aRunningTaskTakesUnder140BytesARun(@TempDir Path dir) throws IOException {
    List<Peer> holders =
        IntStream.range(0, HOLDERS).mapToObj(n -> new Peer("w" + n, "host", n)).toList();
    try (FileStore store = new FileStore(dir, "cluster", 32 << 20)) {
      long before = usedHeap();
      Stream.of(
              new ToWorker.Lead(1),
              Orders.define(PRODUCER),
              Orders.define(CONSUMER, PRODUCER),
              new ToWorker.Holders(PRODUCER, holders),
              Orders.consume(1, 0, 1, RUNS))
          .forEach(order -> step(new Event.Received(1, order)));
      while (!(commands.getFirst() instanceof Command.Start start)) {
        answer(commands.removeFirst(), store);
      }
      try (TaskInputs inputs = new TaskInputs(store, start.inputs(), 0, _ -> {});
          BlockSource blocks = inputs.open(start.work().splits().getFirst().slices().getFirst())) {
        long perRun = (usedHeap() - before) / RUNS;
        assertThat(perRun).isLessThan(140);
        for (int run = 0; run < RUNS; run++) {
          assertThat(blocks.next().getInt()).isEqualTo(run);
        }
        assertThat(blocks.next()).isNull();
      }
    }
  }

  @Test
  void aTaskWhoseEveryFetchWasSpilledReadsEachInFewPieces(@TempDir Path dir) throws IOException {
    int buckets = 64;
    byte[] block = new byte[750];
    try (FileStore store = new FileStore(dir, "cluster", 0)) {
      List<Command.Source> sources = new ArrayList<>();
      for (int holder = 0; holder < HOLDERS; holder++) {
        sources.add(new Command.Source(holder, new Range(holder, holder + 1)));
        IncomingFile file = store.newFetch(holder, (long) buckets * block.length);
        RunIndex.Builder index = new RunIndex.Builder();
        for (int bucket = 0; bucket < buckets; bucket++) {
          index.add(bucket, 1, block, 0, block.length);
          file.append(ByteBuffer.wrap(block));
        }
        file.keep(
            Kind.fetched(PRODUCER, 0, buckets),
            List.of(sources.getLast().range()),
            index.build().ofRun(holder));
      }
      var input = new Command.Input(0, 0, buckets, new Range(0, HOLDERS), sources);
      LongAdder reads = new LongAdder();
      try (TaskInputs inputs = new TaskInputs(store, List.of(input), 32 << 20, _ -> {});
          BlockSource blocks = inputs.open(new Slice(0, 0, 0, buckets, 0, HOLDERS, false, 1))) {
        Billing.run(
            use -> reads.add(use.diskReads()),
            () ->
                assertThat(Stream.generate(blocks::next).takeWhile(Objects::nonNull).count())
                    .isEqualTo(HOLDERS * buckets));
      }
      assertThat(reads.sum()).isEqualTo(HOLDERS);
    }
  }

  @Test
  void shortFetchesShareTheirPagesAndGiveThemBack(@TempDir Path dir) throws IOException {
    try (FileStore store = new FileStore(dir, "cluster", 1 << 20)) {
      for (int round = 0; round < 3; round++) {
        List<Command.Source> sources = new ArrayList<>();
        for (int holder = 0; holder < HOLDERS; holder++) {
          sources.add(new Command.Source(holder, new Range(holder, holder + 1)));
          byte[] block = ByteBuffer.allocate(1000).putInt(holder).array();
          IncomingFile file = store.newFetch(holder, block.length);
          assertThat(file.mayBlock()).as("whether fetch %d found no room", holder).isFalse();
          RunIndex.Builder index = new RunIndex.Builder();
          index.add(0, 1, block, 0, block.length);
          file.append(ByteBuffer.wrap(block));
          file.keep(
              Kind.fetched(PRODUCER, 0, 1),
              List.of(sources.getLast().range()),
              index.build().ofRun(holder));
        }
        var input = new Command.Input(0, 0, 1, new Range(0, HOLDERS), sources);
        try (TaskInputs inputs = new TaskInputs(store, List.of(input), 0, _ -> {});
            BlockSource blocks = inputs.open(new Slice(0, 0, 0, 1, 0, HOLDERS, false, 1))) {
          sources.forEach(source -> assertThat(blocks.next().getInt()).isEqualTo(source.file()));
        }
        sources.forEach(source -> store.delete(source.file()));
      }
    }
  }

  /** Four tasks of four jobs each want a little of every holder. */
  @Test
  void smallInputsTakeAtMostOneMessageForEachTaskAndPeer(@TempDir Path dir)
      throws InterruptedException {
    try (var pool = new ExchangeCost(dir, 40, new ExchangeCost.Load(4, 4, 2, 1, 4, 1 << 20))) {
      Use used = pool.round();
      assertThat(used.peerBlocks()).isEqualTo(4 * 40 * 2 * 4);
      assertThat(used.peerRequests()).isBetween(40L, 4 * 40L);
    }
  }

  private void answer(Command command, FileStore store) throws IOException {
    if (command instanceof Command.ListRuns list) {
      List<Range> runs =
          IntStream.iterate(list.peer().port(), run -> run < RUNS, run -> run + HOLDERS)
              .mapToObj(run -> new Range(run, run + 1))
              .toList();
      step(new Event.Listed(list.request(), runs));
    } else if (command instanceof Command.Fetch fetch) {
      IncomingFile file = store.newFetch(fetch.file(), Integer.BYTES * fetch.ranges().size());
      RunIndex.Builder index = new RunIndex.Builder();
      for (Range run : fetch.ranges()) {
        byte[] block = ByteBuffer.allocate(Integer.BYTES).putInt(run.start()).array();
        RunIndex.Builder one = new RunIndex.Builder();
        one.add(0, 1, block, 0, block.length);
        index.add(one.build().ofRun(run.start()), 0);
        file.append(ByteBuffer.wrap(block));
      }
      file.keep(Kind.fetched(PRODUCER, 0, 1), List.copyOf(fetch.ranges()), index.build());
      step(new Event.Fetched(fetch.file(), 0, 0, List.of(), List.of()));
    }
  }

  private void step(Event event) {
    commands.addAll(control.step(event));
  }

  private static long usedHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
