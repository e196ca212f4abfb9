package dev.daybreak.engine.block;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.hash.KeyHash;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DenseBlocksTest {
  @TempDir Path folder;
  private final SplittableRandom random = new SplittableRandom(5);

  /** A test's writers are those of one stage, and so pass their arrays on. */
  private final MemoryPool pool = new MemoryPool(1 << 27, 1);

  private final Symbol anySymbol = new Symbol(0, "n", Type.BIGINT);

  @Test
  void aKeyLosesItsBucketsBitsAndThoseOfItsPlace() {
    double bits = bitsPerRow(256, 1 << 17, List.of(_ -> (1L << 50) + random.nextLong(1L << 40)));
    assertTrue(bits < 40 - 8 - 2, bits + " bits");
  }

  @Test
  void aFewLargeSumsDoNotWidenTheOthers() {
    IntToLongFunction sum = _ -> random.nextInt(100) == 0 ? random.nextLong() : random.nextInt(256);
    IntToLongFunction signed = _ -> random.nextInt(100) == 0 ? -1L << 40 : random.nextInt(-8, 8);
    double bits = bitsPerRow(16, 1 << 16, List.of(_ -> random.nextInt(1 << 20), sum, signed));
    assertTrue(bits < 20 + 8 + 4 - 6, bits + " bits");
  }

  @Test
  void aHotKeyTakesNoBitsOfItsOwnBucket() {
    IntToLongFunction key = _ -> random.nextBoolean() ? 1L << 39 : random.nextLong(1L << 40);
    double bits = bitsPerRow(256, 1 << 18, List.of(key));
    assertTrue(bits < (40 - 8) / 2.0, bits + " bits");
  }

  @Test
  void aKeyThatRepeatsIsWrittenOnceInABlock() {
    long[] keys = random.longs(1 << 14, 0, 1L << 40).toArray();
    IntToLongFunction key = _ -> keys[random.nextInt(keys.length)];
    double bits = bitsPerRow(64, 1 << 17, List.of(key, _ -> random.nextInt(256)));
    assertTrue(bits < 8 + 1 + 40 / 4.0, bits + " bits");
  }

  @Test
  void anyNumbersComeBackBesideKeysThatRepeat() {
    for (int round = 0; round < 100; round++) {
      long[] keys = IntStream.range(0, 1 + random.nextInt(3000)).mapToLong(anyColumn()).toArray();
      List<IntToLongFunction> columns = new ArrayList<>();
      columns.add(_ -> keys[random.nextInt(1 + random.nextInt(keys.length))]);
      IntStream.range(0, random.nextInt(4)).forEach(_ -> columns.add(anyColumn()));
      int keyColumn = random.nextInt(columns.size());
      Collections.swap(columns, 0, keyColumn);
      bitsPerRow(1 << random.nextInt(6), 1 + random.nextInt(12_000), columns, keyColumn);
    }
  }

  @Test
  void noRowOfAnEarlierWriterComesBackFromItsArrays() {
    for (int bits : new int[] {44, 44, 45, 60, 60, 44}) {
      bitsPerRow(512, 1 << 17, List.of(_ -> random.nextLong(1L << bits)));
      assertTrue(pool.arrays().keptBytes() > 0);
    }
  }

  @Test
  void rowsThatComeBucketByBucketSoonGetLongBlocks() {
    int buckets = 4096;
    int[] blocks = {0};
    BlockSink sink = (_, _, _, _, _) -> blocks[0]++;
    try (TaskContext task = pool.openTask(folder);
        var writer =
            new BlockWriter(List.of(Type.BIGINT), buckets, sink, task, Shipping.inOrder(9))) {
      Column[] numbers = {new LongColumn(random.longs(Batch.MAX_ROWS, 0, 9999).toArray(), null)};
      for (int from = 0; from < 256 * buckets; from += Batch.MAX_ROWS) {
        int[] bucketOfRow =
            IntStream.range(from, from + Batch.MAX_ROWS).map(i -> i / 256).toArray();
        writer.write(new Batch(Batch.MAX_ROWS, numbers), bucketOfRow);
      }
      writer.flush();
    }
    assertTrue(blocks[0] < 1.4 * buckets, blocks[0] + " blocks");
  }

  @Test
  void anyNumbersComeBack() {
    for (int round = 0; round < 150; round++) {
      var columns = IntStream.rangeClosed(0, random.nextInt(5)).mapToObj(_ -> anyColumn()).toList();
      bitsPerRow(
          1 << random.nextInt(9), 1 + random.nextInt(round % 10 == 0 ? 60_000 : 5000), columns);
    }
  }

  @Test
  void theReversibleHashSpreadsRegularKeysEvenly() {
    for (long step : new long[] {1, 3, 10, 1000, 1 << 10, 1 << 14, 86_400_000_000L, 1L << 40, -1}) {
      int[] rows = new int[32];
      KeyHash hash = KeyHash.routing(new int[] {0}, true);
      long[] keys = IntStream.range(0, Batch.MAX_ROWS).mapToLong(i -> i * step).toArray();
      for (long each :
          hash.hash(new Batch(keys.length, new Column[] {new LongColumn(keys, null)}))) {
        rows[KeyHash.bucket(each, rows.length)]++;
      }
      assertTrue(
          Arrays.stream(rows).max().orElseThrow() < 100, step + ": " + Arrays.toString(rows));
    }
  }

  /** The block is sorted, lacks five bits of its key, and has a stray. */
  @Test
  void theHashAndTheFormatNeverChange() {
    Column[] two = {new LongColumn(new long[] {-5, 999_998}, null)};
    long[] hashes = KeyHash.routing(new int[] {0}, true).hash(new Batch(2, two));
    assertEquals(
        List.of(1013276033327161840L, -7952990224737891645L), List.of(hashes[0], hashes[1]));

    byte[] saved =
        HexFormat.of()
            .parseHex(
                "0432050c051a0829050500b56d6776f57956b9976afdf9c50157a036380c54aca3c1420c6b9b"
                    + "127181cc726d3560439f801e897cab55064e67269b7777b4da0fb9b791f590a831254020856f"
                    + "069ce685cca820fd2b7838eb6d2d167e49907bd1e2a1a6249661cbfc57812899f12ccaf07b0e"
                    + "4ab300f367e27b174df60ca82dacff69418c4dcac072b2c283ecec5300a22749a31e373a90d3"
                    + "bc0002030000000000000000000000240de1481b8256a7faf3763104160000000040");
    Batch read = new BlockDecoder(2).decode(ByteBuffer.wrap(saved));
    List<Long> sums =
        Arrays.stream(read.columns())
            .map(column -> Arrays.stream(((LongColumn) column).values(), 0, read.rows()).sum())
            .toList();
    assertEquals(List.of(31294093632L, 1099511627846L), sums);
  }

  private IntToLongFunction anyColumn() {
    long base = random.nextLong() >> random.nextInt(64);
    int usual = random.nextInt(64);
    int rare = 1 + random.nextInt(300);
    long drift = random.nextInt(3) == 0 ? random.nextLong() >> random.nextInt(30, 64) : 0;
    int outlying = random.nextInt(64);
    return row ->
        base + row * drift + (random.nextLong() >> (random.nextInt(rare) == 0 ? outlying : usual));
  }

  private double bitsPerRow(int buckets, int rows, List<IntToLongFunction> values) {
    return bitsPerRow(buckets, rows, values, 0);
  }

  /** Routes rows by one column, and checks what each block gives back. */
  private double bitsPerRow(int buckets, int rows, List<IntToLongFunction> values, int key) {
    Map<List<Long>, Integer> missing = new HashMap<>();
    BlockDecoder decoder = new BlockDecoder(values.size());
    long[] bytes = {0};
    BlockSink sink =
        (bucket, count, block, offset, length) -> {
          bytes[0] += length;
          Batch read =
              decoder.decode(ByteBuffer.wrap(Arrays.copyOfRange(block, offset, offset + length)));
          assertEquals(count, read.rows());
          for (int row = 0; row < count; row++) {
            missing.merge(rowOf(read, row, bucket), -1, Integer::sum);
          }
        };
    List<Type> types = Collections.nCopies(values.size(), Type.BIGINT);
    KeyHash hash = KeyHash.routing(new int[] {key}, true);
    try (TaskContext task = pool.openTask(folder);
        var writer =
            new BlockWriter(
                types,
                buckets,
                sink,
                task,
                new Shipping(9, Shipping.Words.SORTED, key, true, 0, buckets))) {
      writer.takeOver(Collections.nCopies(types.size(), anySymbol));
      int[] bucketOfRow = new int[Batch.MAX_ROWS];
      for (int from = 0; from < rows; from += Batch.MAX_ROWS) {
        int[] numbers = IntStream.range(from, Math.min(rows, from + Batch.MAX_ROWS)).toArray();
        Column[] columns =
            values.stream()
                .map(
                    value ->
                        new LongColumn(Arrays.stream(numbers).mapToLong(value).toArray(), null))
                .toArray(Column[]::new);
        Batch batch = new Batch(numbers.length, columns);
        KeyHash.toBuckets(hash.hash(batch), batch.rows(), buckets, bucketOfRow);
        for (int row = 0; row < batch.rows(); row++) {
          missing.merge(rowOf(batch, row, bucketOfRow[row]), 1, Integer::sum);
        }
        writer.write(batch, bucketOfRow);
      }
      writer.flush();
      writer.handOver();
      task.passSparesOn("job");
    }
    missing.values().removeIf(count -> count == 0);
    assertEquals(0, missing.size());
    return 8.0 * (double) bytes[0] / rows;
  }

  private static List<Long> rowOf(Batch batch, int row, long bucket) {
    List<Long> values = new ArrayList<>(List.of(bucket));
    for (Column column : batch.columns()) {
      values.add(((LongColumn) column).values()[row]);
    }
    return values;
  }
}
