package dev.daybreak.connect.plan;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.syntax.Frames;
import dev.daybreak.sql.syntax.Source;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Hint;
import org.apache.spark.connect.proto.Relation;

/** A persisted DataFrame travels as a hint, which names the view that has its rows. */
public final class CachedFrames {
  private static final String HINT = "daybreak.cached:";

  private CachedFrames() {}

  public static Relation reading(String view, Relation plan) {
    return Relation.newBuilder()
        .setCommon(plan.getCommon())
        .setHint(Hint.newBuilder().setName(HINT + view).setInput(plan))
        .build();
  }

  static Optional<Source> viewIn(Hint hint, Trees tree) {
    return hint.getName().startsWith(HINT)
        ? Optional.of(
            new Source.Named(tree.at(), tree.name(hint.getName().substring(HINT.length()))))
        : Optional.empty();
  }

  /** The plan itself is bound only for its columns, so that {@code df.x} still finds them. */
  static Frame read(Hint hint, Frame plan, Steps steps) {
    return viewIn(hint, steps.tree())
        .map(
            view -> {
              Frames.Rows rows = steps.frames().bind(steps.tree().everything(view));
              List<Attribute> shown = plan.shown();
              if (rows.fields().size() != shown.size()) {
                throw new JobException(
                    ErrorCode.INPUT_CHANGED,
                    "A persisted DataFrame now has other columns. Unpersist it.");
              }
              return new Frame(
                  rows,
                  IntStream.range(0, shown.size()).mapToObj(i -> shown.get(i).at(i)).toList(),
                  plan.local,
                  steps.tree());
            })
        .orElse(plan);
  }
}
