package dev.daybreak.sql.bind.select;

import com.google.common.graph.Traverser;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.bind.Context;
import dev.daybreak.sql.bind.expression.ExprBinder;
import dev.daybreak.sql.bind.names.Column;
import dev.daybreak.sql.bind.names.Scope;
import dev.daybreak.sql.bind.names.Table;
import dev.daybreak.sql.bind.subquery.Relation;
import dev.daybreak.sql.scalar.Arguments;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Intervals;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Syntax;
import dev.daybreak.sql.syntax.SyntaxTrees;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Spark's {@code window(ts, '1 hour')}. It gives each row of FROM once for every window that holds
 * its time, with a column {@code window}, for which the call then stands.
 */
public record TimeWindows(Context context) {
  public static final String NAME = "window";
  public static final String TABLE = "#time";
  private static final int MAX_OVERLAP = 1000;

  /** The rows of a SELECT's FROM, in its windows if it has any. */
  public Table addTo(Table source, Query.Block select, Scope outer) {
    List<Invocation> calls = new ArrayList<>();
    Nodes.<Syntax>concat(
            select.items(), select.groupBy() == null ? List.of() : select.groupBy().items())
        .forEach(part -> collect(part, calls));
    if (calls.isEmpty()) {
      return source;
    }
    ExprBinder exprs = new ExprBinder(context, outer.nested(source.columns()));
    List<List<Expr>> distinct =
        calls.stream()
            .map(
                call ->
                    call.requirePlain().args().stream()
                        .map(arg -> exprs.bindPerRow(arg, NAME))
                        .toList())
            .distinct()
            .toList();
    if (distinct.size() > 1) {
      throw context.text.unsupported(calls.getLast(), "A window beside another");
    }
    // No star shows it, and it takes the name from no column.
    boolean hidden =
        source.names().stream().anyMatch(NameCase.sameAs(NAME))
            || select.items().stream().anyMatch(Expression.Star.class::isInstance);
    context.timeWindows.addAll(calls);
    return context.text.at(
        calls.getFirst(), () -> windowed(source, new Arguments(NAME, distinct.getFirst()), hidden));
  }

  private static void collect(Syntax part, List<Invocation> calls) {
    for (Syntax node :
        Traverser.<Syntax>forTree(
                each -> each instanceof Query ? List.of() : SyntaxTrees.children(each))
            .depthFirstPreOrder(part)) {
      if (node instanceof Invocation call && call.name().equals(NAME)) {
        calls.add(call);
      }
    }
  }

  private Table windowed(Table source, Arguments args, boolean hidden) {
    args.expect(2, 4);
    long length = micros(args, 1);
    long slide = args.size() > 2 ? micros(args, 2) : length;
    long start = args.size() > 3 ? micros(args, 3) : 0;
    if (slide <= 0 || slide > length || Math.abs(start) >= slide || length / slide > MAX_OVERLAP) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "A window must slide by at most its length and at least 1/%d of it, and start within one slide."
              .formatted(MAX_OVERLAP));
    }
    Type type = args.get(0).type().equals(Type.TIMESTAMP) ? Type.TIMESTAMP : Type.TIMESTAMPTZ;
    Relation rows = new Relation(context, source.node());
    Symbol time =
        rows.compute(
                List.of(
                    Call.of(Function.REINTERPRET, Type.BIGINT, context.cast(args.get(0), type))))
            .getFirst();
    List<List<Literal>> copies =
        LongStream.range(0, Math.ceilDiv(length, slide))
            .mapToObj(i -> List.of(Build.bigint(i * slide)))
            .toList();
    Symbol earlier = context.ids.symbol("earlier", Type.BIGINT);
    rows.join(JoinKind.INNER, new Node.Values(List.of(earlier), copies), List.of());
    Expr into =
        call("+", call("pmod", call("-", time, Build.bigint(start)), Build.bigint(slide)), earlier);
    rows.filter(call("<", into, Build.bigint(length)));
    Expr first = call("-", time, into);
    Symbol window =
        rows.compute(
                List.of(
                    NestedExprs.struct(
                        List.of("start", "end"),
                        List.of(
                            Call.of(Function.REINTERPRET, type, first),
                            Call.of(
                                Function.REINTERPRET,
                                type,
                                call("+", first, Build.bigint(length)))))))
            .getFirst();
    return new Table(
        rows.node(),
        Nodes.concat(
            source.columns(), List.of(new Column(TABLE, NAME, window, hidden, Set.of(), null))),
        source.order());
  }

  private long micros(Arguments args, int index) {
    Expr interval = call("$interval", Literal.of(args.constantText(index)));
    if (Intervals.hasMonths(interval)) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "A window cannot be of months. Group by date_trunc.");
    }
    return Literals.whole(
        Call.of(Function.REINTERPRET, Type.BIGINT, interval), args.describe(index));
  }

  private Expr call(String name, Expr... args) {
    return context.dialect.call(name, List.of(args));
  }
}
