package dev.daybreak.plan.table;

import dev.daybreak.plan.Type;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How Iceberg makes a partition's value from a column's, as in {@code day(ts)}.
 *
 * @param width of a truncation, or the number of buckets; otherwise 0
 */
public record Transform(Kind kind, int width) {
  public static final Transform IDENTITY = new Transform(Kind.IDENTITY, 0);

  /** Each is named as in Iceberg. */
  public enum Kind {
    IDENTITY,
    YEAR,
    MONTH,
    DAY,
    HOUR,
    BUCKET,
    TRUNCATE,
    /** Always null. Version 1 of the format keeps a dropped field so. */
    VOID
  }

  /** Null unless there is one of this name that takes such a width. */
  public static @Nullable Transform of(String name, int width) {
    return Arrays.stream(Kind.values())
        .filter(kind -> kind.name().equalsIgnoreCase(name))
        .filter(kind -> (kind == Kind.BUCKET || kind == Kind.TRUNCATE) == (width > 0))
        .findFirst()
        .map(kind -> new Transform(kind, width))
        .orElse(null);
  }

  /** Reads Iceberg's spelling, such as {@code bucket[16]}. Null if it is unknown. */
  public static @Nullable Transform parse(String text) {
    if (!text.matches("[a-z]+\\[\\d{1,9}]")) {
      return of(text, 0);
    }
    int open = text.indexOf('[');
    return of(text.substring(0, open), Integer.parseInt(text, open + 1, text.length() - 1, 10));
  }

  /** The type of its values, or null if it does not take a column of this type. */
  public @Nullable Type resultOf(Type source) {
    boolean divisible = source.exact() || source.string();
    return switch (kind) {
      case IDENTITY -> source;
      case VOID -> Type.INTEGER;
      case YEAR, MONTH, DAY -> source.moment() ? Type.INTEGER : null;
      case HOUR -> source.kind() == Type.Kind.TIMESTAMP ? Type.INTEGER : null;
      case BUCKET -> divisible || source.moment() || source.equals(Type.TIME) ? Type.INTEGER : null;
      case TRUNCATE -> divisible ? source : null;
    };
  }

  /** As Iceberg spells it. */
  @Override
  public String toString() {
    return kind.name().toLowerCase(Locale.ROOT) + (width == 0 ? "" : "[" + width + "]");
  }
}
