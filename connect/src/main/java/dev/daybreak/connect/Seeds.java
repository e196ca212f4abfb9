package dev.daybreak.connect;

import com.google.common.hash.Hashing;
import com.google.protobuf.Message;
import dev.daybreak.connect.plan.Messages;
import dev.daybreak.sql.syntax.Expression.Aliased;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Parser;
import dev.daybreak.sql.syntax.SyntaxTrees;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.Expression.ExpressionString;
import org.apache.spark.connect.proto.Relation;

/**
 * Gives a seed to each {@code expr("uuid()")} or {@code expr("rand()")} of one step. The client
 * seeds only its own functions, and Spark the others once a DataFrame is analysed. So keys that are
 * made once are the same in each use of the DataFrame.
 */
final class Seeds {
  private static final Pattern DRAW = Pattern.compile("(?i)\\b(uuid|rand(?:om|n)?)\\s*\\(\\s*\\)");

  private final String step;
  private int draws;

  private Seeds(String step) {
    this.step = step;
  }

  static Relation givenTo(Relation step, String session) {
    if (!step.getCommon().hasPlanId()) {
      return step;
    }
    var seeds = new Seeds(session + " " + step.getCommon().getPlanId());
    Relation.Builder seeded = step.toBuilder();
    switch (step.getRelTypeCase()) {
      case WITH_COLUMNS ->
          seeded
              .getWithColumnsBuilder()
              .getAliasesBuilderList()
              .forEach(column -> column.setExpr(seeds.in(column.getExpr())));
      case FILTER ->
          seeded.getFilterBuilder().setCondition(seeds.in(step.getFilter().getCondition()));
      case SORT ->
          seeded
              .getSortBuilder()
              .getOrderBuilderList()
              .forEach(key -> key.setChild(seeds.in(key.getChild())));
      case PROJECT ->
          seeded
              .getProjectBuilder()
              .clearExpressions()
              .addAllExpressions(
                  step.getProject().getExpressionsList().stream().map(seeds::inItem).toList());
      default -> {}
    }
    return seeded.build();
  }

  /** The name of a column with no alias would show the seed. */
  private Expression inItem(Expression item) {
    String text = item.getExpressionString().getExpression();
    return item.hasAlias() || (DRAW.matcher(text).find() && Parser.item(text) instanceof Aliased)
        ? in(item)
        : item;
  }

  private Expression in(Expression value) {
    return (Expression) Messages.rewrite(value, this::seeded);
  }

  private Message seeded(Message part) {
    if (!(part instanceof ExpressionString sql) || !DRAW.matcher(sql.getExpression()).find()) {
      return part;
    }
    String text = sql.getExpression();
    Set<Integer> calls =
        SyntaxTrees.find(Parser.item(text), Invocation.class)
            .map(call -> call.at().offset())
            .collect(Collectors.toSet());
    return sql.toBuilder()
        .setExpression(
            DRAW.matcher(text)
                .replaceAll(
                    draw -> calls.contains(draw.start()) ? "$1(%dL)".formatted(next()) : "$0"))
        .build();
  }

  private long next() {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(step + " " + draws++).asLong() >>> 1;
  }
}
