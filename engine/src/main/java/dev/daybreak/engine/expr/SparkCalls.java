package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Bounds;
import dev.daybreak.engine.column.Int128;
import dev.daybreak.engine.memory.Effort;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.engine.parse.SharedParse;
import dev.daybreak.engine.spark.Args;
import dev.daybreak.engine.spark.JavaValues;
import dev.daybreak.engine.spark.Shortcut;
import dev.daybreak.engine.spark.Span;
import dev.daybreak.engine.spark.SparkKernels;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.ValueTooLargeException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs one of {@link SparkKernels} for each row. */
final class SparkCalls implements Args {
  private static final int MOST_REMEMBERED = 128;
  private static final int MOST_REMEMBERED_CHARS = 64;

  /** What is made of each character can take a hundred bytes. */
  private static final int MOST_COMPILED_CHARS = 1 << 17;

  private final Map<Map.Entry<Integer, String>, Object> remembered = new HashMap<>();
  private final Call call;
  private final SparkKernels.Body body;
  private final Bounds bounds;
  private final Int128 number = new Int128();
  private final NestedWriter writer = new NestedWriter();
  private final JavaValues values = new JavaValues();
  private final Effort effort = new Effort();
  private final byte[][] compiledFrom;
  private final @Nullable Object[] compiled;
  private final @Nullable String[] constants;
  private final SharedParse shared;
  private final SparkKernels.@Nullable Body shortcut;
  private final boolean givesLongs;
  private Row row;
  private Result result;

  /** What a body has written for this row, if anything, and where that begins. */
  private @Nullable TextWriter written;

  private int writtenFrom;

  private SparkCalls(Call call, String name, SharedParse shared, boolean takesShortcuts) {
    this.call = call;
    this.shared = shared;
    body = SparkKernels.named(name);
    result = new Result(call.type());
    givesLongs = !call.type().floating() && !call.type().nanos();
    bounds = Bounds.of(call.type());
    row = new Row(call);
    constants = new String[call.args().size()];
    Arrays.setAll(
        constants,
        i ->
            call.args().get(i) instanceof Literal.Text text && text.type().equals(Type.VARCHAR)
                ? text.value()
                : null);
    compiledFrom = new byte[call.args().size()][0];
    compiled = new Object[call.args().size()];
    shortcut = takesShortcuts ? SparkKernels.shortcutAt(name, this) : null;
  }

  static Kernel kernel(Call call) {
    return DistinctRows.around(kernel(call, SharedParse.ofOneCall(), true), call);
  }

  /** Only a test goes without shortcuts. */
  static RowWise kernel(Call call, SharedParse shared, boolean takesShortcuts) {
    String name = Constants.textArgument(call, 0);
    SparkCalls calls = new SparkCalls(call, name, shared, takesShortcuts);
    return new RowWise(call, SparkKernels.takesNulls(name), calls::compute);
  }

  private void compute(Row current, Result out) {
    row = current;
    result = out;
    written = null;
    effort.spend(64);
    try {
      Object value = shortcut == null ? Shortcut.DECLINED : shortcut.apply(this);
      if (value == Shortcut.REJECTED) {
        value = call.function() == Function.SPARK ? Shortcut.DECLINED : null;
      }
      if (value == Shortcut.DECLINED) {
        if (written != null) {
          written.truncate(writtenFrom);
        }
        value = body.apply(this);
      }
      set(value, out);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
      if (call.function() == Function.SPARK) {
        throw failure(e);
      }
      out.setNull();
    } catch (StackOverflowError _) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "An argument of %s is nested too deeply, or repeats a group too often in one text. Write (a|b)* as [ab]*."
              .formatted(row.text(0)));
    }
  }

  private JobException failure(RuntimeException cause) {
    String name = row.text(0).toString();
    if (name.startsWith("cast")) {
      return row.badCast(1);
    }
    String shown =
        IntStream.range(1, row.size()).mapToObj(row::show).collect(Collectors.joining(", "));
    String reason = String.valueOf(cause.getMessage()).lines().findFirst().orElse("");
    return new JobException(
        cause instanceof ArithmeticException ? ErrorCode.OVERFLOW : ErrorCode.INVALID_ARGUMENT,
        "Cannot compute %s(%s): %.200s.".formatted(name, shown, reason));
  }

  private void set(@Nullable Object value, Result out) {
    if (value == null) {
      out.setNull();
    } else if (value instanceof TextWriter) {
      out.endText();
    } else if (value instanceof Long whole && givesLongs && bounds.contains(whole)) {
      out.set(whole.longValue());
    } else if (value instanceof String text) {
      out.beginText().append(text);
      out.endText();
    } else if (value instanceof Span span) {
      span.writeTo(out.beginText());
      out.endText();
    } else if (value instanceof byte[] bytes) {
      out.set(bytes);
    } else if (value instanceof Boolean truth) {
      out.set(truth);
    } else if (call.type().nested()) {
      values.write(call.type(), value, writer.into(out.beginText()));
      out.endText();
    } else if (call.type().floating()) {
      out.setReal(((Number) value).doubleValue());
    } else if (JavaValues.exact(call.type(), (Number) value, number).fits(call.type(), bounds)) {
      out.set(number);
    } else {
      throw new ArithmeticException("the result overflows " + call.type());
    }
  }

  @Override
  public int size() {
    return constants.length - 1;
  }

  @Override
  public @Nullable String constant(int arg) {
    return constants[arg + 1];
  }

  @Override
  public TextWriter beginResult() {
    written = result.beginText();
    writtenFrom = written.size();
    return written;
  }

  @Override
  public NestedWriter beginNestedResult() {
    return writer.into(beginResult());
  }

  @Override
  public SharedParse shared() {
    return shared;
  }

  @Override
  public Type type(int arg) {
    return call.args().get(arg + 1).type();
  }

  @Override
  public Type resultType() {
    return call.type();
  }

  @Override
  public boolean isNull(int arg) {
    return row.isNull(arg + 1);
  }

  @Override
  public long whole(int arg) {
    return row.number(arg + 1);
  }

  @Override
  public double real(int arg) {
    return row.real(arg + 1);
  }

  @Override
  public BigDecimal decimal(int arg) {
    return JavaValues.decimal(type(arg), row.exact(arg + 1));
  }

  @Override
  public String text(int arg) {
    return constants[arg + 1] instanceof String constant ? constant : row.text(arg + 1).toString();
  }

  @Override
  public Span span(int arg) {
    Text text = row.text(arg + 1);
    return new Span(text.bytes(), text.start(), text.end());
  }

  @Override
  public byte[] bytes(int arg) {
    return row.text(arg + 1).copy();
  }

  @Override
  public NestedReader nested(int arg) {
    return row.nested(arg + 1);
  }

  @Override
  public void requireRoom(long length) {
    if (length > Result.MAX_TEXT_BYTES) {
      throw ValueTooLargeException.ofSize(
          (double) length,
          "The result of %s for a row passes the limit of %d MiB."
              .formatted(row.text(0), Result.MAX_TEXT_BYTES >> 20));
    }
  }

  @Override
  @SuppressWarnings("unchecked") // A kernel compiles each argument in one way.
  public <T> T compiled(int arg, java.util.function.Function<String, T> compiler) {
    Object known = compiled[arg];
    if (known == null
        || (constants[arg + 1] == null && !row.text(arg + 1).sameAs(compiledFrom[arg]))) {
      known = compile(arg, compiler);
      compiled[arg] = known;
      compiledFrom[arg] = bytes(arg);
    }
    return (T) known;
  }

  /** A column of zones or patterns has few values, in any order. */
  private Object compile(int arg, java.util.function.Function<String, ?> compiler) {
    String text = text(arg);
    if (text.length() > MOST_COMPILED_CHARS) {
      throw new ValueTooLargeException(
          "A pattern, format or path of %s can have %d characters."
              .formatted(row.text(0), MOST_COMPILED_CHARS));
    }
    if (text.length() > MOST_REMEMBERED_CHARS) {
      return compiler.apply(text);
    }
    if (remembered.size() == MOST_REMEMBERED) {
      remembered.clear();
    }
    return remembered.computeIfAbsent(Map.entry(arg, text), _ -> compiler.apply(text));
  }
}
