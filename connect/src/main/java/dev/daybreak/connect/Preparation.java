package dev.daybreak.connect;

import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.connect.plan.Messages;
import dev.daybreak.connect.plan.PlanText;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Identifiers;
import dev.daybreak.sql.syntax.StatementText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.apache.spark.connect.proto.Aggregate;
import org.apache.spark.connect.proto.NAFill;
import org.apache.spark.connect.proto.Project;
import org.apache.spark.connect.proto.PythonUDF;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.RelationCommon;
import org.apache.spark.connect.proto.SQL;
import org.apache.spark.connect.proto.StatCrosstab;

/** Settles the parts of a plan that need the session's variables or the data itself. */
record Preparation(Statements statements) {
  private static final int MAX_PIVOT_VALUES = 4000;

  Relation of(Relation plan) {
    return (Relation)
        Messages.rewrite(
            plan,
            part ->
                switch (part) {
                  case RelationCommon common -> common.toBuilder().clearOrigin().build();
                  case org.apache.spark.connect.proto.Expression value ->
                      value.toBuilder().clearCommon().build();
                  case PythonUDF function -> new Uploads(statements).shortened(function);
                  case SQL sql -> SQL.newBuilder().setQuery(filled(sql)).build();
                  case Aggregate pivot
                      when pivot.hasPivot() && pivot.getPivot().getValuesCount() == 0 ->
                      withValues(pivot);
                  case Relation relation when relation.getRead().hasDataSource() ->
                      new Persistence(statements).reading(new FileReads(statements).of(relation));
                  case Relation relation when relation.hasChunkedCachedLocalRelation() ->
                      new Persistence(statements)
                          .reading(
                              relation.toBuilder()
                                  .setRead(
                                      new Uploads(statements)
                                          .readOf(relation.getChunkedCachedLocalRelation()))
                                  .build());
                  case Relation relation when relation.hasTranspose() ->
                      new Persistence(statements)
                          .reading(new Transposition(statements).of(relation));
                  case Relation relation when relation.hasCrosstab() -> crosstab(relation);
                  case Relation relation ->
                      new Persistence(statements)
                          .reading(Seeds.givenTo(relation, statements.session.id));
                  default -> part;
                });
  }

  /** The text with its variables and arguments in place. */
  String filled(SQL sql) {
    var text = new StatementText(sql.getQuery(), 1, 1);
    String query =
        (sql.getQuery().contains("${") ? text.filled(statements.settings(), Map.of()) : text).sql();
    List<String> values = new ArrayList<>();
    sql.getPosArgumentsList().forEach(value -> values.add(argument(value)));
    new TreeMap<>(sql.getNamedArgumentsMap())
        .forEach(
            (name, value) -> {
              if (name.matches("\\w+")) {
                values.add(argument(value) + " AS " + name);
              }
            });
    String whole =
        values.isEmpty()
            ? query
            : "EXECUTE IMMEDIATE %s USING %s".formatted(Sql.text(query), String.join(", ", values));
    return values.isEmpty()
        ? whole
        : Identifiers.fill(
                new StatementText(whole, 1, 1),
                Map.of(),
                _ -> Optional.empty(),
                Identifiers.Values.NONE)
            .sql();
  }

  private static String argument(org.apache.spark.connect.proto.Expression value) {
    return value.getLiteral().hasString()
        ? Sql.text(value.getLiteral().getString())
        : PlanText.value(value);
  }

  /** As in Spark, a job of its own finds the values. They are cast back from their text. */
  private Aggregate withValues(Aggregate pivot) {
    Relation axis =
        Relation.newBuilder()
            .setProject(
                Project.newBuilder()
                    .setInput(pivot.getInput())
                    .addExpressions(pivot.getPivot().getCol()))
            .build();
    var found =
        statements.ask(
            "SELECT CAST(v AS STRING) FROM (SELECT DISTINCT v FROM (%s) AS t(v)) ORDER BY v LIMIT %d"
                .formatted(PlanText.query(axis, PlanText.Form.TABLE), MAX_PIVOT_VALUES + 1));
    if (found.size() > MAX_PIVOT_VALUES) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "A pivot may have %d values at most.".formatted(MAX_PIVOT_VALUES));
    }
    var complete = pivot.toBuilder();
    for (var row : found) {
      var value = complete.getPivotBuilder().addValuesBuilder();
      if (row.getFirst() instanceof String text) {
        value.setString(text);
      } else {
        value.setNull(DataTypes.of(Type.UNTYPED));
      }
    }
    return complete.build();
  }

  private Relation crosstab(Relation relation) {
    StatCrosstab table = relation.getCrosstab();
    Function<String, org.apache.spark.connect.proto.Expression> label =
        name ->
            sql(
                "coalesce(CAST(%s AS STRING), 'null') AS %s"
                    .formatted(Sql.name(name), Sql.word(table.getCol1() + "_" + table.getCol2())));
    Aggregate counts =
        withValues(
            Aggregate.newBuilder()
                .setInput(table.getInput())
                .setGroupType(Aggregate.GroupType.GROUP_TYPE_PIVOT)
                .addGroupingExpressions(label.apply(table.getCol1()))
                .addAggregateExpressions(sql("count(1)"))
                .setPivot(Aggregate.Pivot.newBuilder().setCol(label.apply(table.getCol2())))
                .build());
    return relation.toBuilder()
        .setFillNa(
            NAFill.newBuilder()
                .setInput(Relation.newBuilder().setAggregate(counts))
                .addValues(
                    org.apache.spark.connect.proto.Expression.Literal.newBuilder().setLong(0)))
        .build();
  }

  private static org.apache.spark.connect.proto.Expression sql(String text) {
    return org.apache.spark.connect.proto.Expression.newBuilder()
        .setExpressionString(
            org.apache.spark.connect.proto.Expression.ExpressionString.newBuilder()
                .setExpression(text))
        .build();
  }
}
