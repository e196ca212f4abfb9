package dev.daybreak.sql.syntax;

import com.google.common.collect.Streams;
import dev.daybreak.sql.syntax.Expression.Aliased;
import dev.daybreak.sql.syntax.Expression.AliasedColumns;
import dev.daybreak.sql.syntax.Expression.Case;
import dev.daybreak.sql.syntax.Expression.Cast;
import dev.daybreak.sql.syntax.Expression.EveryColumn;
import dev.daybreak.sql.syntax.Expression.Exists;
import dev.daybreak.sql.syntax.Expression.In;
import dev.daybreak.sql.syntax.Expression.LikeAny;
import dev.daybreak.sql.syntax.Expression.Member;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.NamedArgument;
import dev.daybreak.sql.syntax.Expression.Null;
import dev.daybreak.sql.syntax.Expression.Numeral;
import dev.daybreak.sql.syntax.Expression.Quantified;
import dev.daybreak.sql.syntax.Expression.Row;
import dev.daybreak.sql.syntax.Expression.Star;
import dev.daybreak.sql.syntax.Expression.Subquery;
import dev.daybreak.sql.syntax.Expression.Text;
import dev.daybreak.sql.syntax.Expression.Truth;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Names an output column that has no alias, as Spark does for the everyday expressions. */
public final class SparkColumnNames {
  /** By a function's name and number of arguments, the defaults that Spark prints after them. */
  private static final Map<String, String> DEFAULTS =
      Map.ofEntries(
          Map.entry("count/0", "1"),
          Map.entry("round/1", ", 0"),
          Map.entry("bround/1", ", 0"),
          Map.entry("substr/2", ", 2147483647"),
          Map.entry("substring/2", ", 2147483647"),
          Map.entry("split/2", ", -1"),
          Map.entry("regexp_extract/2", ", 1"),
          Map.entry("regexp_replace/3", ", 1"),
          Map.entry("sort_array/1", ", true"),
          Map.entry("lag/1", ", 1, NULL"),
          Map.entry("lead/1", ", 1, NULL"),
          Map.entry("lag/2", ", NULL"),
          Map.entry("lead/2", ", NULL"),
          Map.entry("percentile/2", ", 1"),
          Map.entry("percentile_approx/2", ", 10000"));

  private static final Set<String> CASTS =
      Set.of(
          "boolean",
          "tinyint",
          "smallint",
          "int",
          "bigint",
          "float",
          "double",
          "decimal",
          "string",
          "binary",
          "date",
          "timestamp");

  private final Predicate<Name> isColumn;

  private SparkColumnNames(Predicate<Name> isColumn) {
    this.isColumn = isColumn;
  }

  /** A cast keeps the name of a column, but not that of a field. */
  public static String of(Expression node, Predicate<Name> isColumn) {
    Expression inner = node;
    while (inner instanceof Cast
        || (inner instanceof Invocation call
            && call.args().size() == 1
            && CASTS.contains(call.name()))) {
      inner = (Expression) SyntaxTrees.children(inner).getFirst();
    }
    return inner instanceof Name name && (inner.equals(node) || isColumn.test(name))
        ? name.last()
        : node instanceof Member field
                && field.owner() instanceof Invocation call
                && call.name().equals("window")
            ? field.name()
            : new SparkColumnNames(isColumn).print(node);
  }

  private String print(Expression node) {
    return switch (node) {
      case Name name -> isColumn.test(name) ? name.last() : name.toString();
      case Cast cast when cast.literal() -> "%s '%s'".formatted(cast.type(), print(cast.value()));
      case Text text -> text.value();
      case Numeral number -> number.written().replaceFirst("[A-Za-z]+$", "");
      case Truth truth -> Boolean.toString(truth.value());
      case Null _ -> "NULL";
      case Row row -> "struct(" + print(row.items()) + ")";
      case Case choice ->
          Streams.zip(
                  choice.conditions().stream(),
                  choice.thens().stream(),
                  (when, then) -> " WHEN %s THEN %s".formatted(print(when), print(then)))
              .collect(
                  Collectors.joining(
                      "",
                      "CASE",
                      choice.otherwise() instanceof Null
                          ? " END"
                          : " ELSE " + print(choice.otherwise()) + " END"));
      case Cast cast ->
          "%s(%s AS %s)"
              .formatted(
                  cast.lenient() ? "TRY_CAST" : "CAST",
                  print(cast.value()),
                  cast.type().toString().replace(", ", ","));
      case Member member -> print(member.owner()) + "." + member.name();
      case Aliased item -> print(item.value()) + " AS " + item.name();
      case AliasedColumns item -> print(item.generator());
      case NamedArgument argument -> print(argument.value());
      case In in ->
          negated(
              in.negated(),
              "(%s IN (%s))"
                  .formatted(
                      print(in.value()),
                      in.among() instanceof Row row ? print(row.items()) : "listquery()"));
      case Invocation call -> call.isOperator() ? printOperator(call) : printFunction(call);
      case Subquery _ -> "scalarsubquery()";
      case Exists _ -> "exists()";
      case LikeAny test -> (test.all() ? "likeall(" : "likeany(") + print(test.value()) + ")";
      case Expression.Lambda lambda -> "lambdafunction(" + print(lambda.body()) + ")";
      case Star _, EveryColumn _, Quantified _ -> "*";
    };
  }

  private String print(List<Expression> nodes) {
    return nodes.stream().map(this::print).collect(Collectors.joining(", "));
  }

  private static String negated(boolean negated, String test) {
    return negated ? "(NOT " + test + ")" : test;
  }

  private String printOperator(Invocation call) {
    String word = call.name().toUpperCase(Locale.ROOT);
    List<String> args = call.args().stream().map(this::print).toList();
    boolean not = word.startsWith("NOT ");
    return switch (call.name().replaceFirst("^not ", "")) {
      case Operators.SUBSCRIPT -> args.getFirst() + "[" + args.getLast() + "]";
      case "<>" -> negated(true, "(" + String.join(" = ", args) + ")");
      case "like" -> negated(not, String.join(" LIKE ", args));
      case "rlike" -> negated(not, "RLIKE(" + String.join(", ", args) + ")");
      case "between" -> negated(not, "between(" + String.join(", ", args) + ")");
      case "div" -> "(" + String.join(" div ", args) + ")";
      case "||" -> args.stream().collect(Collectors.joining(", ", "concat(", ")"));
      case String _ when args.size() > 1 ->
          args.stream()
              .reduce((left, right) -> "(%s %s %s)".formatted(left, word, right))
              .orElseThrow();
      default ->
          word.startsWith("IS ")
              ? "(%s %s)".formatted(args.getFirst(), word)
              : "(%s %s)".formatted(word, args.getFirst());
    };
  }

  private String printFunction(Invocation call) {
    if (call.name().equals("window")) {
      return call.name();
    }
    if (call.name().equals("if")) {
      return "(IF(" + print(call.args()) + "))";
    }
    return call.name()
        + "("
        + (call.distinct() ? "DISTINCT " : "")
        + print(call.args())
        + DEFAULTS.getOrDefault(call.name() + "/" + call.args().size(), "")
        + ")"
        + (call.filter() == null ? "" : " FILTER (WHERE " + print(call.filter()) + ")")
        + (call.window() == null ? "" : " OVER ()");
  }
}
