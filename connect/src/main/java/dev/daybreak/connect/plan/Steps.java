package dev.daybreak.connect.plan;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Frames;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.SyntaxTrees;
import dev.daybreak.sql.syntax.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Expression.SortOrder;
import org.apache.spark.connect.proto.Expression.UnresolvedAttribute;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.SQL;
import org.apache.spark.connect.proto.WithRelations;
import org.jspecify.annotations.Nullable;

/**
 * Binds a plan's relations, each as one query over its inputs.
 *
 * @param references the relations that subqueries name by their ids
 * @param outer the columns of the step in which this plan is a subquery
 */
record Steps(
    Frames frames, Trees tree, Map<Long, Relation> references, @Nullable References outer) {

  /** A relation of one input, and the folded names that later filters and sorts may use. */
  private record Link(Relation relation, Set<String> wanted) {}

  /** A chain of steps is bound in a loop, since it may be long. */
  Frame bind(Relation last, Set<String> wantedLater) {
    Deque<Link> chain = new ArrayDeque<>();
    var aggregates = new LateAggregates(frames, tree);
    Relation first = aggregates.lifted(last);
    Set<String> wanted = wantedLater;
    for (; Messages.inputOf(first) instanceof Relation input; first = aggregates.lifted(input)) {
      chain.push(new Link(first, wanted));
      wanted = wantedOfInput(first, wanted);
    }
    Frame frame = start(first);
    for (Link link : chain) {
      frame =
          new PythonSteps(this)
              .once(link.relation, step(link.relation, frame, link.wanted))
              .known(link.relation.getCommon(), List.of(frame));
    }
    return frame;
  }

  /** As in Spark, a filter or a sort may use a column that a projection has left out. */
  private Set<String> wantedOfInput(Relation relation, Set<String> wanted) {
    Stream<org.apache.spark.connect.proto.Expression> own =
        switch (relation.getRelTypeCase()) {
          case FILTER -> Stream.of(relation.getFilter().getCondition());
          case SORT -> relation.getSort().getOrderList().stream().map(SortOrder::getChild);
          case PROJECT,
              DROP,
              WITH_COLUMNS,
              WITH_COLUMNS_RENAMED,
              TO_DF,
              LIMIT,
              OFFSET,
              HINT,
              REPARTITION,
              REPARTITION_BY_EXPRESSION,
              FILL_NA,
              DROP_NA,
              REPLACE,
              WITH_RELATIONS ->
              Stream.empty();
          default -> null;
        };
    return own == null
        ? Set.of()
        : Stream.concat(
                wanted.stream(),
                own.flatMap(
                        value -> SyntaxTrees.find(new Expressions(tree).item(value), Name.class))
                    .flatMap(name -> name.parts().stream())
                    .map(Names::fold))
            .collect(Collectors.toSet());
  }

  private Frame start(Relation relation) {
    var leaves = new Leaves(this);
    List<Frame> inputs = new ArrayList<>();
    Function<Relation, Frame> input =
        part -> {
          inputs.add(bind(part, Set.of()));
          return inputs.getLast();
        };
    Frame frame =
        switch (relation.getRelTypeCase()) {
          case READ ->
              LocalFrames.areUploaded(relation.getRead())
                  ? new LocalFrames(this).uploaded(relation.getRead())
                  : leaves.read(relation.getRead());
          case SQL -> leaves.sql(relation.getSql(), WithRelations.getDefaultInstance());
          case WITH_RELATIONS ->
              leaves.sql(
                  relation.getWithRelations().getRoot().getSql(), relation.getWithRelations());
          case LOCAL_RELATION -> new LocalFrames(this).of(relation.getLocalRelation());
          case CACHED_REMOTE_RELATION ->
              CachedFrames.read(relation.getCachedRemoteRelation(), this);
          case RANGE -> leaves.range(relation.getRange());
          case UNRESOLVED_TABLE_VALUED_FUNCTION ->
              leaves.generated(relation.getUnresolvedTableValuedFunction());
          case PROJECT -> step(relation, leaves.oneRow(), Set.of());
          case JOIN ->
              new Joins(this)
                  .join(
                      relation.getJoin(),
                      input.apply(relation.getJoin().getLeft()),
                      input.apply(relation.getJoin().getRight()));
          case LATERAL_JOIN ->
              new Joins(this)
                  .lateral(
                      relation.getLateralJoin(), input.apply(relation.getLateralJoin().getLeft()));
          case CO_GROUP_MAP ->
              new PythonSteps(this)
                  .cogroups(
                      relation.getCoGroupMap(),
                      input.apply(relation.getCoGroupMap().getInput()),
                      input.apply(relation.getCoGroupMap().getOther()));
          case SET_OP -> new SetOperations(this).of(relation.getSetOp(), input);
          default -> throw Messages.unsupported(relation.getRelTypeCase());
        };
    return new PythonSteps(this).once(relation, frame).known(relation.getCommon(), inputs);
  }

  private Frame step(Relation relation, Frame input, Set<String> wanted) {
    var columns =
        new Projections(this, numbersRows(relation) ? input.asStored(frames) : input, wanted);
    var rows = new Selections(this, input, wanted);
    Supplier<Selections> stored = () -> new Selections(this, input.asStored(frames), wanted);
    return switch (relation.getRelTypeCase()) {
      case PROJECT -> columns.project(relation.getProject());
      case WITH_COLUMNS -> columns.withColumns(relation.getWithColumns());
      case WITH_COLUMNS_RENAMED -> columns.rename(relation.getWithColumnsRenamed());
      case TO_DF -> columns.rename(relation.getToDf().getColumnNamesList());
      case TO_SCHEMA -> columns.to(relation.getToSchema().getSchema());
      case DROP -> columns.drop(relation.getDrop());
      case SUBQUERY_ALIAS ->
          input.with(
              input.shown().stream()
                  .map(column -> column.in(relation.getSubqueryAlias().getAlias()))
                  .toList());
      case MAP_PARTITIONS -> new PythonSteps(this).map(relation.getMapPartitions(), input);
      case GROUP_MAP -> new PythonSteps(this).groups(relation.getGroupMap(), input);
      case FILTER -> rows.filter(relation.getFilter());
      case SORT -> rows.sort(relation.getSort());
      case LIMIT -> stored.get().slice(null, tree.number(relation.getLimit().getLimit()));
      case OFFSET -> stored.get().slice(tree.number(relation.getOffset().getOffset()), null);
      case TAIL -> stored.get().tail(relation.getTail().getLimit());
      case DEDUPLICATE -> rows.distinct(relation.getDeduplicate());
      // For randomSplit, Spark sorts by all columns.
      case SAMPLE ->
          new Selections(
                  this,
                  input.reading(frames, _ -> relation.getSample().getDeterministicOrder(), true),
                  wanted)
              .sample(relation.getSample());
      case SAMPLE_BY -> rows.sample(relation.getSampleBy());
      case AGGREGATE -> new Groupings(this, input).aggregate(relation.getAggregate());
      case UNPIVOT -> new Groupings(this, input).unpivot(relation.getUnpivot());
      case FILL_NA -> columns.replacing(new MissingValues(tree, input).fill(relation.getFillNa()));
      case REPLACE ->
          columns.replacing(new MissingValues(tree, input).replace(relation.getReplace()));
      case DROP_NA -> rows.where(new MissingValues(tree, input).areFew(relation.getDropNa()));
      case SUMMARY, DESCRIBE, COV, CORR, APPROX_QUANTILE, FREQ_ITEMS ->
          new Statistics(this, input).of(relation);
      case HINT ->
          relation.getHint().getName().matches("(?i)repartition.*|rebalance")
              ? placed(input, relation.getHint().getParametersList())
              : CachedFrames.read(relation.getHint(), input, this);
      // These change no row of a batch.
      case REPARTITION, WITH_WATERMARK, WITH_RELATIONS -> input;
      case REPARTITION_BY_EXPRESSION ->
          placed(input, relation.getRepartitionByExpression().getPartitionExprsList());
      // The query of the metrics has none here. It reads all, and the action must get the same
      // rows.
      case COLLECT_METRICS ->
          input.reading(frames, _ -> true, relation.getCollectMetrics().getMetricsCount() == 0);
      default -> throw Messages.unsupported(relation.getRelTypeCase());
    };
  }

  private Frame placed(Frame input, List<org.apache.spark.connect.proto.Expression> keys) {
    List<String> names =
        keys.stream()
            .flatMap(
                key ->
                    Stream.concat(
                        Stream.of(key.getLiteral().getString()),
                        Messages.find(key, UnresolvedAttribute.class).stream()
                            .flatMap(name -> Trees.partsOf(name.getUnparsedIdentifier()).stream())))
            .toList();
    return input.reading(frames, column -> names.stream().anyMatch(column::isCalled), true);
  }

  /** Programs take Spark's ids, or row numbers in a constant order, for those of a file's lines. */
  private boolean numbersRows(Relation step) {
    return Stream.concat(
            step.getProject().getExpressionsList().stream(),
            step.getWithColumns().getAliasesList().stream().map(each -> each.getExpr()))
        .flatMap(value -> SyntaxTrees.find(new Expressions(tree).item(value), Invocation.class))
        .anyMatch(
            call ->
                call.name().equals("monotonically_increasing_id")
                    || (call.window() instanceof Window.Specification window
                        && window.partition().isEmpty()
                        && !window.order().isEmpty()
                        && window.order().stream()
                            .allMatch(key -> key.value() instanceof Expression.Constant)));
  }

  References referencesOf(boolean seesDropped, Frame... inputs) {
    return new References(tree, List.of(inputs), seesDropped, outer);
  }

  Expressions valuesOf(Frame... inputs) {
    return new Expressions(tree, referencesOf(false, inputs), this);
  }

  /** Binds a query all of whose columns are new. */
  Frame fresh(Query query, boolean local) {
    return Frame.of(frames.bind(query), local, tree);
  }

  Query subquery(long planId, References around) {
    if (!(references.get(planId) instanceof Relation plan)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "A subquery's plan is missing, or uses itself.");
    }
    Map<Long, Relation> others = new HashMap<>(references);
    others.remove(planId);
    return new Steps(frames, tree, others, outer).subquery(plan, around);
  }

  Query subquery(Relation plan, References around) {
    return new Query.Frame(
        tree.at(),
        List.of(),
        inner ->
            new Presentation(tree)
                .of(
                    new Steps(inner, tree, references, around).bind(plan, Set.of()),
                    PlanText.Form.TABLE));
  }
}
