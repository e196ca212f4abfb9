package dev.daybreak.storage.text;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.expr.Evaluator;
import dev.daybreak.engine.spark.DocumentOptions;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Failures;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the lines that Spark skips before it learns that they are broken. It tests simple filters
 * as it parses, so a line that has an id and is then cut short is no row of {@code WHERE id IS
 * NULL}.
 */
final class BrokenJson {
  private record Test(Evaluator passes, int[] fields) {}

  private final LineParser parser;
  private final List<Test> tests = new ArrayList<>();

  BrokenJson(ScanRequest request, List<String> columns) {
    parser = new LineParser(1, request.schema(), columns, DocumentOptions.UNTIL_BROKEN);
    for (Expr filter : request.filters()) {
      List<Symbol> tested = List.copyOf(Exprs.symbols(filter));
      List<String> names = tested.stream().map(Symbol::name).toList();
      // A broken line is a row of nulls, which most filters drop anyway.
      if (isSimple(filter)
          && names.stream().allMatch(parser::reads)
          && !Exprs.rejectsNulls(filter, tested)) {
        Expr test = Exprs.substitute(filter, tested, names.stream().map(parser::field).toList());
        tests.add(
            new Test(
                Evaluator.of(test, List.of(parser.record)),
                names.stream().mapToInt(parser::placeOf).toArray()));
      }
    }
  }

  /** Whether it only compares columns with constants. */
  private static boolean isSimple(Expr filter) {
    if (!(filter instanceof Call call)) {
      return filter instanceof Symbol;
    }
    return switch (call.function()) {
      case AND, OR, NOT -> call.args().stream().allMatch(BrokenJson::isSimple);
      case IS_NULL, IS_NOT_NULL, IN, STARTS_WITH, ENDS_WITH, CONTAINS -> testsColumn(call.args());
      case LIKE ->
          testsColumn(call.args())
              && call.args().get(1) instanceof Literal.Text pattern
              && pattern.value().matches("%*[^%_\\\\]*%*");
      default ->
          Exprs.compares(call.function())
              && (testsColumn(call.args()) || testsColumn(call.args().reversed()));
    };
  }

  private static boolean testsColumn(List<Expr> args) {
    Expr first = args.getFirst();
    boolean widened =
        first instanceof Call cast
            && cast.function() == Function.CAST
            && cast.args().getFirst() instanceof Symbol
            && !cast.type().string()
            && !Failures.mayReject(cast);
    return (widened || first instanceof Symbol)
        && args.stream().skip(1).allMatch(Literal.class::isInstance);
  }

  /** The lines whose parsing stops. */
  BitSet broken(Batch lines) {
    Column met = parser.corrupt(parser.parse(lines), lines.rows());
    var broken = new BitSet();
    for (int row = 0; row < lines.rows(); row++) {
      broken.set(row, !met.isNull(row));
    }
    return broken;
  }

  /** Those of them that have failed a filter by then. */
  BitSet skipped(Batch lines) {
    var skipped = new BitSet();
    if (tests.isEmpty()) {
      return skipped;
    }
    Column records = parser.parse(lines);
    Column met = parser.corrupt(records, lines.rows());
    for (Test test : tests) {
      Column passes = test.passes.evaluate(new Batch(lines.rows(), new Column[] {records}));
      for (int row = 0; row < lines.rows(); row++) {
        if (!met.isNull(row) && (passes.isNull(row) || Int128.low(passes, row) == 0)) {
          String flags = TextWriter.show(Type.VARCHAR, met, row);
          if (Arrays.stream(test.fields).allMatch(field -> flags.charAt(field) == '1')) {
            skipped.set(row);
          }
        }
      }
    }
    return skipped;
  }
}
