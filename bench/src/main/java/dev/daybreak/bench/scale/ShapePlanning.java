package dev.daybreak.bench.scale;

import dev.daybreak.coordinator.leader.Planning;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.testkit.StandInPlanning;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Plans a {@link JobShape} in place of SQL. It is all that differs from a real coordinator. */
final class ShapePlanning extends StandInPlanning implements Planning {
  private static final long FILE_BYTES = 128 << 20;

  @Override
  public Step advance(
      Query query, Remainder remainder, Map<Integer, StageSummary> complete, PoolShape pool) {
    JobShape shape = shapeOf(query);
    int id = remainder.nextStage();
    if (id > 0) {
      StageSummary input = complete.get(id - 1);
      if (input == null) {
        return new Step(List.of(), remainder);
      }
      MadeUpSummaries.check(input, shape.splitsOf(id - 1));
    }
    if (id > shape.redistributions()) {
      return new Step(List.of(stage(shape, id, 1, UPLOAD)), null);
    }
    Sink sink = new Sink.Hash(List.of(), shape.bucketsOf(id));
    int splits = shape.splitsOf(id);
    var input =
        new Remainder.Input(
            id, List.of(), sink, splits, shape.maxRange(), splits, List.of(), false);
    long laterMicros =
        (long) (shape.redistributions() - id) * shape.reducers() * shape.splitMicros();
    return new Step(
        List.of(stage(shape, id, splits, sink)),
        new Remainder(NOTHING, List.of(input), laterMicros, id + 1, 0));
  }

  private static Stage stage(JobShape shape, int id, int count, Sink sink) {
    List<Split> splits = IntStream.range(0, count).mapToObj(i -> split(shape, id, i)).toList();
    return new Stage(id, "empty work", programOf(sink), splits, shape.maxRange(), count);
  }

  private static Split split(JobShape shape, int stage, int number) {
    if (stage == 0) {
      var part = new Split.TablePart(0, List.of(piece(number)));
      return new Split(List.of(part), List.of(), 1, shape.splitMicros(), null);
    }
    int width = Math.max(1, shape.bucketsOf(stage - 1) / shape.reducers());
    Slice slice =
        new Slice(
            0,
            stage - 1,
            number * width,
            (number + 1) * width,
            0,
            shape.splitsOf(stage - 1),
            false,
            1);
    return new Split(List.of(), List.of(slice), 1, shape.splitMicros(), null);
  }

  /** Nothing reads it, but it makes plans and messages as large as real ones. */
  private static FilePiece piece(int number) {
    String url = "s3://warehouse/events/day=%d/part-%08d.parquet".formatted(number / 1000, number);
    return new FilePiece(
        new PinnedFile(url, FILE_BYTES, "%032x".formatted(number * 0x9e3779b97f4a7c15L)),
        0,
        FILE_BYTES);
  }

  private static JobShape shapeOf(Query query) {
    return JobShape.parse(textOf(query));
  }
}
