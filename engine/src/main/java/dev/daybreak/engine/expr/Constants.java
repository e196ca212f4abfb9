package dev.daybreak.engine.expr;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import java.util.List;

/** Literals: computed by the same kernels as columns, and converted to and from columns. */
public final class Constants {
  private Constants() {}

  /**
   * Replaces each call of literals by its value. One that fails is left as it is, to fail the job
   * if a row reaches it.
   */
  public static Expr fold(Expr expr) {
    if (!(expr instanceof Call call)) {
      return expr;
    }
    List<Expr> args = call.args().stream().map(Constants::fold).toList();
    Call folded = new Call(call.function(), args, call.type());
    try {
      return Lambdas.isConstant(folded) ? evaluate(folded) : folded;
    } catch (JobException _) {
      return folded;
    }
  }

  /**
   * The value of an expression that has no symbols.
   *
   * @throws JobException for an overflow, a bad cast or the like
   */
  public static Literal evaluate(Expr expr) {
    Evaluator evaluator = new Compiler(List.of(), false, Workspace.forConstant()).compile(expr);
    return valueAt(evaluator.evaluate(new Batch(1, new Column[0])), 0, expr.type());
  }

  public static Literal valueAt(Column column, int row, Type type) {
    if (column.isNull(row)) {
      return new Literal.Null(type);
    }
    if (type.equals(Type.BINARY) || type.nested()) {
      TextWriter raw = new TextWriter();
      raw.write(type, column, row);
      String bytes = new String(raw.bytes(), 0, raw.size(), ISO_8859_1);
      return type.nested() ? new Literal.Nested(type, bytes) : new Literal.Text(type, bytes);
    }
    if (type.bytes()) {
      return new Literal.Text(type, TextWriter.show(type, column, row));
    }
    return type.floating()
        ? new Literal.Real(type, Reals.value(Int128.low(column, row)))
        : new Literal.Exact(type, new Int128().set(column, row).toBigInteger());
  }

  /** A new column with a row for each value. */
  public static Column column(Type type, List<? extends Literal> values) {
    Result result = new Result(type);
    result.start(values.size());
    for (int row = 0; row < values.size(); row++) {
      result.at(row);
      switch (values.get(row)) {
        case Literal.Null _ -> result.setNull();
        case Literal.Exact exact -> result.set(new Int128().set(exact.value()));
        case Literal.Real real -> result.setReal(real.value());
        case Literal.Text text ->
            result.set(text.value().getBytes(type.equals(Type.BINARY) ? ISO_8859_1 : UTF_8));
        case Literal.Nested nested -> result.set(nested.bytes().getBytes(ISO_8859_1));
      }
    }
    return result.finish();
  }

  /** SQL's order of two values of one type, with null last. */
  public static int compare(Literal left, Literal right) {
    return switch (left) {
      case Literal.Exact a when right instanceof Literal.Exact b -> a.value().compareTo(b.value());
      case Literal.Real a when right instanceof Literal.Real b ->
          Double.compare(a.value() + 0.0, b.value() + 0.0);
      case Literal.Text a when right instanceof Literal.Text b ->
          Arrays.compareUnsigned(a.value().getBytes(UTF_8), b.value().getBytes(UTF_8));
      case Literal.Nested a when right instanceof Literal.Nested b ->
          a.bytes().compareTo(b.bytes());
      default -> Boolean.compare(left instanceof Literal.Null, right instanceof Literal.Null);
    };
  }

  /** A call's argument that its function documents as a literal. */
  static Literal argument(Call call, int index) {
    return call.args().get(index) instanceof Literal literal
        ? literal
        : evaluate(call.args().get(index));
  }

  static String textArgument(Call call, int index) {
    return ((Literal.Text) argument(call, index)).value();
  }
}
