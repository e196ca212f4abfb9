package dev.daybreak.storage.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.WideColumn;
import dev.daybreak.engine.expr.Evaluator;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.Storage;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.Widening;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives the values of a file's column, or of a leaf, the type that its table has for them. */
final class Conversion {
  private final Type from;
  private final Type to;
  private final boolean inferred;
  private final @Nullable String misfit;
  private final @Nullable Evaluator cast;

  Conversion(Type from, Type to, ScanContext scan) {
    this.from = from;
    this.to = to;
    inferred = scan.inferred();
    misfit =
        scan.strict() && !Widening.isReadBySpark(from, to)
            ? cannotBecome(from, to) + ". Declare it as it is, and cast it"
            : misfitOf(from, to, inferred);
    Symbol raw = new Symbol(0, "value", from);
    cast =
        misfit != null || from.equals(to)
            ? null
            : Evaluator.of(Widening.cast(raw, to), List.of(raw));
  }

  /** How a chunk is decoded on its way to this type. */
  static FileColumn decodedAs(FileColumn stored, Footer.Chunk chunk, Type to) {
    FileColumn column = (to.zoned() ? stored.inUtc() : stored).withInfinities(chunk.infinities());
    // Text and bytes are stored alike, and differ only in whether they must be UTF-8.
    return column.storage() == Storage.STRING && to.string() ? column.withType(to) : column;
  }

  static String cannotBecome(Type from, Type to) {
    return "it is %s here, which cannot become the table's %s".formatted(from, to);
  }

  private static @Nullable String misfitOf(Type from, Type to, boolean inferred) {
    if (to.nested() || !Widening.canCast(from, to)) {
      return cannotBecome(from, to);
    }
    return inferred && !Widening.keepsValues(from, to)
        ? "it is %s here, but %s in the files that were sampled. Declare the table's columns"
            .formatted(from, to)
        : null;
  }

  /** Why it can take nothing but nulls, or null if it can. */
  @Nullable String misfit() {
    return misfit;
  }

  Column apply(Column values, int count) {
    if (misfit != null) {
      throw new MalformedException(misfit);
    }
    if (inferred && from.exact() && to.floating()) {
      requireKeptByDouble(from, values, count);
    }
    try {
      return cast == null ? values : cast.evaluate(new Batch(count, new Column[] {values}));
    } catch (JobException e) {
      throw new MalformedException(e.getMessage().replaceFirst("\\.$", ""));
    }
  }

  /** Statistics usually show such a value when the table is pinned, but a file may have none. */
  private static void requireKeptByDouble(Type type, Column values, int count) {
    long limit = Widening.limitInDouble(type).longValueExact();
    for (int row = 0; row < count; row++) {
      long low =
          values instanceof WideColumn wide ? wide.low()[row] : ((LongColumn) values).values()[row];
      boolean beyondLong = values instanceof WideColumn wide && wide.high()[row] != low >> 63;
      if (!values.isNull(row) && (beyondLong || low > limit || low < -limit)) {
        throw new MalformedException(
            ErrorCode.TYPE_MISMATCH,
            "it is DOUBLE in other files, which has too few digits for %s. Declare it as BIGINT or a DECIMAL, or as DOUBLE to round"
                .formatted(textOf(type, values, row)));
      }
    }
  }

  static String textOf(Type type, Column values, int row) {
    TextWriter text = new TextWriter();
    text.write(type, values, row);
    return new String(text.bytes(), 0, text.size(), UTF_8);
  }
}
