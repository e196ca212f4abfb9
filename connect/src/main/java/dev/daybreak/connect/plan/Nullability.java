package dev.daybreak.connect.plan;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Aliased;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Invocation;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Whether Spark's schema would say that a value may be null. In doubt it may. */
final class Nullability {
  private static final Pattern NEVER =
      Pattern.compile(
          "count|count_if|approx_count_distinct|array|map|struct|isnull|isnotnull|isnan|is .*|<=>|row_number|(dense_|percent_)?rank|ntile|cume_dist|current_.*|now|randn?|uuid|monotonically_increasing_id|x?x?hash(64)?|grouping(_id)?|concat_ws|(session_)?window");
  private static final Pattern ONLY_FROM_NULLS =
      Pattern.compile(
          "[-+*=<>]|<=|>=|and|or|not|upper|lower|[lr]?trim|length|concat|abs|initcap|[lr]pad|substr(ing)?|regexp_(replace|extract)|md5|base64"
              + "|year|quarter|month|day(of(month|week|year))?|weekofyear|hour|minute|second|datediff|date_(add|sub|format)|size");

  private Nullability() {}

  static Nulls of(Expression value, Frame input) {
    return switch (value) {
      case Aliased named -> of(named.value(), input);
      case Name name -> input.find(name).map(Attribute::nulls).orElse(Nulls.ANYWHERE);
      case Invocation call when !call.args().isEmpty() -> ofCall(call, input);
      default -> Nulls.of(mayBeNull(value, input));
    };
  }

  private static Nulls ofCall(Invocation call, Frame input) {
    List<Nulls> args = call.args().stream().map(arg -> of(arg, input)).toList();
    Nulls first = args.getFirst();
    Nulls any = args.stream().reduce(first, Nulls::or);
    return switch (call.name()) {
      case "collect_list", "collect_set", "array_agg" -> Nulls.of(false, first.withWhole(false));
      case "split", "sequence" -> Nulls.of(any.whole(), Nulls.of(false));
      case "array" -> Nulls.of(false, any);
      case "struct" ->
          new Nulls(
              false,
              call.args().stream().anyMatch(Expression.Star.class::isInstance) ? List.of() : args);
      case "named_struct" -> new Nulls(false, seconds(args));
      case "map" ->
          Nulls.of(false, seconds(args).stream().reduce(Nulls::or).orElse(Nulls.ANYWHERE));
      case "sort_array", "array_sort", "array_distinct", "filter" -> first;
      case "explode" -> first.part(0);
      case "coalesce", "nvl", "ifnull" -> any.withWhole(args.stream().allMatch(Nulls::whole));
      case String name when ONLY_FROM_NULLS.matcher(name).matches() -> Nulls.of(any.whole());
      case String name -> Nulls.of(!NEVER.matcher(name).matches());
    };
  }

  /** The values among names and values. */
  private static List<Nulls> seconds(List<Nulls> args) {
    return IntStream.range(0, args.size() / 2).mapToObj(i -> args.get(2 * i + 1)).toList();
  }

  private static boolean mayBeNull(Expression value, Frame input) {
    return switch (value) {
      case Expression.Null _ -> true;
      case Expression.Value constant -> constant.value() instanceof Literal.Null;
      case Expression.Constant _, Expression.Exists _ -> false;

      case Expression.Cast cast ->
          cast.lenient() || !keepsEveryValue(cast, input) || of(cast.value(), input).whole();
      case Expression.Case choice ->
          of(choice.otherwise(), input).whole()
              || choice.thens().stream().anyMatch(then -> of(then, input).whole());
      case Invocation call -> !NEVER.matcher(call.name()).matches();
      default -> true;
    };
  }

  private static boolean keepsEveryValue(Expression.Cast cast, Frame input) {
    Type from =
        switch (cast.value()) {
          case Expression.Value constant -> constant.value().type();
          case Expression.Numeral(var _, var digits) when digits.matches("-?\\d+[LSY]?") ->
              Type.BIGINT;
          case Name name -> input.find(name).map(input::typeOf).orElse(Type.VARCHAR);
          default -> Type.VARCHAR;
        };
    String to = cast.type().toString();
    return to.equals("STRING")
        || (to.matches("DOUBLE|FLOAT") && (from.integral() || from.floating()))
        || (to.matches("(BIG|SMALL|TINY)?INT|INTEGER|LONG|SHORT|BYTE") && from.integral());
  }
}
