package dev.daybreak.sql.bind.names;

import com.google.common.collect.Streams;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.bind.Context;
import dev.daybreak.sql.bind.expression.ExprBinder;
import dev.daybreak.sql.bind.expression.PythonFunctions;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.scalar.Intervals;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.scalar.spark.SparkTypes;
import dev.daybreak.sql.syntax.DataFrames;
import dev.daybreak.sql.syntax.Expression;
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
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Operators;
import dev.daybreak.sql.syntax.OrderItem;
import dev.daybreak.sql.syntax.PythonCalls;
import dev.daybreak.sql.syntax.Syntax;
import dev.daybreak.sql.syntax.SyntaxTrees;
import dev.daybreak.sql.syntax.TypeName;
import dev.daybreak.sql.syntax.Window;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Names an output column that has no alias, as Spark does. */
public final class SparkColumnNames {
  /** Stands for a part whose spelling is not known. */
  private static final String UNKNOWN = "(unknown part)";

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

  private final java.util.function.Function<Name, List<String>> path;

  private final ExprBinder exprs;
  private final Dialect dialect;

  private SparkColumnNames(ExprBinder exprs, java.util.function.Function<Name, List<String>> path) {
    this.exprs = exprs;
    this.dialect = exprs.context.dialect;
    this.path = path;
  }

  /**
   * A cast keeps the name of a column, but not that of a field.
   *
   * @param exprs what has bound the node
   */
  public static String of(Expression node, ExprBinder exprs, List<Column> from) {
    Expression inner = node;
    if (node instanceof Invocation call && call.args().size() == 1 && CASTS.contains(call.name())) {
      inner = call.args().getFirst();
    }
    while (node instanceof Cast && inner instanceof Cast cast) {
      inner = cast.value();
    }
    var names = new SparkColumnNames(exprs, name -> withoutTable(name, from));
    String name =
        switch (inner) {
          case Name column
              when !names.isClock(column)
                  && (column.equals(node)
                      || (withoutTable(column, from).size() == 1
                          && names.variable(column).isEmpty())) ->
              column.last();
          case Member field
              when field.equals(node)
                  && field.owner() instanceof Invocation call
                  && call.name().equals("window") ->
              field.name();
          case Invocation call
              when call.equals(node)
                  && call.name().equals("from_json")
                  && names.typeOf(call).kind() == Type.Kind.MAP ->
              "entries";
          case Expression part when !names.lastKey(part).isEmpty() -> names.lastKey(part);
          default -> names.print(node);
        };
    if (name.contains(UNKNOWN)) {
      exprs.context.unknownNames.put(name, node);
    }
    return name;
  }

  /** Refuses an output column whose name in Spark is not known. */
  public static void requireKnown(List<String> names, Context context) {
    for (String name : names) {
      if (context.unknownNames.get(name) instanceof Expression node) {
        throw context.text.error(
            ErrorCode.NOT_SUPPORTED,
            node,
            "Spark's name for this column is not known. Give it one with AS.");
      }
    }
  }

  /** The parts of a name from its column on: {@code t.address.city} is {@code address.city}. */
  private static List<String> withoutTable(Name name, List<Column> from) {
    List<String> parts = name.parts();
    int column = parts.size() - 1;
    while (column > 0
        && Scope.EMPTY
            .nested(from)
            .matching(new Name(name.at(), parts.subList(0, column + 1)))
            .isEmpty()) {
      column--;
    }
    return parts.subList(column, parts.size());
  }

  private String printName(Name name) {
    List<String> parts = path.apply(name);
    String joined = String.join(".", parts);
    return parts.getFirst().equals(SparkCallNames.PARAMETER)
        ? joined
        : exprs.isOnlyAlias(name)
            ? "lateralAliasReference(" + joined + ")"
            : isClock(name)
                ? Names.fold(joined) + "()"
                : variable(name)
                    .map(
                        value ->
                            "variablereference(system.session.%s=%s)"
                                .formatted(Names.fold(joined), printConstant(value)))
                    .orElse(joined);
  }

  private boolean isClock(Name name) {
    return name.toString().matches("(?i)current_(date|timestamp|user)") && !exprs.isColumn(name);
  }

  private Optional<Expr> variable(Name name) {
    return exprs.isColumn(name) || exprs.isOnlyAlias(name)
        ? Optional.empty()
        : exprs.context.session.variable(Names.fold(name.toString()), exprs.context);
  }

  private String printConstant(Expr value) {
    if (Constants.fold(value) instanceof Literal.Null) {
      return "CAST(NULL AS %s)".formatted(printType(value.type()));
    }
    String text = textOf(value);
    return switch (value.type().kind()) {
      case VARCHAR -> "'" + text.replace("\\", "\\\\").replace("'", "\\'") + "'";
      case DATE, TIMESTAMP -> printType(value.type()) + " '" + text + "'";
      case TINYINT -> text + "Y";
      case SMALLINT -> text + "S";
      case BIGINT -> text + "L";
      case DECIMAL -> text + "BD";
      case DOUBLE -> text + "D";
      default -> text;
    };
  }

  private String printValue(Literal value) {
    return value instanceof Literal.Null
        ? "NULL"
        : value.type().moment()
            ? printConstant(value)
            : value.type().equals(Type.BINARY)
                ? "X'%s'".formatted(textOf(dialect.call("hex", List.of(value))))
                : textOf(value);
  }

  private boolean isVariantPath(Expression node) {
    return (node instanceof Member
            || (node instanceof Invocation call && call.name().equals(Operators.SUBSCRIPT)))
        && SparkTypes.name(typeOf((Expression) SyntaxTrees.children(node).getFirst()))
            .equals("variant");
  }

  private String printPath(Expression path) {
    return !isVariantPath(path)
        ? print(path) + ", $"
        : path instanceof Invocation step
            ? (step.args().getLast() instanceof Text ? "%s['%s']" : "%s[%s]")
                .formatted(printPath(step.args().getFirst()), print(step.args().getLast()))
            : printPath(((Member) path).owner()) + "." + lastKey(path);
  }

  private String lastKey(Expression path) {
    return !isVariantPath(path)
        ? ""
        : path instanceof Invocation step
            ? step.args().getLast() instanceof Text key
                ? key.value()
                : lastKey(step.args().getFirst())
            : ((Member) path).name();
  }

  /** The columns of this query that a subquery uses. */
  private String printOuterColumns(Syntax subquery) {
    return SyntaxTrees.find(subquery, Name.class)
        .filter(exprs::isColumn)
        .map(Name::last)
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private String print(Expression node) {
    return switch (node) {
      case Expression part when isVariantPath(part) ->
          "variant_get("
              + printPath(part)
              + ")"
              + (lastKey(part).isEmpty() ? "" : " AS " + lastKey(part));
      case Name name -> printName(name);
      case Cast cast when cast.literal() ->
          "%s '%s'".formatted(printType(dialect.type(cast.type())), textOf(literal(cast)));
      case Cast cast when !(cast.type() instanceof TypeName.Simple) -> print(cast.value());
      case Text text -> text.value();
      case Expression.Value constant -> printValue(constant.value());
      case Numeral number -> textOf(dialect.number(number.written()));
      case Truth truth -> Boolean.toString(truth.value());
      case Null _ -> "NULL";
      case Row row -> printRow(row);
      case Case choice ->
          Streams.zip(
                  choice.conditions().stream(),
                  choice.thens().stream(),
                  (when, then) -> " WHEN %s THEN %s".formatted(print(when), print(then)))
              .collect(
                  Collectors.joining(
                      "",
                      "CASE",
                      startTogether(choice.otherwise(), choice)
                          ? " END"
                          : " ELSE " + print(choice.otherwise()) + " END"));
      case Cast cast ->
          "%s(%s AS %s)"
              .formatted(
                  cast.lenient() ? "TRY_CAST" : "CAST",
                  print(cast.value()),
                  cast.isToMonths() ? cast.type() : printType(dialect.type(cast.type())));
      case Member member -> print(member.owner()) + "." + member.name();
      case Aliased item -> print(item.value()) + " AS " + item.name();
      case AliasedColumns item -> print(item.generator());
      case NamedArgument _ -> UNKNOWN;
      case In in ->
          negated(
              in.negated(),
              "(%s IN (%s))"
                  .formatted(
                      print(in.value()),
                      in.among() instanceof Row row
                          ? print(row.items())
                          : "listquery" + printOuterColumns(in.among())));
      case Invocation call -> call.isOperator() ? printOperator(call) : printFunction(call);
      case Subquery _ -> "scalarsubquery" + printOuterColumns(node);
      case Exists _ -> "exists" + printOuterColumns(node);
      case LikeAny test ->
          (test.operator().startsWith("not") ? "not" : "")
              + (test.all() ? "likeall" : "likeany")
              + (test.operator().endsWith("ilike") ? "(lower(%s))" : "(%s)")
                  .formatted(print(test.value()));
      case Expression.Lambda lambda ->
          "lambdafunction(%s%s)"
              .formatted(
                  new SparkColumnNames(
                          exprs,
                          name ->
                              lambda.parameters().contains(name.parts().getFirst())
                                  ? Nodes.concat(
                                      List.of(SparkCallNames.PARAMETER),
                                      name.parts().subList(1, name.parts().size()))
                                  : path.apply(name))
                      .print(lambda.body()),
                  (", " + SparkCallNames.PARAMETER).repeat(lambda.parameters().size()));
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
      case Operators.SUBSCRIPT ->
          typeOf(call.args().getFirst()).kind() == Type.Kind.STRUCT
                  || (typeOf(call.args().getFirst()).kind() == Type.Kind.ARRAY
                      && call.args().getLast() instanceof Text
                      && typeOf(call.args().getFirst()).element().kind() == Type.Kind.STRUCT)
              ? String.join(".", args)
              : args.getFirst() + "[" + args.getLast() + "]";
      case "is true", "is false", "is not true", "is not false" ->
          negated(
              word.contains("NOT"),
              "(%s <=> %b)".formatted(args.getFirst(), word.endsWith("TRUE")));
      case "<>" -> negated(true, "(" + String.join(" = ", args) + ")");
      case "like" -> negated(not, SparkCallNames.of("like", args));
      case "rlike" -> negated(not, "RLIKE(" + String.join(", ", args) + ")");
      case "ilike" -> negated(not, SparkCallNames.of("ilike", args));
      case "is distinct from", "is not distinct from" ->
          negated(!word.contains("NOT"), "(" + String.join(" <=> ", args) + ")");
      case "<", "<=", ">", ">=" ->
          "(%s %s %s)".formatted(printCompared(call, args, 0), word, printCompared(call, args, 1));
      case "~" -> word + args.getFirst();
      case "between" -> negated(not, "between(" + String.join(", ", args) + ")");
      case "*" ->
          "("
              + String.join(
                  " * ", typeOf(call.args().getLast()).interval() ? args.reversed() : args)
              + ")";
      case "div" -> "(" + String.join(" div ", args) + ")";
      case "||" -> args.stream().collect(Collectors.joining(", ", "concat(", ")"));

      case String sign when sign.matches("[-+]") && args.size() == 2 ->
          startTogether(call, call.args().getLast()) ? printInterval(call) : printSum(call, args);
      case String _ when args.size() > 1 ->
          args.stream()
              .reduce((left, right) -> "(%s %s %s)".formatted(left, word, right))
              .orElseThrow();
      default ->
          word.startsWith("IS ")
              ? "(%s %s)".formatted(args.getFirst(), word.replace("UNKNOWN", "NULL"))
              : "(%s %s)".formatted(word, args.getFirst());
    };
  }

  private String printFunction(Invocation call) {
    String name = call.name();
    if (name.equals(Operators.INTERVAL_FUNCTION)) {
      return printInterval(call);
    }
    if (name.equals(DataFrames.UPDATE_FIELDS)) {
      return call.args().stream()
          .map(
              arg ->
                  !(arg instanceof Row edit)
                      ? print(arg)
                      : edit.items().size() == 1
                          ? "dropfield()"
                          : "WithField(" + print(edit.items().getLast()) + ")")
          .collect(Collectors.joining(", ", "update_fields(", ")"));
    }
    if (name.equals(PythonCalls.CALL) && call.args().getFirst() instanceof Text function) {
      return call.args().stream()
          .skip(2)
          .map(
              arg ->
                  arg instanceof NamedArgument named
                      ? named.name() + " => " + print(named.value())
                      : print(arg))
          .collect(Collectors.joining(", ", function.value() + "(", ")"));
    }
    if (new PythonFunctions(exprs.context).spellingOf(name).orElse(null) instanceof String spelt) {
      return call.args().stream()
          .map(this::print)
          .collect(Collectors.joining(", ", spelt + "(", ")"));
    }
    if (name.equals("unhex") && isWritten(call, "X")) {
      return "X'%s'".formatted(textOf(dialect.call("hex", List.of(literal(call)))));
    }
    List<String> args =
        call.args().stream()
            // The reader adds the separator of a listagg, at the call's own position.
            .filter(
                arg ->
                    !(arg instanceof Text
                        && name.matches("listagg|string_agg")
                        && startTogether(arg, call)))
            .map(
                arg ->
                    print(
                        call.args().size() == 1 && arg instanceof NamedArgument only
                            ? only.value()
                            : arg))
            .toList();
    String within =
        call.order().isEmpty()
            ? ""
            : " WITHIN GROUP (ORDER BY %s)"
                .formatted(
                    name.equals("mode")
                        ? print(call.order().getFirst().value())
                            + (call.order().getFirst().descending() ? "" : " DESC")
                        : printOrder(call.order(), name.endsWith("agg")));
    String printed =
        switch (name) {
          case "window" -> name;
          case "shuffle" -> SparkCallNames.of(name, args.subList(0, 1));
          case SparkDialect.PRODUCT -> SparkCallNames.of("product", args);
          case "string_agg" -> SparkCallNames.of(call.order().isEmpty() ? name : "listagg", args);
          case "first_value", "last_value" ->
              SparkCallNames.of(call.ignoreNulls() ? name.replace("_value", "") : name, args);
          case "nth_value" ->
              SparkCallNames.of(name, args) + (call.ignoreNulls() ? " ignore nulls" : "");
          case String _ when CASTS.contains(name) -> String.join(", ", args);
          case String _ when name.equals("to_char") && typeOf(call.args().getFirst()).string() ->
              args.getLast().matches("(?i)utf-8")
                  ? SparkCallNames.of("decode", args)
                  : SparkCallNames.of(Names.fold(args.getLast()), args.subList(0, 1));
          case "to_varchar" ->
              args.getLast().equals("utf-8")
                  ? name + "(" + String.join(", ", args) + ")"
                  : SparkCallNames.of(name, args, typeOf(call.args().getFirst()));
          case "position" ->
              SparkCallNames.of(
                  args.size() == 2 && follows(call.args().getLast(), "IN") ? "locate" : name, args);
          case "substr" ->
              SparkCallNames.of(follows(call.args().get(1), "FROM") ? "substring" : name, args);
          case "mode" ->
              args.size() == 2 && args.getLast().equals("true")
                  ? "mode() WITHIN GROUP (ORDER BY %s DESC)".formatted(args.getFirst())
                  : SparkCallNames.of(name, args);
          default ->
              SparkCallNames.of(
                  name, args, args.isEmpty() ? Type.UNTYPED : typeOf(call.args().getFirst()));
        };
    return (call.distinct() ? printed.replaceFirst("\\(", "(DISTINCT ") : printed)
        + within
        + (call.filter() == null ? "" : " FILTER (WHERE " + print(call.filter()) + ")")
        + (call.window() == null ? "" : " OVER (" + printWindow(call) + ")");
  }

  /** The reader makes a sum of {@code INTERVAL 1 DAY 2 HOURS}. */
  private String printInterval(Invocation literal) {
    Expr value = literal(literal);
    if (!Intervals.hasMonths(value)) {
      return textOf(value);
    }
    String words =
        Names.fold(
            SyntaxTrees.find(literal, Text.class).map(Text::value).collect(Collectors.joining()));
    long months = Literals.whole(Intervals.monthsOf(value), "An interval");
    return !words.contains("year")
        ? "INTERVAL '%d' MONTH".formatted(months)
        : !words.contains("month")
            ? "INTERVAL '%d' YEAR".formatted(months / 12)
            : "INTERVAL '%s%d-%d' YEAR TO MONTH"
                .formatted(months < 0 ? "-" : "", Math.abs(months / 12), Math.abs(months % 12));
  }

  /** Spark has functions of their own for sums of times. */
  private String printSum(Invocation call, List<String> args) {
    boolean adds = call.name().equals("+");
    List<Expression> terms = call.args();
    boolean swaps = adds && !typeOf(terms.getFirst()).moment() && typeOf(terms.getLast()).moment();
    Type from = typeOf(terms.get(swaps ? 1 : 0));
    Expr step = valueOf(terms.get(swaps ? 0 : 1));
    String form =
        from.equals(Type.DATE) && step.type().integral()
            ? (adds ? "date_add(%s, %s)" : "date_sub(%s, %s)")
            : from.interval() || !step.type().interval()
                ? "(%s %3$s %s)"
                : from.equals(Type.DATE)
                        && step.type().equals(Type.DAY_INTERVAL)
                        && !Intervals.hasMonths(step)
                    ? (adds
                        ? "date_add(%s, extractansiintervaldays(%s))"
                        : "date_add(%s, (- extractansiintervaldays(%s)))")
                    : "%s %3$s %s";
    return form.formatted(args.get(swaps ? 1 : 0), args.get(swaps ? 0 : 1), call.name());
  }

  /** Spark turns {@code n > 1.5} into {@code n > 1}. */
  private String printCompared(Invocation call, List<String> args, int side) {
    Expression node = call.args().get(side);
    Expression other = call.args().get(1 - side);
    return node instanceof Numeral
            && typeOf(node).heldAsDecimal()
            && typeOf(other).integral()
            && !(other instanceof Null)
        ? new BigDecimal(args.get(side))
            .setScale(
                0,
                call.name().matches(">|<=") == (side == 1)
                    ? RoundingMode.FLOOR
                    : RoundingMode.CEILING)
            .toString()
        : args.get(side);
  }

  private String printOrder(List<OrderItem> keys, boolean inFull) {
    return keys.stream()
        .map(
            key ->
                print(key.value())
                    + (key.descending() ? " DESC" : inFull ? " ASC" : "")
                    + (!inFull ? "" : key.nullsFirst() ? " NULLS FIRST" : " NULLS LAST"))
        .collect(Collectors.joining(", "));
  }

  private static String printType(Type type) {
    return SparkTypes.name(type).toUpperCase(Locale.ROOT);
  }

  private String printRow(Row row) {
    return Streams.zip(
            typeOf(row).children().stream(),
            row.items().stream(),
            (field, item) -> field.name() + ", " + print(item))
        .collect(Collectors.joining(", ", "named_struct(", ")"));
  }

  private Expr valueOf(Expression node) {
    return exprs.context.boundParts.getOrDefault(node, Literals.NULL);
  }

  private Expr literal(Expression node) {
    return exprs.context.boundParts.get(node) instanceof Expr known
        ? known
        : exprs.bindOperand(node);
  }

  private Type typeOf(Expression node) {
    return valueOf(node).type();
  }

  private String textOf(Expr constant) {
    return Constants.fold(
                new SparkDialect(false, ((SparkDialect) dialect).zone())
                    .cast(Function.CAST, constant, Type.VARCHAR))
            instanceof Literal.Text text
        ? text.value()
        : "NULL";
  }

  /** The tree does not keep which of two spellings was used. */
  private boolean isWritten(Expression node, String word) {
    return exprs.context.text.sql().regionMatches(true, node.at().offset(), word, 0, word.length());
  }

  private boolean follows(Expression node, String word) {
    String sql = exprs.context.text.sql();
    return Names.fold(sql.substring(0, Math.min(node.at().offset(), sql.length())))
        .stripTrailing()
        .endsWith(Names.fold(word));
  }

  private static boolean startTogether(Expression a, Expression b) {
    return a.at().offset() == b.at().offset();
  }

  private String printWindow(Invocation call) {
    if (!(exprs.windowBinder.written(call.window()) instanceof Window.Specification window)) {
      return "";
    }
    String order = printOrder(window.order(), true);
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
