package dev.daybreak.engine.exchange;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.daybreak.engine.block.BlockReader;
import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.KeyStretches;
import dev.daybreak.engine.column.RandomRows;
import dev.daybreak.engine.expr.FilterOperator;
import dev.daybreak.engine.hash.KeyHash;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.StageSummary;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExchangeTest {
  @TempDir Path folder;

  /** A run in memory. */
  private static final class Run implements BlockSink {
    final Map<Integer, List<byte[]>> blocks = new TreeMap<>();

    @Override
    public void append(int bucket, int rows, byte[] bytes, int offset, int length) {
      blocks
          .computeIfAbsent(bucket, _ -> new ArrayList<>())
          .add(Arrays.copyOfRange(bytes, offset, offset + length));
    }

    List<List<Object>> read(int bucket, List<Type> types, TaskContext task) {
      return RandomRows.collect(types, new BlockReader(types, source(blocks.get(bucket)), task));
    }

    static BlockSource source(List<byte[]> blocks) {
      Iterator<byte[]> each = blocks.iterator();
      return new BlockSource() {
        @Override
        public ByteBuffer next() {
          return each.hasNext() ? ByteBuffer.wrap(each.next()) : null;
        }

        @Override
        public void close() {}
      };
    }
  }

  @Test
  void everyRowReachesItsKeysBucketWhateverTheFormOrMemory() {
    for (int seed = 0; seed < 120; seed++) {
      RandomRows data = new RandomRows(seed);
      List<Type> types = new ArrayList<>(data.types(4));
      List<List<Object>> rows = data.rows(types, data.oneOf(1, 700, 30_000));
      List<Symbol> layout = data.symbols(types);
      List<Symbol> keys = layout.subList(0, seed < 60 ? 2 : 1);
      int buckets = data.oneOf(1, 4, 64, seed % 5 == 0 ? 65_536 : 16_384);
      var sink = new Sink.Hash(keys, buckets, List.of(), 0, null, seed % 4 > 0);
      boolean sent = seed % 3 > 0;
      MemoryPool pool = new MemoryPool(data.oneOf(1 << 18, 1 << 28), 2, sent ? 9 : 0);
      TaskContext task = pool.openTask(folder);
      Run run = new Run();
      StageSummary summary =
          ExchangeWriter.write(data.stream(types, rows), layout, sink, run, task);

      assertEquals(0, pool.reservedBytes());
      assertEquals(rows.size(), summary.rows());
      Map<Integer, List<List<Object>>> expected = byBucket(types, rows, sink);
      assertEquals(expected.keySet(), run.blocks.keySet());
      expected.forEach(
          (bucket, own) -> {
            List<List<Object>> read = run.read(bucket, types, task);
            assertEquals(sent ? counted(own) : own, sent ? counted(read) : read);
            assertEquals(own.size(), summary.bucketRows()[bucket]);
            assertEquals(
                run.blocks.get(bucket).stream().mapToLong(block -> block.length).sum(),
                summary.bucketBytes()[bucket]);
          });
      for (int i = 0; i < types.size(); i++) {
        StageSummary.Bounds bounds = summary.bounds().get(i);
        for (List<Object> row : rows) {
          if (row.get(i) instanceof BigInteger value) {
            assertTrue(bounds.min() <= value.longValue() && value.longValue() <= bounds.max());
          }
        }
      }
    }
  }

  @Test
  void aRefinedRunIsCutIntoPiecesByItsTextsLengthNotByItsCodes() {
    RandomRows data = new RandomRows(0);
    List<Type> types = List.of(Type.BIGINT, Type.VARCHAR);
    List<Symbol> layout = data.symbols(types);
    String longText = "x".repeat(1000);
    int rows = 1000;
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < 100 * rows; from += rows) {
      // The keys interleave the long texts and the short ones.
      List<BigInteger> ids =
          IntStream.range(from, from + rows).mapToObj(i -> BigInteger.valueOf(i % 5000)).toList();
      boolean repeats = from < 60 * rows;
      List<String> notes =
          IntStream.range(from, from + rows)
              .mapToObj(i -> repeats ? longText : "note " + i)
              .toList();
      batches.add(
          new Batch(
              rows,
              new Column[] {
                RandomRows.column(Type.BIGINT, ids, false),
                RandomRows.column(Type.VARCHAR, notes, repeats)
              }));
    }
    Iterator<Batch> each = batches.iterator();
    BatchStream input =
        new BatchStream() {
          @Override
          public Batch next() {
            return each.hasNext() ? each.next() : null;
          }

          @Override
          public void close() {}
        };
    MemoryPool pool = new MemoryPool(32 << 20, 1);
    Sink.Refine sink = new Sink.Refine(List.of(layout.getFirst()), 1, List.of(0));

    StageSummary summary =
        ExchangeWriter.refine(input, layout, sink, 0, new Run(), pool.openTask(folder));

    assertEquals(100 * rows, summary.rows());
    assertTrue(pool.peakBytes() <= pool.capacityBytes(), pool.peakBytes() + " bytes");
  }

  @Test
  void aRefinedRunGivesAnyOfItsColumnsAndCutsNoKeyBetweenStretches() {
    int manyStretches = 0;
    for (int seed = 0; seed < 80; seed++) {
      RandomRows data = new RandomRows(seed);
      List<Type> types = data.types(4);
      int key = data.random.nextInt(types.size());
      List<Supplier<Object>> columns = new ArrayList<>();
      types.forEach(type -> columns.add(data.values(type, data.oneOf(1, 5, 400, 20_000))));
      List<List<Object>> rows = data.rows(data.oneOf(1, 700, 30_000), columns);
      List<Symbol> layout = data.symbols(types);
      List<Integer> starts = data.oneOf(List.of(0), List.of(0), List.of(0, 0));
      Sink.Refine sink = new Sink.Refine(List.of(layout.get(key)), data.oneOf(1, 4, 64), starts);
      MemoryPool pool = new MemoryPool(data.oneOf(1 << 19, 1 << 28, 1 << 28), 2);
      TaskContext task = pool.openTask(folder);
      Run run = new Run();
      long counted = 0;
      for (int split = 0, size = starts.size(); split < size; split++) {
        List<List<Object>> own =
            rows.subList(rows.size() * split / size, rows.size() * (split + 1) / size);
        counted +=
            ExchangeWriter.refine(data.stream(types, own), layout, sink, split, run, task).rows();
      }
      assertEquals(0, pool.reservedBytes());
      assertEquals(rows.size(), counted);

      List<byte[]> blocks = run.blocks.values().stream().flatMap(List::stream).toList();
      int[] wanted = IntStream.range(0, 4).filter(_ -> data.random.nextBoolean()).toArray();
      RandomRows.assertSameRows(
          rows.stream().map(row -> Arrays.stream(wanted).mapToObj(row::get).toList()).toList(),
          RandomRows.collect(
              Arrays.stream(wanted).mapToObj(types::get).toList(),
              new BlockReader(types, wanted, Run.source(blocks), task)));

      Symbol tested = layout.get(data.random.nextInt(4));
      List<Expr> conjuncts = List.of(Call.of(Function.IS_NOT_NULL, Type.BOOLEAN, tested));
      RandomRows.assertSameRows(
          rows.stream().filter(row -> row.get(layout.indexOf(tested)) != null).toList(),
          RandomRows.collect(
              types,
              new FilterOperator(
                  new Node.Filter(RandomRows.leaf(layout), conjuncts, layout),
                  new BlockReader(types, Run.source(blocks), task),
                  task)));

      List<List<List<Object>>> stretches = new ArrayList<>();
      BatchStream all = new BlockReader(types, Run.source(blocks), task);
      RandomRows.collect(
          types,
          KeyStretches.over(
              all,
              new int[] {key},
              100,
              stretch -> {
                stretches.add(RandomRows.collect(types, stretch));
                return data.stream(types, List.of());
              }));
      RandomRows.assertSameRows(rows, stretches.stream().flatMap(List::stream).toList());
      assertEquals(
          distinct(rows, key), stretches.stream().mapToLong(own -> distinct(own, key)).sum());
      manyStretches += stretches.size() > 1 ? 1 : 0;
    }
    assertTrue(manyStretches > 10, manyStretches + " inputs were cut");
  }

  private static long distinct(List<List<Object>> rows, int column) {
    return rows.stream().map(row -> row.get(column)).distinct().count();
  }

  private static Map<List<Object>, Long> counted(List<List<Object>> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }

  /** Hashes each row alone, in the plainest form. */
  private static Map<Integer, List<List<Object>>> byBucket(
      List<Type> types, List<List<Object>> rows, Sink.Hash sink) {
    int buckets = sink.buckets();
    KeyHash hash =
        KeyHash.routing(IntStream.range(0, sink.keys().size()).toArray(), sink.reversible());
    int[] bucket = new int[1];
    Map<Integer, List<List<Object>>> groups = new TreeMap<>();
    for (List<Object> row : rows) {
      Column[] keys = new Column[sink.keys().size()];
      Arrays.setAll(keys, i -> RandomRows.column(types.get(i), row.subList(i, i + 1), false));
      KeyHash.toBuckets(hash.hash(new Batch(1, keys)), 1, buckets, bucket);
      groups.computeIfAbsent(bucket[0], _ -> new ArrayList<>()).add(row);
    }
    return groups;
  }

  @Test
  void aLateOutlierDoesNotWidenTheRowsBeforeIt() {
    RandomRows data = new RandomRows(3);
    List<Type> types = List.of(Type.BIGINT);
    List<List<Object>> rows =
        IntStream.rangeClosed(1, 10_241)
            .mapToObj(i -> List.<Object>of(BigInteger.valueOf(i < 10_241 ? i % 256 : 1L << 60)))
            .toList();
    List<Symbol> layout = data.symbols(types);
    StageSummary summary = write(data.stream(types, rows), layout, new Sink.Hash(layout, 16));

    assertEquals(rows.size(), summary.rows());
    assertTrue(summary.bytes() < 3L * rows.size(), summary.bytes() + " bytes");
  }

  @Test
  void namesTheHotKeyAndSpreadsTheRest() {
    RandomRows data = new RandomRows(1);
    List<Type> types = List.of(Type.DATE, Type.VARCHAR);
    List<List<Object>> rows =
        IntStream.range(0, 100_000)
            .map(i -> data.random.nextInt(10) == 0 ? 31 : 1000 + i * 1024)
            .mapToObj(day -> List.<Object>of(BigInteger.valueOf(day), "x"))
            .toList();
    List<Symbol> layout = data.symbols(types);
    StageSummary summary = write(data.stream(types, rows), layout, new Sink.Hash(layout, 16));

    assertEquals(1, summary.hotKeys().size());
    assertEquals("c1 = 1970-02-01, c2 = 'x'", summary.hotKeys().getFirst().key());
    assertEquals(10_000, (double) summary.hotKeys().getFirst().rows(), 2000.0);
    assertEquals(
        15, Arrays.stream(summary.bucketRows()).filter(n -> Math.abs(n - 5625) < 400).count());
  }

  @Test
  void samplesComeFromAllAlongTheStream() {
    RandomRows data = new RandomRows(2);
    List<Type> types = List.of(Type.BIGINT);
    List<List<Object>> rows =
        IntStream.range(0, 50_000).mapToObj(i -> List.<Object>of(BigInteger.valueOf(i))).toList();
    List<Symbol> layout = data.symbols(types);
    List<StageSummary.Sample> samples =
        write(data.stream(types, rows), layout, new Sink.Single(layout, 100)).samples();

    assertEquals(100, samples.size(), 35);
    assertEquals(50_000, samples.stream().mapToDouble(StageSummary.Sample::weight).sum(), 1e-6);
    for (int i = 0; i < samples.size(); i++) {
      Literal.Exact value = (Literal.Exact) samples.get(i).values().getFirst();
      assertEquals((i + 0.5) * 50_000 / samples.size(), value.value().doubleValue(), 1500);
    }
  }

  @Test
  void routingAndTheBlockFormatNeverChange() {
    List<Type> types = List.of(Type.BIGINT, Type.VARCHAR, Type.decimal(38, 0), Type.VARCHAR);
    List<List<Object>> rows =
        List.of(
            Arrays.asList(
                BigInteger.valueOf(-5), "a rather long string", BigInteger.TEN.pow(30), "b"),
            Arrays.asList(null, "", BigInteger.ONE, "b"));
    Column[] columns = new Column[types.size()];
    Arrays.setAll(
        columns,
        i ->
            RandomRows.column(types.get(i), rows.stream().map(row -> row.get(i)).toList(), i == 3));
    long[] hashes = KeyHash.routing(new int[] {0, 1, 2, 3}).hash(new Batch(2, columns));
    Run saved = new Run();
    byte[] block =
        HexFormat.of()
            .parseHex(
                "020200180000000083faffffffffffffff000101050000003f24000200000041a139593e190e"
                    + "000000000000000040eaed744601000000000000006120726174686572206c6f6e6720737472"
                    + "696e670500000001000101620000000000000000");
    saved.append(0, 2, block, 0, block.length);
    assertArrayEquals(
        new long[] {-2202762119113933146L, -459563899022173677L}, Arrays.copyOf(hashes, 2));
    assertEquals(rows, saved.read(0, types, new MemoryPool(1 << 20, 1).openTask(folder)));
  }

  @Test
  void aSavedStripeIsStillRead() {
    List<byte[]> blocks =
        Stream.of(
                "8101010100000003000200210000002e00000027000000002900000002020018000000008207"
                    + "00000000000000000000810100000000000000000004020000000000000000",
                "010201fbffffffffffffff2d010000000000000000310132010000000000000000",
                "00220000000203000c0000000181010000000000000000000000016163626200000000000000"
                    + "00")
            .map(HexFormat.of()::parseHex)
            .toList();
    List<Type> types = List.of(Type.BIGINT, Type.BIGINT, Type.VARCHAR);
    TaskContext task = new MemoryPool(1 << 20, 1).openTask(folder);
    assertEquals(
        "[[-5, 7, a], [300, 7, c], [null, 9, bb]]",
        RandomRows.collect(types, new BlockReader(types, Run.source(blocks), task)).toString());
  }

  private StageSummary write(BatchStream rows, List<Symbol> layout, Sink sink) {
    return ExchangeWriter.write(
        rows, layout, sink, new Run(), new MemoryPool(1 << 26, 1).openTask(folder));
  }
}
