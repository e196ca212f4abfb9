package dev.daybreak.sql.syntax;

import dev.daybreak.plan.Literal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value as it is written. Parentheses leave no trace. */
public sealed interface Expression extends GroupingItem
    permits Invocation,
        Expression.Name,
        Expression.Star,
        Expression.EveryColumn,
        Expression.Constant,
        Expression.Cast,
        Expression.Case,
        Expression.Row,
        Expression.Member,
        Expression.Lambda,
        Expression.Aliased,
        Expression.AliasedColumns,
        Expression.NamedArgument,
        Expression.Subquery,
        Expression.Exists,
        Expression.In,
        Expression.Quantified,
        Expression.LikeAny {
  /**
   * A name with any dots, such as {@code t.address.city}. Only the binder can tell its parts apart.
   */
  record Name(Position at, List<String> parts) implements Expression {
    public Name(Position at, String name) {
      this(at, List.of(name));
    }

    public boolean isSimple() {
      return parts.size() == 1;
    }

    public String last() {
      return parts.getLast();
    }

    /** What stands before the last dot, or nothing. */
    public String qualifier() {
      return String.join(".", parts.subList(0, parts.size() - 1));
    }

    @Override
    public String toString() {
      return String.join(".", parts);
    }
  }

  /** Its owner is the table or the struct before the dot. */
  record Star(Position at, @Nullable Expression owner, List<Name> excluded, List<Aliased> replaced)
      implements Expression {}

  /** The ALL of GROUP BY ALL and ORDER BY ALL. */
  record EveryColumn(Position at) implements Expression {}

  sealed interface Constant extends Expression {}

  record Null(Position at) implements Constant {}

  /** A value of any type, as a DataFrame brings it. */
  record Value(Position at, Literal value) implements Constant {}

  record Truth(Position at, boolean value) implements Constant {}

  /** A number with any sign, exponent and Spark's suffix, but without underscores. */
  record Numeral(Position at, String written) implements Constant {
    public boolean isInteger() {
      return written.matches("-?[0-9]+");
    }
  }

  /** A string, which is a parameter if it is the value of a {@code $name}. */
  record Text(Position at, String value, boolean parameter) implements Constant {
    public Text(Position at, String value) {
      this(at, value, false);
    }
  }

  /** TRY_CAST is the lenient one, and {@code DATE '2026-01-31'} is a literal. */
  record Cast(Position at, Expression value, TypeName type, boolean lenient, boolean literal)
      implements Expression {
    /** Whether it gives one of Spark's intervals of months, which have no type. */
    public boolean isToMonths() {
      return !lenient && type.toString().matches("INTERVAL (YEAR|(YEAR TO )?MONTH)");
    }
  }

  /** Its subject stands between CASE and the first WHEN. */
  record Case(
      Position at,
      @Nullable Expression subject,
      List<Expression> whens,
      List<Expression> thens,
      Expression otherwise)
      implements Expression {
    /** The condition of each branch, with the subject written out. */
    public List<Expression> conditions() {
      Expression left = subject;
      return left == null
          ? whens
          : whens.stream()
              .<Expression>map(when -> Invocation.operator(at, "=", List.of(left, when)))
              .toList();
    }
  }

  /**
   * Values in parentheses. Only the list of an IN has just one, and only an item of GROUP BY none.
   */
  record Row(Position at, List<Expression> items) implements Expression {
    /** The values of a row. Anything else is one value. */
    public static List<Expression> itemsOf(Expression value) {
      return value instanceof Row row ? row.items : List.of(value);
    }
  }

  /** A field of something other than a name, as in {@code stops[1].hub}. */
  record Member(Position at, Expression owner, String name) implements Expression {}

  record Lambda(Position at, List<String> parameters, Expression body) implements Expression {}

  /** {@code value AS name}. */
  record Aliased(Position at, Expression value, Name name) implements Expression {}

  /** {@code posexplode(x) AS (position, item)}. */
  record AliasedColumns(Position at, Expression generator, List<Name> names)
      implements Expression {}

  /** {@code name := value}, or {@code name => value}. */
  record NamedArgument(Position at, String name, Expression value) implements Expression {}

  record Subquery(Position at, Query query) implements Expression {}

  record Exists(Position at, Query query) implements Expression {}

  /** It searches a subquery, a row of candidates, or else a list. */
  record In(Position at, Expression value, Expression among, boolean negated)
      implements Expression {}

  /** A comparison with ANY or ALL of a subquery or a list. */
  record Quantified(Position at, Expression value, String comparison, boolean all, Expression among)
      implements Expression {}

  /** An operator such as "not ilike", with ANY or ALL of several patterns. */
  record LikeAny(
      Position at,
      Expression value,
      String operator,
      boolean all,
      List<Expression> patterns,
      @Nullable Expression escape)
      implements Expression {}
}
