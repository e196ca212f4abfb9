package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/** Follows the values of one column that hold a comma, to tell whether it is a decimal mark. */
final class Commas {
  static final int MAX_VALUES = 1_000;

  /** An amount whose comma cannot group thousands, perhaps with a currency or a unit. */
  private static final Pattern DECIMAL =
      Pattern.compile(
          """
          \\h*[-+(]?(?:[A-Z]?\\p{Sc}\\h?|[A-Z]{3}\\h|(?:kr|Fr)\\.?\\h?)?-?\
          (?:(?:\\d+|\\d{1,3}(?:[.\\h]\\d{3}){1,20}),\\d\\d?|(?:0|\\d{1,3}(?:\\.\\d{3}){1,20}),\\d+|\\d\\d?,\\d{4,})\
          (?:\\h?(?:[\\p{Sc}%]|°?\\p{L}{1,5}(?:[.²³]|/\\p{L}{1,3})?))?[-)]?\\h*""");

  /** Beside 1,2,3 the value 4,5 is a list too, and beside the pair (1,2) so is (4,55). */
  private static final Pattern LIST =
      Pattern.compile(" *(?:\\d+,\\d+,\\d[\\d,]*|\\(-?\\d+,(?:\\d|\\d{3,})\\)) *");

  /** Such as 1,250, which is a fraction only in a column that also has the like of 0,455. */
  private static final Pattern THREE_PLACES = Pattern.compile(" *-?\\d{1,3},\\d{3} *");

  private int decimals;
  private int others;
  private int withThreePlaces;
  private boolean sawFraction;
  private boolean sawList;

  void add(byte[] bytes, int start, int length) {
    if (decimals + others == MAX_VALUES || !holdsComma(bytes, start, start + length)) {
      return;
    }
    String value = new String(bytes, start, length, UTF_8);
    boolean threePlaces = THREE_PLACES.matcher(value).matches();
    sawList = sawList || LIST.matcher(value).matches();
    if (DECIMAL.matcher(value).matches()) {
      decimals++;
      sawFraction |= threePlaces;
    } else {
      others++;
      withThreePlaces += threePlaces ? 1 : 0;
    }
  }

  /** How many decimal commas in other rows these outweigh. */
  int outweighed() {
    return sawList ? MAX_VALUES : others - withThreePlaces;
  }

  boolean areDecimal() {
    return outweigh(0);
  }

  /** Whether they are decimal, although other rows have so many that are not. */
  boolean outweigh(int elsewhere) {
    return decimals > elsewhere + others - (sawFraction ? withThreePlaces : 0) && !sawList;
  }

  private static boolean holdsComma(byte[] bytes, int start, int end) {
    for (int at = start; at < end; at++) {
      if (bytes[at] == ',') {
        return true;
      }
    }
    return false;
  }
}
