package dev.daybreak.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.RowBuffer;
import dev.daybreak.engine.exchange.ExchangeWriter;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.planner.AdaptiveStager;
import dev.daybreak.planner.Optimizer;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.wire.Codec;
import dev.daybreak.wire.Frames;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Plans 40 TB with 200 million keys and wide rows for 600 workers, up to the upload, and encodes
 * all that nodes would send. Counts are worked out, and samples are taken from a few made-up rows.
 */
class HugeOutputTest {
  private static final int FILES = 300_000;
  private static final long TABLE_BYTES = 40_000_000_000_000L;
  private static final long KEYS = 200_000_000;
  private static final int WORKERS = 600;
  private static final int SLOTS = 8;
  private static final PoolShape POOL = new PoolShape(WORKERS, SLOTS * WORKERS, 1400L << 20);
  private static final int TEXT_BYTES = 250;

  /** As many answers as the leader merges at once. */
  private static final int UNMERGED = 16;

  @TempDir Path dir;
  private final SplittableRandom random = new SplittableRandom(1);

  /** The last input's rows differ only after their first 1,000 bytes. */
  @ParameterizedTest
  @CsvSource({"true, 110, 0, 0", "true, 1, 40, 0", "false, 1, 40, 0", "false, 0, 40, 4"})
  void everyMessageAndPlanStaysWithinItsLimit(boolean grouped, int numbers, int texts, int equal) {
    int rowBytes = Long.BYTES * numbers + TEXT_BYTES * texts;
    long rows = grouped ? KEYS : TABLE_BYTES / rowBytes;
    Query query = query(grouped, numbers, texts, TABLE_BYTES / rowBytes);
    var stager = new AdaptiveStager();
    Map<Integer, StageSummary> complete = new HashMap<>();
    List<Sink> sinks = new ArrayList<>();
    for (Remainder rest = stager.start(query); rest != null; ) {
      Step step = stager.advance(query, PlanSize.check(rest), complete, POOL);
      for (Stage stage : step.stages()) {
        Sink sink = PlanSize.check(stage.program()).sink();
        sinks.add(sink);
        assertFits(stage.splits().subList(0, Math.min(stage.maxRange(), stage.splits().size())));
        complete.put(stage.id(), summary(stage, rows, rowBytes, equal));
        if (sink instanceof Sink.Range) {
          assertThat(sink.buckets()).as("ranges").isGreaterThan(WORKERS);
        }
      }
      rest = step.remainder();
    }
    assertThat(sinks).hasAtLeastOneElementOfType(Sink.Range.class);
    assertThat(sinks.getLast()).isInstanceOf(Sink.Upload.class);
  }

  private StageSummary summary(Stage stage, long rows, int rowBytes, int equal) {
    Sink sink = stage.program().sink();
    long[] bucketRows = new long[sink.buckets()];
    Arrays.fill(bucketRows, rows / bucketRows.length);
    long[] bucketBytes = Arrays.stream(bucketRows).map(n -> n * rowBytes).toArray();
    List<StageSummary.Result> results = List.of();
    if (sink instanceof Sink.Encode) {
      // A tenth, since an object holds at most 5 TiB.
      long each = rows * rowBytes / 10 / stage.splits().size();
      bucketBytes = new long[] {each * stage.splits().size(), 0};
      results =
          IntStream.range(0, stage.splits().size())
              .mapToObj(split -> new StageSummary.Result(split, each, ""))
              .toList();
    }
    var summary =
        new StageSummary(
            bucketRows, bucketBytes, List.of(), samples(stage, equal), List.of(), results);
    assertFits(summary);
    return summary;
  }

  /** Each worker's samples are those of one task, which stands for those of all its slots. */
  private List<StageSummary.Sample> samples(Stage stage, int equal) {
    Sink.Single sink =
        switch (stage.program().sink()) {
          case Sink.Single single -> single;
          case Sink.Hash hash -> new Sink.Single(hash.sampled(), hash.samples());
          default -> new Sink.Single(List.of(), 0);
        };
    if (sink.samples() == 0) {
      return List.of();
    }
    List<StageSummary> parts = new ArrayList<>();
    long sent = 0;
    for (int worker = 0; worker < WORKERS; worker++) {
      StageSummary answer =
          StageSummary.merge(
              IntStream.range(0, SLOTS).mapToObj(_ -> runTask(sink, equal)).toList());
      sent += Codec.encode(answer).length;
      assertThat(sent).as("all answers, which may come at once").isLessThan(160L << 20);
      parts.add(answer);
      if (parts.size() == UNMERGED) {
        parts = new ArrayList<>(List.of(StageSummary.merge(parts)));
      }
    }
    return StageSummary.merge(parts).samples();
  }

  private StageSummary runTask(Sink.Single sink, int equal) {
    List<Symbol> layout = sink.sampled();
    Column[] columns = new Column[layout.size()];
    for (int i = 0; i < columns.length; i++) {
      Type type = layout.get(i).type();
      boolean varies = i >= equal;
      columns[i] =
          Constants.column(
              type,
              Stream.generate(() -> value(type, varies ? random.nextLong() : 0))
                  .limit(sink.samples())
                  .toList());
    }
    RowBuffer rows = new RowBuffer(Columns.types(layout));
    rows.append(new Batch(sink.samples(), columns));
    try (TaskContext task = new MemoryPool(256 << 20, 1).openTask(dir)) {
      return ExchangeWriter.write(rows.stream(), layout, sink, (_, _, _, _, _) -> {}, task);
    }
  }

  private static Literal value(Type type, long number) {
    return type.bytes()
        ? Literal.of(number + "x".repeat(TEXT_BYTES - 20))
        : Literal.of(type, number);
  }

  private static void assertFits(Object message) {
    assertThat(Codec.encode(message).length).isLessThan(Frames.MAX_MESSAGE_BYTES / 4);
  }

  private static Query query(boolean grouped, int numbers, int texts, long rows) {
    List<Field> fields =
        IntStream.range(0, numbers + texts)
            .mapToObj(i -> new Field("c" + i, i < numbers ? Type.BIGINT : Type.VARCHAR))
            .toList();
    var schema = new TableSchema(fields, 0);
    List<PinnedFile> files =
        IntStream.range(0, FILES)
            .mapToObj(i -> new PinnedFile("s3://lake/t/" + i + ".parquet", TABLE_BYTES / FILES, ""))
            .toList();
    var tables = Map.of("t", new PinnedTable(schema, files, rows, Map.of()));
    String greatest =
        fields.stream()
            .skip(1)
            .map(field -> "max(%1$s) AS %1$s".formatted(field.name()))
            .collect(Collectors.joining(", "));
    String sql = grouped ? "SELECT c0, " + greatest + " FROM t GROUP BY c0" : "SELECT * FROM t";
    var select = SqlCompiler.compile(sql, Map.of("t", schema), Environment.at(Instant.EPOCH));
    return new Query(Optimizer.optimize(select, tables), tables, OutputFormat.PARQUET);
  }
}
