package dev.daybreak.storage.text;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells a CSV file's header from a record, which would be lost if it were taken for names. */
final class FirstLine {
  private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");
  private static final Pattern CODE = Pattern.compile("\\d\\D*+\\d\\D*+\\d");
  private static final Pattern ADDRESS = Pattern.compile("\\w@\\w|://");
  private static final int LEAST_COUNTED = 3;
  private static final int MAX_TITLE_LINES = 16;

  /** Words that many columns are named by, and that few values are. */
  private static final Pattern USUAL_NAME =
      Pattern.compile(
          """
          (?ix) \\p{L} | (.*[\\W_])? (id|key|code|name|label|title|text|string|word|value|val|type|kind
          |category|class|group|tag|status|state|city|country|region|address|email|url|path|user
          |customer|product|item|description|comment|note|message|col|column|field) s?\\d*""");

  private enum Kind {
    BLANK,
    TEXT,
    BOOLEAN,
    YEAR,
    NUMBER,
    MOMENT
  }

  private FirstLine() {}

  /** Whether some word stands above numbers, dates or booleans alone, which no value would. */
  static boolean isHeader(List<String> fields, List<List<String>> below) {
    return IntStream.range(0, fields.size())
        .anyMatch(
            i -> {
              List<ApparentType> looks = valuesOf(below, i).map(ApparentType::of).toList();
              return !fields.get(i).isEmpty()
                  && ApparentType.of(fields.get(i)) == ApparentType.TEXT
                  && looks.stream().anyMatch(look -> look != ApparentType.STAND_IN)
                  && !looks.contains(ApparentType.TEXT);
            });
  }

  /**
   * Whether a record near the top is a header, so that the line is a title or the first of two
   * headers. Such a record has no number or date, and either stands out from the records around it
   * or has a usual name where the line has none.
   *
   * @param lines those below it, of which a blank one has no fields
   */
  static boolean hasHeaderBelow(List<String> fields, List<List<String>> lines) {
    boolean nameless = fields.stream().noneMatch(FirstLine::isUsualName);
    boolean evident = isHeader(fields, lines.subList(0, Math.min(lines.size(), MAX_TITLE_LINES)));
    boolean setApart = fields.getFirst().endsWith(":") && !fields.getLast().endsWith(":");
    List<List<String>> above = new ArrayList<>();
    for (int i = 0; i < lines.size() && above.size() < (evident ? 1 : MAX_TITLE_LINES); i++) {
      List<String> line = lines.get(i);
      if (line.stream().allMatch(String::isEmpty)) {
        setApart = true;
        continue;
      }
      if (line.stream().noneMatch(field -> ApparentType.of(field).isMeasure())) {
        List<List<String>> below = lines.subList(i + 1, lines.size());
        boolean named = nameless && !evident && line.stream().anyMatch(FirstLine::isUsualName);
        boolean apart = setApart && below.stream().limit(2).noneMatch(List::isEmpty);
        if (headsAColumn(line, apart ? List.of() : above, below)
            || (named && (apart || isHeader(line, below.stream().limit(2).toList())))) {
          return true;
        }
      }
      above.add(line);
      setApart = line.getFirst().endsWith(":");
    }
    return false;
  }

  /**
   * Whether a word has only numbers or dates below it, two or more, and none of their kind above.
   */
  private static boolean headsAColumn(
      List<String> line, List<List<String>> above, List<List<String>> below) {
    return IntStream.range(0, line.size())
        .filter(i -> !line.get(i).isEmpty() && ApparentType.of(line.get(i)) == ApparentType.TEXT)
        .filter(i -> looksOf(below, i).allMatch(ApparentType::isMeasure))
        .anyMatch(
            i -> {
              List<ApparentType> first = looksOf(below, i).limit(2).toList();
              return first.size() == 2 && looksOf(above, i).noneMatch(first::contains);
            });
  }

  private static Stream<ApparentType> looksOf(List<List<String>> records, int column) {
    return valuesOf(records, column)
        .map(ApparentType::of)
        .filter(look -> look != ApparentType.STAND_IN);
  }

  /** A single letter is as usual a value. */
  private static boolean isUsualName(String field) {
    return field.length() > 1 && USUAL_NAME.matcher(field).matches();
  }

  /**
   * Whether the line looks like the records below it.
   *
   * @param below the first few, or none if the file ends
   */
  static boolean isData(List<String> fields, List<List<String>> below) {
    return holdsValues(fields, below.isEmpty() ? List.of() : below.getFirst())
        || (!isHeader(fields, below)
            && IntStream.range(0, fields.size()).anyMatch(i -> isValue(fields, below, i)));
  }

  /** Whether some word is a usual name, or is written unlike all the words below it. */
  static boolean hasName(List<String> fields, List<List<String>> below) {
    return IntStream.range(0, fields.size())
        .anyMatch(
            i -> {
              List<List<Boolean>> styles = valuesOf(below, i).map(FirstLine::styleOf).toList();
              return USUAL_NAME.matcher(fields.get(i)).matches()
                  || below.isEmpty()
                  || !(styles.isEmpty() || styles.contains(styleOf(fields.get(i))));
            });
  }

  /** The case of the first letter, and whether there are small letters, digits and underscores. */
  private static List<Boolean> styleOf(String word) {
    return List.of(
        word.chars().limit(1).anyMatch(Character::isUpperCase),
        word.chars().anyMatch(Character::isLowerCase),
        word.chars().anyMatch(Character::isDigit),
        word.contains("_"));
  }

  private static Stream<String> valuesOf(List<List<String>> records, int column) {
    return records.stream()
        .filter(record -> column < record.size() && !record.get(column).isEmpty())
        .map(record -> record.get(column));
  }

  /** A gap, an address, or a code such as A-1001 above A-1002. */
  private static boolean isValue(List<String> fields, List<List<String>> below, int column) {
    String field = fields.get(column);
    if (field.isEmpty()) {
      return column > 0 && valuesOf(below, column).findAny().isPresent();
    }
    if (ApparentType.of(field) == ApparentType.STAND_IN) {
      return field.equals(Spelling.DUMPED_NULL)
          || valuesOf(below, column).anyMatch(value -> ApparentType.of(value).isMeasure());
    }
    return Stream.of(CODE, ADDRESS)
        .anyMatch(
            form ->
                form.matcher(field).find()
                    && valuesOf(below, column)
                        .anyMatch(
                            value ->
                                form.matcher(value).find()
                                    && (form == ADDRESS || value.length() == field.length())));
  }

  /**
   * Years, dates and numbers do name columns. But they do not name the first, which says what each
   * row is, and the values below them are of another kind.
   */
  private static boolean holdsValues(List<String> fields, List<String> below) {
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
    return switch (ApparentType.of(field)) {
      case BOOLEAN -> Kind.BOOLEAN;
      case MOMENT, ODD_MOMENT -> Kind.MOMENT;
      case NUMBER, ODD_NUMBER, FORMATTED_NUMBER, QUOTED_NUMBER -> {
        // "inf" is a word too.
        boolean hasDigit = field.chars().anyMatch(Character::isDigit);
        yield YEAR.matcher(field).matches() ? Kind.YEAR : hasDigit ? Kind.NUMBER : Kind.TEXT;
      }
      case STAND_IN, TEXT -> Kind.TEXT;
    };
  }
}
