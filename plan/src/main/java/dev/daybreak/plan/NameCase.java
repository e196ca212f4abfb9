package dev.daybreak.plan;

import java.util.Comparator;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The one way in which the names of tables and columns match without regard to case. {@code
 * equalsIgnoreCase} is another: it takes a dotless i for an i.
 */
public final class NameCase {
  public static final Comparator<String> ORDER = Comparator.comparing(NameCase::fold);

  private NameCase() {}

  /** The form under which equal names are equal strings. */
  public static String fold(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  public static boolean same(String name, String other) {
    return isAscii(name) && isAscii(other)
        ? name.equalsIgnoreCase(other)
        : fold(name).equals(fold(other));
  }

  public static Predicate<String> sameAs(String name) {
    return other -> same(name, other);
  }

  /** Whether a text has the name in any case, and not only as a part of a longer one. */
  public static boolean isWordOf(String name, String text) {
    return Pattern.compile("(?iU)(?<!\\w)" + Pattern.quote(name) + "(?!\\w)").matcher(text).find();
  }

  /** A query over wide tables compares millions of names, and these need no copy. */
  private static boolean isAscii(String name) {
    for (int i = 0; i < name.length(); i++) {
      if (name.charAt(i) > Byte.MAX_VALUE) {
        return false;
      }
    }
    return true;
  }
}
