package dev.daybreak.worker.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.RunId;
import dev.daybreak.task.run.ReadWindows;
import dev.daybreak.task.run.RunBlocks;
import dev.daybreak.task.run.RunBytes;
import dev.daybreak.task.run.RunIndex;
import dev.daybreak.worker.Orders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many small runs of a wide stage, on a worker whose memory holds a few of them. */
@Timeout(60)
class MergeTest {
  private static final int MIB = 1 << 20;
  private static final int RUNS = 96;
  private static final int BUCKETS = 128;
  private static final int BLOCKS_PER_BUCKET = 2;
  private static final int BLOCK_BYTES = 2 << 10;

  @TempDir Path dir;
  private final List<Integer> diskReads = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16, 128})
  void blocksComeByBucketThenSplitWhereverTheyLieAndAfterARestart(int megabytes) {
    try (FileStore store = new FileStore(dir, "cluster", (long) megabytes * MIB)) {
      produce(store);
      assertLanes(store, 0, BUCKETS, run -> true);
      assertLanes(store, 5, 9, run -> run % 3 == 0);
    }
    try (FileStore store = new FileStore(dir, "cluster", 0)) {
      assertThat(store.recover())
          .hasSize(RUNS)
          .allMatch(found -> found.run().equals(run((int) found.file())))
          .allMatch(found -> found.bytes() == BUCKETS * BLOCKS_PER_BUCKET * BLOCK_BYTES);
      assertLanes(store, 0, BUCKETS, run -> true);
      assertThat(store.summary(7).bucketRows()).containsExactly(7);
    }
  }

  @Test
  void noFileIsMergedFromMoreBlocksThanTheHeapCanIndex() {
    try (FileStore store = new FileStore(dir, "cluster", 4 * MIB);
        HeldRuns held = new HeldRuns(store)) {
      for (int run = 0; run < 64; run++) {
        try (RunDraft draft = store.newRun(run)) {
          for (int bucket = 0; bucket < 1 << 14; bucket++) {
            draft.append(bucket, 1, new byte[8], 0, 8);
          }
          store.seal(run, draft, run(run), StageSummary.of(new long[1], new long[1]));
        }
      }
      IntStream.range(0, 64).forEach(run -> held.add(run, run(run).range()));

      assertThat(held.groups())
          .filteredOn(HeldRuns.Group::isOnDisk)
          .isNotEmpty()
          .allMatch(file -> file.index().blocks() <= 1 << 15);
    }
  }

  @Test
  void runsThatFitInMemoryAreNotWritten() {
    try (FileStore store = new FileStore(dir, "cluster", 128 * MIB)) {
      produce(store);
      assertThat(dir.resolve("runs")).isEmptyDirectory();
    }
  }

  @Test
  void aTaskThatTakesOneBucketAtATimeMakesLongReads() {
    try (FileStore store = new FileStore(dir, "cluster", 16 * MIB)) {
      produce(store);
      int files = assertLanes(store, 0, BUCKETS, run -> true);
      assertThat(diskReads).isNotEmpty();
      assertThat(diskReads.stream().filter(bytes -> bytes < 256 << 10)).hasSizeLessThan(files + 1);
    }
  }

  @Test
  void aWorkerThatOnlyJustOverflowsWritesLittle() throws InterruptedException {
    try (FileStore store = new FileStore(dir, "cluster", 16 * MIB)) {
      IntStream.range(0, 25).forEach(run -> write(store, run));
      while (assertLanes(store, 0, 1, run -> run == 0) == 0) {
        Thread.sleep(10);
      }

      assertThat(assertLanes(store, 0, 1, run -> run >= 8 && run < 25)).isZero();
    }
  }

  @Test
  void slowShortReadsHaveTheFilesMergedAndThenAConsumerMakesOne() throws InterruptedException {
    try (FileStore store = new FileStore(dir, "cluster", 128 * MIB)) {
      for (int run = 0; run < 32; run++) {
        write(store, run);
      }
      store.writeOutAll();
      for (int read = 0; read < 256; read++) {
        store.noteRead(Orders.PRODUCER, 4 << 10, 1_000_000);
      }
      while (dir.resolve("runs").toFile().list().length > 1) {
        Thread.sleep(10);
      }
      assertLanes(store, 6, 8, run -> run < 32);
      assertThat(diskReads).containsExactly(256 << 10);
    }
  }

  @Test
  void aBurstOfShortReadsAfterLongOnesMergesNothing() {
    List<Runnable> merges = new ArrayList<>();
    try (FileStore store = new FileStore(dir, "cluster", 0)) {
      var compaction = new Compaction(store, 128 * MIB, merges::add);
      IntStream.range(0, 256)
          .forEach(_ -> compaction.noteRead(Orders.PRODUCER, 512 << 10, 1_000_000));
      IntStream.range(0, 512)
          .forEach(_ -> compaction.noteRead(Orders.PRODUCER, 4 << 10, 1_000_000));
    }

    assertThat(merges).isEmpty();
  }

  @Test
  void runsThatHaveBeenReadLeaveMemoryBeforeOlderOnesThatHaveNot() {
    try (FileStore store = new FileStore(dir, "cluster", 16 * MIB)) {
      IntStream.range(0, 20).forEach(run -> write(store, run));
      assertLanes(store, 0, BUCKETS, run -> run >= 8 && run < 20);
      IntStream.range(20, 32).forEach(run -> write(store, run));

      assertThat(assertLanes(store, 0, 1, run -> run < 8)).isZero();
    }
  }

  @Test
  void aMergedFileGoesWithItsLastRun() throws InterruptedException {
    try (FileStore store = new FileStore(dir, "cluster", 16 * MIB)) {
      produce(store);
      IntStream.range(1, RUNS).forEach(store::delete);
      assertLanes(store, 0, BUCKETS, run -> run == 0);
      store.delete(0);
      while (dir.resolve("runs").toFile().list().length > 0) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  void fetchesThatOutgrowMemoryAreMergedToo() throws IOException {
    try (FileStore store = new FileStore(dir, "cluster", 16 * MIB)) {
      for (int run = 0; run < RUNS; run++) {
        RunIndex.Builder index = new RunIndex.Builder();
        IncomingFile fetch = store.newFetch(run, BUCKETS * BLOCKS_PER_BUCKET * BLOCK_BYTES);
        for (int block = 0; block < BUCKETS * BLOCKS_PER_BUCKET; block++) {
          byte[] bytes = block(run, block % BUCKETS, block / BUCKETS);
          index.add(block % BUCKETS, 1, bytes, 0, BLOCK_BYTES);
          fetch.append(ByteBuffer.wrap(bytes));
        }
        Kind kind = Kind.fetched(Orders.PRODUCER, 0, BUCKETS);
        fetch.keep(kind, List.of(run(run).range()), index.build().ofRun(2 * run));
      }
      assertLanes(store, 0, BUCKETS, run -> true);
      assertThat(dir.resolve("runs").toFile().list()).hasSizeBetween(1, 4);
    }
  }

  @Test
  void runsThatOwnersHaveTakenInLeaveAFewAtATime() {
    try (FileStore store = new FileStore(dir, "cluster", 16 * MIB)) {
      IntStream.range(0, 20).forEach(run -> write(store, run));
      assertLanes(store, 8, BUCKETS, run -> run < 20);
      IntStream.range(20, 40).forEach(run -> write(store, run));

      assertThat(assertLanes(store, 0, 8, run -> run < 8)).as("files on disk").isEqualTo(2);
    }
  }

  private static void produce(FileStore store) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, RUNS).boxed().toList());
    Collections.shuffle(order, new Random(1));
    order.forEach(run -> write(store, run));
  }

  private static void write(FileStore store, int run) {
    try (RunDraft draft = store.newRun(run)) {
      for (int block = 0; block < BUCKETS * BLOCKS_PER_BUCKET; block++) {
        draft.append(
            block % BUCKETS, 1, block(run, block % BUCKETS, block / BUCKETS), 0, BLOCK_BYTES);
      }
      store.seal(run, draft, run(run), StageSummary.of(new long[] {run}, new long[1]));
    }
  }

  /** Reads a bucket at a time, and returns how many files on disk that took. */
  private int assertLanes(FileStore store, int from, int to, IntPredicate wanted) {
    try (HeldRuns held = new HeldRuns(store);
        ReadWindows windows = new ReadWindows(32)) {
      int[] runs = IntStream.range(0, RUNS).filter(wanted).toArray();
      for (int run : runs) {
        assertThat(held.add(run, run(run).range())).isTrue();
      }
      List<RunBlocks.Part> parts =
          held.groups().stream().map(group -> counted(group.part(from, to))).toList();
      for (int bucket = from; bucket < to; bucket++) {
        try (RunBlocks blocks = new RunBlocks(parts, bucket, bucket + 1, windows)) {
          for (int run : runs) {
            for (int nth = 0; nth < BLOCKS_PER_BUCKET; nth++) {
              assertThat(blocks.next()).isEqualTo(ByteBuffer.wrap(block(run, bucket, nth)));
            }
          }
          assertThat(blocks.next()).isNull();
        }
      }
      return (int) held.groups().stream().filter(HeldRuns.Group::isOnDisk).count();
    }
  }

  private RunBlocks.Part counted(RunBlocks.Part part) {
    if (!part.bytes().isOnDisk()) {
      return part;
    }
    RunBytes counting =
        new RunBytes() {
          @Override
          public void read(long offset, ByteBuffer into) throws IOException {
            diskReads.add(into.remaining());
            part.bytes().read(offset, into);
          }

          @Override
          public boolean isOnDisk() {
            return true;
          }
        };
    return new RunBlocks.Part(
        part.name(), part.index(), counting, part.runs(), part.fromBucket(), part.toBucket());
  }

  private static RunId run(int run) {
    return Orders.run(2 * run, 2 * run + 2);
  }

  private static byte[] block(int run, int bucket, int nth) {
    return ByteBuffer.allocate(BLOCK_BYTES).putInt(run).putInt(bucket).putInt(nth).array();
  }
}
