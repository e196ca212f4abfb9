package dev.daybreak.storage.text;

import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Tells a CSV file's header from a record, which would be lost if it were taken for names. */
final class FirstLine {
  private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");
  private static final int LEAST_COUNTED = 3;

  private enum Kind {
    BLANK,
    TEXT,
    BOOLEAN,
    YEAR,
    NUMBER,
    MOMENT
  }

  private FirstLine() {}

  /**
   * Years, dates and numbers do name columns. But they do not name the first, which says what each
   * row is, and the values below them are of another kind.
   *
   * @param nextLine gives the fields of the line below, or none if the file ends
   */
  static boolean isData(List<String> fields, Supplier<List<String>> nextLine) {
    List<Kind> kinds = fields.stream().map(FirstLine::kindOf).toList();
    int[] values =
        IntStream.range(0, kinds.size())
            .filter(i -> kinds.get(i) != Kind.TEXT && kinds.get(i) != Kind.BLANK)
            .toArray();
    if (values.length == 0 || countsColumns(fields, values)) {
      return false;
    }
    if (values[0] == 0 && Character.isDigit(fields.getFirst().charAt(0))) {
      return true;
    }
    List<String> below = nextLine.get();
    long alike =
        IntStream.of(values)
            .filter(i -> alike(kinds.get(i), i < below.size() ? kindOf(below.get(i)) : Kind.BLANK))
            .count();
    return below.isEmpty() || 2 * alike >= values.length;
  }

  /** A data frame without names is saved with 0, 1, 2 and so on, and months go from 1. */
  private static boolean countsColumns(List<String> fields, int[] values) {
    int from = values[0] > 0 && fields.get(values[0]).equals("1") ? 1 : 0;
    boolean nothingElse = values.length == fields.size() - (fields.getFirst().isEmpty() ? 1 : 0);
    return (values.length >= LEAST_COUNTED || (nothingElse && from == 0))
        && IntStream.range(0, values.length)
            .allMatch(i -> fields.get(values[i]).equals(Integer.toString(from + i)));
  }

  /** A table with a column for each year or day often has gaps. */
  private static boolean alike(Kind above, Kind below) {
    return above == below
        || (above == Kind.NUMBER && below == Kind.YEAR)
        || (below == Kind.BLANK && above != Kind.YEAR && above != Kind.MOMENT);
  }

  private static Kind kindOf(String field) {
    if (field.isEmpty()) {
      return Kind.BLANK;
    }
    TypeGuess guess = TypeGuess.of(field);
    if (guess.settled()) {
      return Kind.TEXT;
    }
    return switch (guess.type().kind()) {
      case BOOLEAN -> Kind.BOOLEAN;
      case DATE, TIMESTAMP, TIME -> Kind.MOMENT;
      default -> {
        // "inf" and "NaN" are words too.
        boolean hasDigit = field.chars().anyMatch(Character::isDigit);
        yield YEAR.matcher(field).matches() ? Kind.YEAR : hasDigit ? Kind.NUMBER : Kind.TEXT;
      }
    };
  }
}
