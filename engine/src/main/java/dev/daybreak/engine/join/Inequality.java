package dev.daybreak.engine.join;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.expr.Projection;
import dev.daybreak.engine.sort.Abbreviator;
import dev.daybreak.engine.sort.RowOrder;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Zeros;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A condition of a join that orders a value of each side. Each value is given a word, such that the
 * condition can hold only where the right word is not above the left one.
 *
 * @param rightIsGreater whether the words are in the opposite order to the values
 */
record Inequality(Expr left, Expr right, boolean rightIsGreater) {
  /** The join's first condition of one direction, or null. */
  static @Nullable Inequality find(Node.Join join, boolean rightIsGreater) {
    for (Expr conjunct : join.residual()) {
      if (conjunct instanceof Call(var function, var args, _)
          && (isLess(function) || isLess(Exprs.mirrored(function)))) {
        List<Expr> sides = isLess(function) == rightIsGreater ? args : args.reversed();
        if (isOf(sides.getFirst(), join.left()) && isOf(sides.getLast(), join.right())) {
          return new Inequality(sides.getFirst(), sides.getLast(), rightIsGreater);
        }
      }
    }
    return null;
  }

  private static boolean isLess(@Nullable Function function) {
    return function == Function.LESS || function == Function.LESS_EQUAL;
  }

  private static boolean isOf(Expr value, Node side) {
    return !Exprs.symbols(value).isEmpty() && Exprs.within(value, side);
  }

  // A null matches nothing, so it gets the word that is furthest from doing so.

  Words leftWords(Node.Join join) {
    return new Words(left, join.left(), rightIsGreater, true);
  }

  Words rightWords(Node.Join join) {
    return new Words(right, join.right(), rightIsGreater, false);
  }

  /** Gives the words of one side's rows. */
  static final class Words {
    private final Projection value;
    private final Abbreviator abbreviator;

    private Words(Expr expr, Node side, boolean descending, boolean nullsFirst) {
      value = new Projection(List.of(Zeros.asOne(expr)), side.outputs());
      Symbol column = new Symbol(0, "value", expr.type());
      abbreviator =
          new Abbreviator(
              RowOrder.of(List.of(new SortKey(column, descending, nullsFirst)), List.of(column)));
    }

    /** Null if some row's value fails: an earlier condition may keep that row from being asked. */
    long @Nullable [] of(Batch batch) {
      try {
        return abbreviator.abbreviate(value.apply(batch).columns(), batch.rows());
      } catch (JobException _) {
        return null;
      }
    }
  }
}
