package dev.daybreak.worker.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.protocol.Range;
import dev.daybreak.task.run.RunIndex;
import dev.daybreak.worker.Orders;
import dev.daybreak.worker.store.FileStore;
import dev.daybreak.worker.store.RunDraft;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutgoingTest {
  private static final int RUNS = 16;
  private static final int BUCKETS = 256;

  /** After runs were made twice, a consumer's cover has only some of those in a merged file. */
  @Test
  void everyOtherRunOfAMergedFileTakesFewReads(@TempDir Path dir) {
    try (FileStore store = new FileStore(dir, "cluster", 64 << 20)) {
      writeRuns(store);
      assertThat(store.merge(LongStream.range(0, RUNS).boxed().toList())).isTrue();
      List<Range> even =
          IntStream.range(0, RUNS / 2).mapToObj(n -> new Range(2 * n, 2 * n + 1)).toList();
      var wanted = new Request.Buckets(Orders.PRODUCER, 0, BUCKETS, even);

      var sent = new Outgoing(store, wanted, run -> OptionalLong.of(run.start()), _ -> {});
      var received = new Incoming(store, RUNS, sent.header(false));
      boolean whole = false;
      while (sent.bytesLeft() > 0) {
        ByteBuf piece = sent.next(ByteBufAllocator.DEFAULT, 512 << 10);
        whole = received.readFrom(piece);
        piece.release();
      }
      sent.close();

      assertThat(whole && received.hasAll()).as("every block passes its checksum").isTrue();
      assertThat(store.ledger().take().stream().mapToLong(charge -> charge.use().diskReads()).sum())
          .as("reads for 2,048 blocks in a file of 3 MB")
          .isBetween(1L, 12L);
    }
  }

  @Test
  void runsInMemoryAreSentByBucket(@TempDir Path dir) {
    try (FileStore store = new FileStore(dir, "cluster", 64 << 20)) {
      writeRuns(store);
      List<Range> all = IntStream.range(0, RUNS).mapToObj(n -> new Range(n, n + 1)).toList();
      var wanted = new Request.Buckets(Orders.PRODUCER, 0, BUCKETS, all);
      var sent = new Outgoing(store, wanted, run -> OptionalLong.of(run.start()), _ -> {});
      Reply.Blocks header = sent.header(false);
      sent.close();

      RunIndex index = RunIndex.decode(header.index(), header.runs());
      assertThat(index.blocks()).isEqualTo(RUNS * BUCKETS);
      assertThat(index.segments()).isOne();
    }
  }

  private static void writeRuns(FileStore store) {
    Random random = new Random(1);
    for (int run = 0; run < RUNS; run++) {
      try (RunDraft draft = store.newRun(run)) {
        for (int bucket = 0; bucket < BUCKETS; bucket++) {
          byte[] block = new byte[1 + random.nextInt(1500)];
          random.nextBytes(block);
          draft.append(bucket, 1, block, 0, block.length);
        }
        store.seal(run, draft, Orders.run(run, run + 1), StageSummary.of(new long[1], new long[1]));
      }
    }
  }
}
