package dev.daybreak.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.block.BlockSink;
import dev.daybreak.engine.block.BlockSource;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Program;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.protocol.TaskKind;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.worker.control.Command.Work;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job that is planned again numbers its reads afresh, so a number alone names nothing. */
class SqlComputationTest {
  private static final Symbol LEFT = new Symbol(1, "left", Type.BIGINT);
  private static final Symbol RIGHT = new Symbol(2, "right", Type.BIGINT);
  private static final Node COPIED = new Node.Read(3, 0, true, List.of(RIGHT));
  private static final Node JOIN =
      new Node.Join(
          JoinKind.INNER,
          numbers(LEFT, 100),
          COPIED,
          List.of(new Node.Join.Key(LEFT, RIGHT, false)),
          List.of(),
          List.of(LEFT));

  @TempDir Path dir;
  private final MemoryPool memory = new MemoryPool(256 << 20, 1);
  private final SqlComputation worker = new SqlComputation(memory, ObjectStores.fromEnvironment());

  @Test
  void aJoinUsesNoTableOfALostPlan() {
    assertThat(rows(new StageId("job", 1, "lost"), JOIN, 10)).isEqualTo(10);
    assertThat(rows(new StageId("job", 1, "next"), JOIN, 20)).isEqualTo(20);
  }

  @Test
  void aScanUsesNoKeyFilterOfAnAbandonedPlan() {
    Node keys =
        new Node.BuildKeyFilter(
            COPIED, List.of(RIGHT), 1 << 10, 0L, new Symbol(4, "filter", Type.BINARY));
    Node filtered = new Node.KeyFilter(numbers(LEFT, 100), List.of(LEFT), keys);
    assertThat(rows(new StageId("job", 1, "abandoned"), filtered, 10)).isEqualTo(10);
    assertThat(rows(new StageId("job", 5, "next"), filtered, 20)).isEqualTo(20);
  }

  @Test
  void theTasksOfOneStageShareATable() {
    StageId stage = new StageId("job", 1, "plan");
    assertThat(rows(stage, JOIN, 10)).isEqualTo(10);
    assertThat(rows(stage, JOIN, 0)).as("without reading its input again").isEqualTo(10);
  }

  /** How many rows a task gives, if its copied input has so many numbers. */
  private long rows(StageId stage, Node root, int copied) {
    Deque<ByteBuffer> blocks = new ArrayDeque<>();
    run(
        new StageId(stage.job(), 0, stage.digest()),
        numbers(RIGHT, copied),
        blocks,
        (_, _, bytes, offset, length) ->
            blocks.add(ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length))));
    return run(stage, root, blocks, (_, _, _, _, _) -> {});
  }

  private long run(StageId stage, Node root, Deque<ByteBuffer> input, BlockSink output) {
    Split split = new Split(List.of(), List.of(new Slice(3, 0, 0, 1, 0, 1, true, 1)), 1, 1, null);
    Program program = new Program(root, new Sink.Single(List.of(), 0), Map.of());
    Work work =
        new Work(0, new RunId(stage, new Range(0, 1)), program, List.of(split), TaskKind.ORDINARY);
    BlockSource blocks =
        new BlockSource() {
          @Override
          public ByteBuffer next() {
            return input.poll();
          }

          @Override
          public void close() {}
        };
    try (TaskContext context = memory.openTask(dir)) {
      return worker.run(work, context, _ -> blocks, output, null, _ -> {}).rows();
    }
  }

  private static Node numbers(Symbol column, int count) {
    return new Node.Values(
        List.of(column),
        LongStream.range(0, count).mapToObj(i -> List.of(Literal.of(Type.BIGINT, i))).toList());
  }
}
