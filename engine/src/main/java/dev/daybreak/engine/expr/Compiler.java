package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Column;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.List;

/**
 * Turns an expression into a tree of precompiled kernels.
 *
 * @param perEntry whether a part that depends on one column may work on its {@link Entries}
 */
record Compiler(List<Symbol> layout, boolean perEntry, Workspace workspace) {
  Evaluator compile(Expr expr) {
    return switch (expr) {
      case Symbol symbol -> {
        int position = position(symbol);
        yield batch -> batch.column(position);
      }
      case Literal literal -> new Repeated(literal);
      case Call call -> compileCall(call);
    };
  }

  int position(Symbol symbol) {
    int position = layout.indexOf(symbol);
    if (position < 0) {
      throw new IllegalArgumentException(symbol + " is not among " + layout);
    }
    return position;
  }

  private Evaluator compileCall(Call call) {
    List<Symbol> used = perEntry ? List.copyOf(Exprs.symbols(call)) : List.of();
    if (used.size() == 1 && hasFewValues(used.getFirst(), call)) {
      Evaluator direct = new Compiler(used, false, workspace).compile(call);
      return new PerEntry(position(used.getFirst()), direct, call.type(), workspace);
    }
    if (call.function() == Function.CAST && call.type().nested()) {
      return compile(
          NestedExprs.convert(
              call.args().getFirst(),
              call.type(),
              (child, type) ->
                  child.type().equals(Type.UNTYPED)
                      ? new Literal.Null(type)
                      : Call.of(Function.CAST, type, child)));
    }
    return switch (call.function()) {
      case AND, OR -> new Connective(call, this);
      case CASE -> Blend.suits(call) ? new Blend(call, this) : new Choice(call, this);
      case COALESCE -> new Choice(call, this);
      case TRY, FAULT -> new Attempt(call, this);
      case LET -> Closure.let(call, this);
      case TRANSFORM, FILTER -> new EachElement(call, this);
      case REDUCE -> new Reduction(call, this);
      case SORT_WITH -> new ComparatorSort(call, this);
      case IN -> applied(InList.kernel(call), call.args().subList(0, 1));
      default -> {
        Kernel kernel = Kernels.of(call);
        if (call.type().bytes()) {
          kernel.results().forEach(workspace::watch);
        }
        // A cast's further arguments are flags, which its kernel must not take for the value.
        boolean casts = call.function() == Function.CAST || call.function() == Function.TRY_CAST;
        yield applied(kernel, casts ? call.args().subList(0, 1) : call.args());
      }
    };
  }

  /** Looking a date up pays only if the result is text, which then also stays encoded. */
  private static boolean hasFewValues(Symbol column, Call call) {
    return column.type().equals(Type.VARCHAR)
        || (column.type().equals(Type.DATE) && call.type().equals(Type.VARCHAR));
  }

  private Evaluator applied(Kernel kernel, List<Expr> args) {
    Evaluator[] inputs = args.stream().map(this::compile).toArray(Evaluator[]::new);
    Column[] columns = new Column[inputs.length];
    return batch -> {
      for (int i = 0; i < inputs.length; i++) {
        columns[i] = inputs[i].evaluate(batch);
      }
      return kernel.apply(columns, batch.rows());
    };
  }
}
