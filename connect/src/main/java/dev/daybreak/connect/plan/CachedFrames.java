package dev.daybreak.connect.plan;

import com.google.common.collect.Streams;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.syntax.Frames;
import dev.daybreak.sql.syntax.Source;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.CachedRemoteRelation;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Hint;
import org.apache.spark.connect.proto.Relation;

/** The DataFrames whose rows are those of a cached view. A persisted one names that in a hint. */
public final class CachedFrames {
  private static final String HINT = "daybreak.cached:";

  private CachedFrames() {}

  public static Relation reading(String view, Relation plan) {
    return Relation.newBuilder()
        .setCommon(plan.getCommon())
        .setHint(Hint.newBuilder().setName(HINT + view).setInput(plan))
        .build();
  }

  /** A checkpoint's id is the name of its view, and then its schema. */
  public static CachedRemoteRelation checkpoint(String view, DataType schema) {
    return CachedRemoteRelation.newBuilder()
        .setRelationId(view + ":" + PlanText.encode(schema))
        .build();
  }

  public static String viewOf(CachedRemoteRelation checkpoint) {
    return checkpoint.getRelationId().replaceFirst(":.*", "");
  }

  static Frame read(CachedRemoteRelation checkpoint, Steps steps) {
    Trees tree = steps.tree();
    var fields =
        PlanText.schemaIn(checkpoint.getRelationId().replaceFirst(".*:", ""))
            .getStruct()
            .getFieldsList();
    Frame rows =
        steps.fresh(
            tree.everything(new Source.Named(tree.at(), tree.name(viewOf(checkpoint)))), false);
    return rows.with(
        Streams.zip(
                rows.columns.stream(),
                fields.stream(),
                (column, field) ->
                    Attribute.fresh(column.place(), field.getName(), Nulls.of(field))
                        .described(field.getMetadata()))
            .toList());
  }

  /** The plan as its client has sent it. Binding that fills no cache. */
  public static Relation without(Relation plan) {
    return (Relation)
        Messages.rewrite(
            plan,
            part ->
                part instanceof Relation cached && cached.getHint().getName().startsWith(HINT)
                    ? cached.getHint().getInput()
                    : part);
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
