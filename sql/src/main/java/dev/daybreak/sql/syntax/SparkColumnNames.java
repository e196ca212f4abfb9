package dev.daybreak.sql.syntax;

import com.google.common.collect.Streams;
import dev.daybreak.plan.Nodes;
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
import java.util.regex.Pattern;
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
          Map.entry("from_unixtime/1", ", yyyy-MM-dd HH:mm:ss"),
          Map.entry("unix_timestamp/1", ", yyyy-MM-dd HH:mm:ss"),
          Map.entry("months_between/2", ", true"),
          Map.entry("lpad/2", ",  "),
          Map.entry("rpad/2", ",  "),
          Map.entry("replace/2", ", "),
          Map.entry("locate/2", ", 1"),
          Map.entry("overlay/3", ", -1"),
          Map.entry("regexp_instr/2", ", 0"),
          Map.entry("regexp_extract_all/2", ", 1"),
          Map.entry("str_to_map/1", ", ,, :"),
          Map.entry("listagg/1", ", NULL"),
          Map.entry("string_agg/1", ", NULL"),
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

  private static final Pattern IN_CAPITALS =
      Pattern.compile(
          "a?(sin|cos|tan)h?|atan2|cot|sec|csc|ceil|floor|power|log(2|10|1p)?|exp(m1)?|sqrt|cbrt|hypot|degrees|radians|signum|e|pi"
              + "|(dense_|percent_)?rank|rlike|regexp(_like)?");

  /** Spark prints only their first argument. */
  private static final Pattern HIDE_OPTIONS =
      Pattern.compile("(first|last)(_value)?|any_value|(from|to)_(json|csv)");

  private static final Map<String, String> SYNONYMS =
      Map.of(
          "array_agg",
          "collect_list",
          "dateadd",
          "date_add",
          "curdate",
          "current_date",
          "current_database",
          "current_schema");
  private static final String PARAMETER = "namedlambdavariable()";

  private final java.util.function.Function<Name, List<String>> path;

  private SparkColumnNames(java.util.function.Function<Name, List<String>> path) {
    this.path = path;
  }

  /**
   * A cast keeps the name of a column, but not that of a field.
   *
   * @param path gives a name's column, and then its fields
   */
  public static String of(Expression node, java.util.function.Function<Name, List<String>> path) {
    Expression inner = node;
    while (inner instanceof Cast
        || (inner instanceof Invocation call
            && call.args().size() == 1
            && CASTS.contains(call.name()))) {
      inner = (Expression) SyntaxTrees.children(inner).getFirst();
    }
    return inner instanceof Name name && (inner.equals(node) || path.apply(name).size() == 1)
        ? name.last().replaceFirst("^current_(date|timestamp)$", "$0()")
        : node instanceof Member field
                && field.owner() instanceof Invocation call
                && call.name().equals("window")
            ? field.name()
            : new SparkColumnNames(path).print(node);
  }

  private String print(Expression node) {
    return switch (node) {
      case Name name -> String.join(".", path.apply(name));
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
                  cast.type()
                      .toString()
                      .replace(", ", ",")
                      .replace("LONG", "BIGINT")
                      .replace("INTEGER", "INT")
                      .replaceFirst("^DECIMAL$", "$0(10,0)"));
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
      case Expression.Lambda lambda ->
          "lambdafunction(%s%s)"
              .formatted(
                  new SparkColumnNames(
                          name ->
                              lambda.parameters().contains(name.parts().getFirst())
                                  ? Nodes.concat(
                                      List.of(PARAMETER),
                                      name.parts().subList(1, name.parts().size()))
                                  : path.apply(name))
                      .print(lambda.body()),
                  (", " + PARAMETER).repeat(lambda.parameters().size()));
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
      case "ilike" -> negated(not, "ilike(" + String.join(", ", args) + ")");
      case "is distinct from", "is not distinct from" ->
          negated(!word.contains("NOT"), "(" + String.join(" <=> ", args) + ")");
      case "~" -> word + args.getFirst();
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
    if (call.name().matches("extract|datepart") && call.args().size() == 2) {
      return "%s(%s FROM %s)"
          .formatted(call.name(), print(call.args().getFirst()), print(call.args().getLast()));
    }
    if (CASTS.contains(call.name())) {
      return print(call.args());
    }
    return (IN_CAPITALS.matcher(call.name()).matches()
            ? call.name().toUpperCase(Locale.ROOT)
            : SYNONYMS.getOrDefault(call.name(), call.name()))
        + "("
        + (call.distinct() ? "DISTINCT " : "")
        + print(
            HIDE_OPTIONS.matcher(call.name()).matches()
                ? call.args().stream().limit(1).toList()
                : call.args())
        + DEFAULTS.getOrDefault(call.name() + "/" + call.args().size(), "")
        + ")"
        + (call.filter() == null ? "" : " FILTER (WHERE " + print(call.filter()) + ")")
        + (call.window() == null ? "" : " OVER (" + printWindow(call) + ")");
  }

  private String printWindow(Invocation call) {
    if (!(call.window() instanceof Window.Specification window)) {
      return "";
    }
    String order =
        window.order().stream()
            .map(
                key ->
                    print(key.value())
                        + (key.descending() ? " DESC" : " ASC")
                        + (key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
            .collect(Collectors.joining(", "));
    return (window.partition().isEmpty() ? "" : "PARTITION BY " + print(window.partition()) + " ")
        + (order.isEmpty() ? "" : "ORDER BY " + order + " ")
        + (window.frame() instanceof Window.Frame(var rows, var start, var end)
            ? "%s BETWEEN %s AND %s"
                .formatted(rows ? "ROWS" : "RANGE", printBound(start), printBound(end))
            : impliedFrame(call, !order.isEmpty()));
  }

  private String printBound(Window.Bound bound) {
    return (bound.offset() == null ? "" : print(bound.offset()) + " ")
        + bound.side().name().replace('_', ' ');
  }

  private String impliedFrame(Invocation call, boolean ordered) {
    if (call.name().matches("lag|lead")) {
      return "ROWS BETWEEN %1$s FOLLOWING AND %1$s FOLLOWING"
          .formatted(
              (call.name().equals("lag") ? "-" : "")
                  + (call.args().size() < 2 ? "1" : print(call.args().get(1))));
    }
    return !ordered
        ? "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
        : (call.name().matches(".*rank|row_number|ntile") ? "ROWS" : "RANGE")
            + " BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW";
  }
}
