package dev.daybreak.engine.block;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextCompressionTest {
  private static final List<String> WORDS =
      List.of("amber", "barley", "canvas", "copper", "dahlia", "\0\0\0", "\377\376", "harbour");

  @TempDir Path folder;
  private final Random random = new Random(1);

  /** A test's writers are those of one stage, and so pass their symbols on. */
  private final MemoryPool pool = new MemoryPool(1 << 26, 1);

  private final List<Symbol> layout =
      List.of(new Symbol(0, "a", Type.VARCHAR), new Symbol(1, "b", Type.VARCHAR));

  @Test
  void identifiersKeepOnlyTheBitsThatVary() {
    assertShare(0.47, 20_000, _ -> uuid());
    assertShare(0.47, 20_000, _ -> uuid().toUpperCase(Locale.ROOT));
    assertShare(0.4, 20_000, _ -> "account-" + random.nextInt(200) + ":" + uuid());
    assertShare(
        0.5, 20_000, row -> row % 7 == 0 ? null : "LF" + (1L << 44 | random.nextInt(1 << 30)));
  }

  @Test
  void frequentPiecesBecomeSymbols() {
    assertShare(0.4, 60_000, _ -> url());
  }

  @Test
  void theChoiceFollowsTheText() {
    assertShare(0.55, 120_000, row -> row < 30_000 ? uuid() : url());
  }

  @Test
  void anEarlierTasksSymbolsServeOnlyTextLikeItsOwnAndEndWithTheJob() {
    assertShare(0.4, 60_000, _ -> url());
    // These are too few to learn from.
    assertShare(0.4, 3000, _ -> url());
    assertShare(0.4, 60_000, _ -> new StringBuilder(url()).reverse().toString());
    pool.dropSpares("another");
    assertTrue(pool.cachedBytes() > 0);
    pool.dropSpares("job");
    assertEquals(0, pool.cachedBytes());
  }

  @Test
  void aBlockHasEachStringOnce() {
    List<String> keys = IntStream.range(0, 2000).mapToObj(_ -> drawn(64, 0, 256)).toList();
    assertShare(0.02, 20_000, _ -> keys.getFirst());
    assertShare(0.25, 20_000, row -> row % 11 == 0 ? null : keys.get(row / 20 + row % 7));
    assertShare(0.2, 20_000, row -> row % 4 == 0 ? uuid() : keys.get(row % 3).substring(row % 2));
  }

  @Test
  void repeatsAreFoundWhenTheyBeginLateAndDoNotSpoilTheTextAfterThem() {
    String hot = url();
    assertShare(0.25, 200_000, row -> row < 20_000 ? url() : hot);
    assertShare(0.36, 80_000, row -> row < 20_000 && row % 500 > 0 ? hot : url());
  }

  @Test
  void noiseGrowsNoLarger() {
    assertShare(1.03, 20_000, _ -> drawn(64, 0, 256));
    assertShare(1.03, 20_000, _ -> drawn(random.nextInt(128), 0, 256));
  }

  @Test
  void nothingIsCompressedWhereBytesAreFree() {
    assertTrue(share(0, 20_000, _ -> uuid()) > 1);
  }

  @Test
  void anyAlphabetAtAnyPositionComesBack() {
    for (int round = 0; round < 300; round++) {
      int length = 8 + random.nextInt(30);
      int lengths = 1 + random.nextInt(5);
      List<String> alphabets =
          IntStream.range(0, length + lengths).mapToObj(_ -> alphabet()).toList();
      share(
          1000,
          1 + random.nextInt(1500),
          _ -> {
            StringBuilder text = new StringBuilder();
            for (String alphabet : alphabets.subList(0, length + random.nextInt(lengths))) {
              text.append(alphabet.charAt(random.nextInt(alphabet.length())));
            }
            return random.nextInt(50) == 0 ? "" : text.toString();
          });
    }
  }

  @Test
  void anyMixOfSymbolsAndStrayBytesComesBack() {
    for (int round = 0; round < 12; round++) {
      List<String> pieces =
          IntStream.range(0, 1 << round)
              .mapToObj(_ -> drawn(1 + random.nextInt(12), 0, 1 + random.nextInt(256)))
              .toList();
      share(
          1000,
          12_000,
          _ -> {
            StringBuilder text = new StringBuilder();
            for (int left = random.nextInt(30); left > 0; left--) {
              text.append(random.nextInt(40) == 0 ? drawn(1, 0, 256) : pick(pieces));
            }
            return text.toString();
          });
    }
  }

  @Test
  void numbersWhoseRangeKeepsMovingDoNotCutBlocksOfTextShort() {
    int buckets = 256;
    int[] blocks = {0};
    List<Type> types = List.of(Type.BIGINT, Type.VARCHAR);
    try (TaskContext task = new MemoryPool(1 << 28, 1).openTask(folder);
        var writer =
            new BlockWriter(
                types, buckets, (_, _, _, _, _) -> blocks[0]++, task, Shipping.inOrder(9))) {
      for (int batch = 0; batch < 32; batch++) {
        long[] ids = random.longs(Batch.MAX_ROWS, 1L << batch, 2L << batch).toArray();
        Column[] columns = {new LongColumn(ids, null), column(0, ids.length, _ -> url())};
        writer.write(new Batch(ids.length, columns), random.ints(ids.length, 0, buckets).toArray());
      }
      writer.flush();
    }
    assertEquals(buckets, blocks[0]);
  }

  private void assertShare(double most, int rows, IntFunction<@Nullable String> values) {
    double share = share(MemoryPool.NETWORK_BYTE_NANOS, rows, values);
    assertTrue(share <= most, "Blocks take " + share + " of the text");
  }

  /** Writes the values twice a row, checks the second column, and compares blocks with text. */
  private double share(double byteNanos, int rows, IntFunction<@Nullable String> values) {
    List<List<@Nullable String>> written = List.of(new ArrayList<>(), new ArrayList<>());
    List<List<@Nullable String>> read = List.of(new ArrayList<>(), new ArrayList<>());
    BlockDecoder decoder = new BlockDecoder(2, new int[] {1});
    long[] blockBytes = {0};
    long textBytes = 0;
    BlockSink sink =
        (bucket, count, bytes, offset, length) -> {
          blockBytes[0] += length;
          byte[] block = Arrays.copyOfRange(bytes, offset, offset + length);
          StringColumn column = (StringColumn) decoder.decode(ByteBuffer.wrap(block)).column(0);
          IntStream.range(0, count).forEach(row -> read.get(bucket).add(value(column, row)));
        };
    try (TaskContext task = pool.openTask(folder);
        var writer =
            new BlockWriter(
                List.of(Type.VARCHAR, Type.VARCHAR), 2, sink, task, Shipping.inOrder(byteNanos))) {
      writer.takeOver(layout);
      for (int from = 0; from < rows; from += Batch.MAX_ROWS) {
        int count = Math.min(Batch.MAX_ROWS, rows - from);
        StringColumn column = column(from, count, values);
        int[] buckets = random.ints(count, 0, 2).toArray();
        IntStream.range(0, count).forEach(row -> written.get(buckets[row]).add(value(column, row)));
        textBytes += 2 * column.totalBytes(count);
        writer.write(new Batch(count, new Column[] {column, column}), buckets);
      }
      writer.flush();
      writer.handOver();
      task.passSparesOn("job");
    }
    assertEquals(written, read);
    return (double) blockBytes[0] / (double) textBytes;
  }

  private static StringColumn column(int from, int rows, IntFunction<@Nullable String> values) {
    StringBuilder text = new StringBuilder();
    int[] starts = new int[rows];
    int[] lengths = new int[rows];
    boolean[] nulls = new boolean[rows];
    for (int row = 0; row < rows; row++) {
      String value = values.apply(from + row);
      nulls[row] = value == null;
      starts[row] = text.length();
      lengths[row] = text.append(value == null ? "" : value).length() - starts[row];
    }
    return new StringColumn(text.toString().getBytes(ISO_8859_1), starts, lengths, nulls);
  }

  private static @Nullable String value(StringColumn column, int row) {
    boolean[] nulls = column.nulls();
    return nulls != null && nulls[row]
        ? null
        : new String(column.bytes(), column.starts()[row], column.lengths()[row], ISO_8859_1);
  }

  private String alphabet() {
    return switch (random.nextInt(8)) {
      case 0 -> "0123456789";
      case 1 -> "0123456789abcdef";
      case 2 -> "0123456789ABCDEF";
      case 3 -> "0123456789abcdef" + drawn(1, 0, 256);
      case 4 -> drawn(2, '0', 'h');
      case 5 -> drawn(1, 0, 256);
      default -> drawn(40, 0, 256);
    };
  }

  private String uuid() {
    return new UUID(random.nextLong(), random.nextLong()).toString();
  }

  private String url() {
    return "https://shop.example/%s/%s-%s/item-%d"
        .formatted(pick(WORDS), pick(WORDS), pick(WORDS), random.nextInt(1_000_000));
  }

  private String pick(List<String> words) {
    return words.get(random.nextInt(words.size()));
  }

  private String drawn(int length, int from, int to) {
    return new String(random.ints(length, from, to).toArray(), 0, length);
  }
}
