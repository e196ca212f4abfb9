package dev.daybreak.engine.spark;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Reals;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.engine.parse.TimeLayout;
import dev.daybreak.engine.text.TextParser;
import dev.daybreak.engine.text.ZoneClock;
import dev.daybreak.plan.Type;
import org.jspecify.annotations.Nullable;

/**
 * Reads a type's plainest spellings as Spark's cast does: digits with a sign and a point, which
 * DuckDB's cast reads alike, and times as ISO 8601 has them.
 */
final class PlainValues {
  private static final int MAX_DIGITS = 18;
  private static final int YEAR_DIGITS = 4;

  private final Type.Kind kind;
  private final boolean integral;
  private final boolean floating;
  private final TextParser numbers;
  private final @Nullable ZoneClock clock;
  private long value;

  private PlainValues(Type type, ZoneClock clock) {
    kind = type.kind();
    integral = type.integral();
    floating = type.floating();
    numbers = new TextParser(type);
    this.clock = type.zoned() ? clock : null;
  }

  /** Null for a type that has no such spellings. */
  static @Nullable PlainValues of(Type type, ZoneClock clock) {
    return type.exact() || type.floating() || (type.moment() && !type.nanos())
        ? new PlainValues(type, clock)
        : null;
  }

  /** The same in a document, whose options may ask for a pattern of times. */
  static @Nullable PlainValues of(Type type, DocumentOptions options, ZoneClock clock) {
    return type.moment() && options.hasPatternFor(type) ? null : of(type, clock);
  }

  static SparkKernels.@Nullable Body cast(Shortcut.Site site) {
    if (!(TimeShortcuts.clockOf(site, 2) instanceof ZoneClock clock
        && of(site.resultType(), clock) instanceof PlainValues values)) {
      return null;
    }
    return args -> {
      Span text = args.span(0);
      if (values.read(text.bytes(), text.from(), text.to())) {
        return values.boxed();
      }
      return values.isWord(text) ? Shortcut.REJECTED : Shortcut.DECLINED;
    };
  }

  /** Whether it is surely no value of the type, as with '', 'n/a' or a date as 31/12/2026. */
  private boolean isWord(Span text) {
    boolean moment = kind == Type.Kind.DATE || kind == Type.Kind.TIMESTAMP;
    int judged = Math.min(text.length(), moment ? YEAR_DIGITS : text.length());
    for (int i = 0; i < judged; i++) {
      int next = text.at(i);
      if (moment && (next == ':' || next == 'T')) {
        return false;
      }
      if (next == '/' || (next > '9' && next < 0x7F && !mayBeInNumber(next))) {
        return true;
      }
    }
    return text.length() == 0;
  }

  /** Java's reals may be NaN, infinite or hexadecimal. */
  private boolean mayBeInNumber(int letter) {
    String letters = floating ? "abcdefinptxy" : kind == Type.Kind.DECIMAL ? "e" : "";
    return letters.indexOf(letter | 0x20) >= 0;
  }

  boolean read(byte[] bytes, int from, int to) {
    if (kind == Type.Kind.DATE || kind == Type.Kind.TIMESTAMP) {
      value =
          kind == Type.Kind.DATE
              ? TimeShortcuts.isoDate(bytes, from, to)
              : TimeShortcuts.isoTimestamp(bytes, from, to, clock);
      return value != TimeLayout.MISFIT;
    }
    int first = from < to && bytes[from] == '-' ? from + 1 : from;
    if (first == to || to - first > MAX_DIGITS + 1) {
      return false;
    }
    for (int at = first; at < to; at++) {
      if (!Bytes.isDigit(bytes[at]) && (integral || bytes[at] != '.')) {
        return false;
      }
    }
    boolean fits = numbers.parse(bytes, from, to - from);
    value = numbers.low();
    return fits && (floating || numbers.high() == value >> 63);
  }

  /** What was last read, as a body gives it. */
  Object boxed() {
    return floating ? (Object) Reals.value(value) : (Object) value;
  }

  /** What was last read, as a column holds it. */
  long held() {
    return value;
  }

  /** Adds what was last read. */
  void addTo(NestedWriter out) {
    if (floating) {
      out.addReal(Reals.value(value));
    } else {
      out.addLong(value);
    }
  }
}
