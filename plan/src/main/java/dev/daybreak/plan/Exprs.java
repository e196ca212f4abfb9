package dev.daybreak.plan;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes expressions apart and puts them together. */
public final class Exprs {
  public static final Literal TRUE = Literal.of(true);
  public static final Literal FALSE = Literal.of(false);

  private Exprs() {}

  /**
   * An untyped null as a null of this type. It is still computed, since it may be a check that
   * fails.
   */
  public static Expr typedNull(Expr untyped, Type type) {
    Literal none = new Literal.Null(type);
    if (symbols(untyped).isEmpty() && !calls(untyped, Function.ERROR)) {
      return none;
    }
    return untyped.type().equals(type)
        ? untyped
        : Call.of(Function.CASE, type, test(Function.IS_NULL, untyped), none, none);
  }

  public static Set<Symbol> symbols(Expr expr) {
    return symbols(List.of(expr));
  }

  public static Set<Symbol> symbols(Collection<? extends Expr> exprs) {
    Interrupts.check();
    Set<Symbol> found = new LinkedHashSet<>();
    for (Expr expr : exprs) {
      switch (expr) {
        case Symbol symbol -> found.add(symbol);
        case Call call -> found.addAll(symbols(call.args()));
        case Literal _ -> {}
      }
    }
    return found;
  }

  /** Whether the node has every column that the expression uses. */
  public static boolean within(Expr expr, Node node) {
    return node.outputs().containsAll(symbols(expr));
  }

  /** The expression with each of the symbols replaced by the value at its position. */
  public static Expr substitute(Expr expr, List<Symbol> symbols, List<? extends Expr> values) {
    return switch (expr) {
      case Symbol symbol -> symbols.contains(symbol) ? values.get(symbols.indexOf(symbol)) : symbol;
      case Call call ->
          new Call(call.function(), substitute(call.args(), symbols, values), call.type());
      case Literal literal -> literal;
    };
  }

  public static List<Expr> substitute(
      List<Expr> exprs, List<Symbol> symbols, List<? extends Expr> values) {
    return exprs.stream().map(expr -> substitute(expr, symbols, values)).toList();
  }

  /** The operands of a nest of ANDs or ORs, or else the expression alone. */
  public static List<Expr> operands(Function connective, Expr expr) {
    if (expr instanceof Call call && call.function() == connective) {
      return call.args().stream().flatMap(arg -> operands(connective, arg).stream()).toList();
    }
    return List.of(expr);
  }

  /** The AND or the OR of any number of operands. */
  public static Expr connect(Function connective, List<Expr> operands) {
    return switch (operands.size()) {
      case 0 -> Literal.of(connective == Function.AND);
      case 1 -> operands.getFirst();
      default -> new Call(connective, operands, Type.BOOLEAN);
    };
  }

  public static Expr test(Function function, Expr... args) {
    return Call.of(function, Type.BOOLEAN, args);
  }

  /** Whether the expression calls the function anywhere. */
  public static boolean calls(Expr expr, Function function) {
    return expr instanceof Call call
        && (call.function() == function
            || call.args().stream().anyMatch(arg -> calls(arg, function)));
  }

  /** Whether the function says that its operands are equal, as a join's key does. */
  public static boolean equates(Function function) {
    return function == Function.EQUAL || function == Function.NOT_DISTINCT;
  }

  /** Whether the function compares two operands. */
  public static boolean compares(Function function) {
    return equates(function) || mirrored(function) != null;
  }

  /** The comparison that means the same with its operands swapped, or null for other functions. */
  public static @Nullable Function mirrored(Function function) {
    return switch (function) {
      case EQUAL, NOT_EQUAL -> function;
      case LESS -> Function.GREATER;
      case LESS_EQUAL -> Function.GREATER_EQUAL;
      case GREATER -> Function.LESS;
      case GREATER_EQUAL -> Function.LESS_EQUAL;
      default -> null;
    };
  }

  /** Whether the predicate cannot be true while all these columns are null. */
  public static boolean rejectsNulls(Expr predicate, Collection<Symbol> columns) {
    if (predicate instanceof Call call) {
      Stream<Expr> args = call.args().stream();
      return switch (call.function()) {
        case AND -> args.anyMatch(arg -> rejectsNulls(arg, columns));
        case OR -> args.allMatch(arg -> rejectsNulls(arg, columns));
        case IS_NOT_NULL -> isNullWith(call.args().getFirst(), columns);
        default -> isNullWith(call, columns);
      };
    }
    return isNullWith(predicate, columns);
  }

  private static boolean isNullWith(Expr expr, Collection<Symbol> nullColumns) {
    return switch (expr) {
      case Symbol symbol -> nullColumns.contains(symbol);
      case Literal _ -> false;
      case Call call ->
          switch (call.function()) {
            case IN -> isNullWith(call.args().getFirst(), nullColumns);
            case EQUAL,
                NOT_EQUAL,
                LESS,
                LESS_EQUAL,
                GREATER,
                GREATER_EQUAL,
                NOT,
                ONE_ZERO,
                CAST,
                LIKE,
                ADD,
                SUBTRACT,
                MULTIPLY,
                DIVIDE,
                SUBSTRING,
                DATE_PART ->
                call.args().stream().anyMatch(arg -> isNullWith(arg, nullColumns));
            default -> false;
          };
    };
  }

  /**
   * A cast that takes text as it is written. A timestamp is not moved by its offset. A number that
   * 38 digits would round becomes 10^38 units. That is not null and equals no value of the type, so
   * the result may only be tested for equality. The flag is the third argument, since the second is
   * TRY's.
   */
  public static Call castAsWritten(Function cast, Type type, Expr text) {
    return Call.of(cast, type, text, TRUE, TRUE);
  }

  /** Whether {@link #castAsWritten} made this cast to a number. */
  public static boolean isUnrounded(Call cast) {
    return isAsWritten(cast) && cast.type().exact();
  }

  /** Whether {@link #castAsWritten} made this cast. */
  public static boolean isAsWritten(Call cast) {
    return cast.args().size() > 2;
  }
}
