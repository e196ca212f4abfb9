package dev.daybreak.sql.tree;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Interrupts;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.sql.syntax.Limits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives the trees of one statement their symbols, and counts them against the limits. */
public class TreeContext {
  public final Ids ids = new Ids(0);

  public final SparkLists sparkLists = new SparkLists();

  public final Mentions mentions = new Mentions(this);

  /** Of the trees that are {@linkplain Trees#stored stored}, by their ids. */
  public final Map<Integer, Integer> storedHeights = new HashMap<>();

  private long size;

  public long size() {
    return size;
  }

  /** A new symbol with the name and type of a value. */
  public Symbol symbolLike(Expr value) {
    Symbol like = ids.symbol(value instanceof Symbol symbol ? symbol.name() : "expr", value.type());
    sparkLists.pass(value, like);
    return like;
  }

  public List<Symbol> symbolsLike(List<? extends Expr> values) {
    return values.stream().map(this::symbolLike).toList();
  }

  /** These values of each row, as new columns. */
  public Node project(Node rows, List<Expr> values) {
    return new Node.Project(rows, symbolsLike(values), values);
  }

  /** Counts an expression against the limits. A part that stands twice counts twice. */
  public void charge(Expr expr) {
    charge(expr, 0);
  }

  private void charge(Expr expr, int depth) {
    count(1);
    if (depth > Limits.EXPRESSION_DEPTH) {
      throw new JobException(ErrorCode.LIMIT_EXCEEDED, Limits.TOO_DEEP);
    }
    if (expr instanceof Call call) {
      call.args().forEach(arg -> charge(arg, depth + 1));
    }
  }

  /** Counts parts of the plan. A short text can stand for a huge plan, which must not be built. */
  public void count(long parts) {
    Interrupts.check();
    size += parts;
    if (size > Limits.PLAN_SIZE) {
      throw new JobException(ErrorCode.LIMIT_EXCEEDED, Limits.TOO_LARGE);
    }
  }
}
