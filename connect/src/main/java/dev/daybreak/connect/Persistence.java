package dev.daybreak.connect;

import dev.daybreak.connect.plan.CachedFrames;
import dev.daybreak.connect.plan.PlanText;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.StorageLevel;
import org.apache.spark.connect.proto.ToDF;

/** {@code persist} and {@code cache}. Each such DataFrame is a cached view with a hidden name. */
record Persistence(Statements statements) {
  private static final int MAX_PERSISTED = 200;

  private static String viewOf(Relation relation) {
    return Views.HIDDEN + "cache_" + Long.toUnsignedString(relation.getCommon().getPlanId());
  }

  void persist(Relation relation, StorageLevel level) {
    Session.State state = statements.session.state();
    String view = viewOf(relation);
    if (state.persisted.containsKey(view)) {
      return;
    }
    if (state.persisted.size() >= MAX_PERSISTED) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "A session may persist %d DataFrames. Unpersist some.".formatted(MAX_PERSISTED));
    }
    Relation plan = new Preparation(statements).of(relation);
    // Its columns may share a name, which those of a view may not.
    List<String> names =
        IntStream.range(0, statements.schemaOf(plan).getStruct().getFieldsCount())
            .mapToObj(i -> "_" + i)
            .toList();
    String query =
        PlanText.query(
            Relation.newBuilder()
                .setToDf(ToDF.newBuilder().setInput(plan).addAllColumnNames(names))
                .build(),
            PlanText.Form.TABLE);
    statements.configure(
        Map.of(),
        "CREATE OR REPLACE TEMPORARY VIEW %s AS %s; CACHE LAZY TABLE %1$s".formatted(view, query),
        next -> {
          next.persisted.put(view, Base64.getEncoder().encodeToString(level.toByteArray()));
          next.views.put(view, new Views.View("", List.of()));
        });
  }

  /** The view stays while another may read it. */
  void unpersist(Relation relation) {
    Session.State state = statements.session.state();
    String view = viewOf(relation);
    if (state.persisted.containsKey(view)) {
      boolean isRead =
          state.views.values().stream().anyMatch(each -> each.keeps().contains(view))
              || state.persisted.size() > 1;
      statements.configure(
          Map.of(),
          (isRead ? "UNCACHE TABLE IF EXISTS " : "DROP VIEW IF EXISTS ") + view,
          next -> next.persisted.remove(view));
    }
  }

  StorageLevel levelOf(Relation relation) {
    return statements.session.state().persisted.get(viewOf(relation)) instanceof String level
        ? PlanText.parse(Base64.getDecoder().decode(level), StorageLevel.parser())
        : StorageLevel.newBuilder().setReplication(1).build();
  }

  /** The relation as a reader of its cache, if it has one that still means the same. */
  Relation reading(Relation relation) {
    Session.State state = statements.session.state();
    String view = viewOf(relation);
    return relation.getCommon().hasPlanId()
            && state.persisted.containsKey(view)
            && state.views.get(view) instanceof Views.View kept
            && kept.query() != null
        ? CachedFrames.reading(view, relation)
        : relation;
  }
}
