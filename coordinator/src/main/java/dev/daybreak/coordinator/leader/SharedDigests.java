package dev.daybreak.coordinator.leader;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.Replica;
import dev.daybreak.plan.stage.Sharing;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.wire.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names a shared stage by all that decides its runs, and by nothing that is one job's own. */
final class SharedDigests {
  private record Work(List<List<FilePiece>> pieces, List<List<Integer>> slices) {}

  private record Meaning(
      List<TableSchema> tables,
      List<Field> columns,
      String key,
      int buckets,
      int maxRange,
      List<Work> splits,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Replica replica) {}

  private SharedDigests() {}

  /** Null if the stage is not shared. */
  static @Nullable String of(Stage stage, Step step) {
    Remainder rest = step.remainder();
    if (rest == null
        || !(rest.shared().stages().get(stage.id()) instanceof Sharing.Source source)) {
      return null;
    }
    return Stored.digest(
        Codec.encode(
            new Meaning(
                List.copyOf(stage.program().tables().values()),
                source.rows().outputs().stream()
                    .map(column -> new Field(column.name(), column.type()))
                    .toList(),
                source.exchange().key(),
                stage.program().sink().buckets(),
                stage.maxRange(),
                stage.splits().stream().map(SharedDigests::work).toList(),
                stage.replica())));
  }

  private static Work work(Split split) {
    return new Work(
        split.parts().stream().map(Split.TablePart::pieces).toList(),
        split.slices().stream()
            .map(s -> List.of(s.fromBucket(), s.toBucket(), s.fromSplit(), s.toSplit()))
            .toList());
  }
}
