package dev.daybreak.sql.bind;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Arguments;
import dev.daybreak.sql.scalar.Arithmetic;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Comparisons;
import dev.daybreak.sql.scalar.Parts;
import dev.daybreak.sql.scalar.Series;
import dev.daybreak.sql.syntax.Advice;
import dev.daybreak.sql.syntax.Invocation;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;

/** The tables that a call makes: a series of numbers or times, or the items of a list. */
final class TableFunctions {
  private static final int MAX_SERIES_ROWS = 100_000_000;

  private static final int MAX_PARTS = 10_000;

  /** A series counts in digits of this base, each of which is a small table. */
  private static final int BASE = 500;

  private final Context context;

  TableFunctions(Context context) {
    this.context = context;
  }

  Table bind(SqlCall node, Scope scope) {
    Invocation call = Invocation.of(node);
    ExprBinder exprs = new ExprBinder(context, scope.nested(List.of()));
    if (unnests(call)) {
      return Table.of(unnest(call.args().getFirst(), exprs, scope), List.of("unnest"));
    }
    if (!call.name().equals("range") && !call.name().equals("generate_series")) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          Advice.forFunction(call.name())
              .orElse(
                  "The table function %s is not supported. To read files, give --table NAME=URL, and write the name here."
                      .formatted(call.name())));
    }
    Series series =
        Series.of(
            new Arguments(call.name(), call.args().stream().map(exprs::bindOperand).toList()));
    long count = series.mostValues();
    if (count > MAX_SERIES_ROWS) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "A series may have %d values at most.".formatted(MAX_SERIES_ROWS));
    }
    Relation rows = new Relation(context, FromBinder.ONE_ROW);
    List<Symbol> value = rows.compute(List.of(series.valueAt(countTo(count, rows))));
    rows.filter(series.includes(value.getFirst()));
    return Table.of(Nodes.select(rows.node(), value), List.of(call.name()));
  }

  static boolean unnests(Invocation call) {
    return (call.name().equals("unnest") || call.name().equals("explode"))
        && call.args().size() == 1;
  }

  /** One column, with the items of a written list or the parts of a text. */
  private Node unnest(SqlNode list, ExprBinder exprs, Scope scope) {
    List<SqlNode> items = Lists.written(list);
    if (items != null && !items.isEmpty()) {
      return new QueryBinder(context).values(items.stream().map(List::of).toList(), scope).node();
    }
    Parts parts =
        new Lists(exprs)
            .parts(list)
            .orElseThrow(
                () ->
                    new JobException(
                        ErrorCode.NOT_SUPPORTED,
                        "Only a written list, or string_split, can be unnested."));
    Relation rows = new Relation(context, FromBinder.ONE_ROW);
    Symbol position =
        rows.compute(List.of(Arithmetic.add(countTo(MAX_PARTS, rows), Build.bigint(1)))).getFirst();
    Expr tooMany =
        Call.of(
            Function.ERROR,
            Type.BIGINT,
            Literal.of("A text that is unnested has more than %d parts.".formatted(MAX_PARTS)));
    Expr count =
        Build.ifElse(
            Comparisons.compare(Function.GREATER, parts.count(), Build.bigint(MAX_PARTS)),
            tooMany,
            parts.count());
    rows.filter(Comparisons.compare(Function.LESS_EQUAL, position, count));
    List<Symbol> part = rows.compute(List.of(parts.at(position)));
    return Nodes.select(rows.node(), part);
  }

  /** Makes so many rows, and gives each one's number from 0. */
  private Expr countTo(long count, Relation rows) {
    Expr position = Build.bigint(0);
    for (long unit = 1; unit == 1 || unit < count; unit *= BASE) {
      Node digits = multiples(unit, Math.min(BASE, Math.ceilDiv(count, unit)));
      rows.set(unit == 1 ? digits : Trees.join(JoinKind.INNER, rows.node(), digits, List.of()));
      position = Arithmetic.add(position, digits.outputs().getFirst());
    }
    rows.filter(Comparisons.compare(Function.LESS, position, Build.bigint(count)));
    return position;
  }

  private Node multiples(long unit, long count) {
    return new Node.Values(
        List.of(context.ids.symbol("digit", Type.BIGINT)),
        LongStream.range(0, count).mapToObj(digit -> List.of(Build.bigint(digit * unit))).toList());
  }
}
