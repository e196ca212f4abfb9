package dev.daybreak.storage.text;

import static dev.daybreak.storage.text.CsvTokenizer.INCOMPLETE;

import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.storage.source.MalformedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the delimiter of a CSV file. */
final class CsvDelimiter {
  /** The last is Hive's. */
  private static final String DELIMITERS = ",;\t|\u0001";

  private CsvDelimiter() {}

  /**
   * The delimiter that splits the first line and the next records alike; or else the first line.
   *
   * @param text stands at the first line
   */
  static char of(TextFile file, TextWindow text) {
    TextOptions options = file.options();
    if (options.delimiter() != null) {
      return options.delimiter().charAt(0);
    }
    Map<Character, Integer> widthsOfEven = new LinkedHashMap<>();
    char splitsFirst = 0;
    boolean splitsOnlyTheRest = false;
    boolean hasRecords = Boolean.FALSE.equals(options.header());
    for (char candidate : DELIMITERS.toCharArray()) {
      List<Integer> counts = fieldCounts(text, candidate, options);
      if (!counts.isEmpty() && counts.getFirst() > 1) {
        if (candidate == '\t' && file.kind().tabs()) {
          return candidate;
        }
        if (Set.copyOf(counts).size() == 1) {
          widthsOfEven.put(candidate, counts.getFirst());
          hasRecords |= counts.size() > 1;
        }
        splitsFirst = splitsFirst == 0 ? candidate : splitsFirst;
      } else if (counts.size() > 2 && candidate != '|') {
        splitsOnlyTheRest |=
            counts.getLast() > 1 && counts.getLast().equals(counts.get(counts.size() - 2));
      }
    }
    int declared = file.declared().columns().size();
    if (Boolean.FALSE.equals(options.header()) && widthsOfEven.containsValue(declared)) {
      widthsOfEven.values().removeIf(width -> width != declared);
    }
    List<Character> even = List.copyOf(widthsOfEven.keySet());
    if (even.size() > 1 && hasRecords) {
      throw new MalformedException(
          "both %s and %s split its first lines evenly. Declare the option delimiter"
              .formatted(show(even.get(0)), show(even.get(1))));
    }
    char usual = file.kind().tabs() ? '\t' : ',';
    MalformedException.require(
        splitsFirst != 0
            || !splitsOnlyTheRest
            || options.header() != null
            || beginsWithDeclaredName(file, text, usual),
        CsvHeader.TITLE + ", or declare the option header=true if the file has one column");
    return !even.isEmpty() ? even.getFirst() : splitsFirst != 0 ? splitsFirst : usual;
  }

  private static boolean beginsWithDeclaredName(TextFile file, TextWindow text, char delimiter) {
    CsvTokenizer tokens = new CsvTokenizer(CsvDialect.of(delimiter, file.options()));
    return tokens.read(text, text.position(), false) != INCOMPLETE
        && file.declared().columns().stream()
            .anyMatch(tokens.written(text.bytes(), 0).strip()::equalsIgnoreCase);
  }

  /** A record that is malformed counts against no delimiter with which Spark's escape reads it. */
  private static List<Integer> fieldCounts(TextWindow text, char delimiter, TextOptions options) {
    List<Integer> counts = fieldCounts(text, CsvDialect.of(delimiter, options));
    return counts.contains(0) && options.escape() == null && options.quote() == null
        ? fieldCounts(text, CsvDialect.of(delimiter, options.withEscape("\\")))
        : counts;
  }

  private static String show(char delimiter) {
    return delimiter == '\t' ? "tabs" : delimiter < ' ' ? "Ctrl-A" : "\"" + delimiter + "\"";
  }

  /** The number of fields in each of the first records, with 0 for one that is malformed. */
  private static List<Integer> fieldCounts(TextWindow text, CsvDialect dialect) {
    CsvTokenizer tokens = new CsvTokenizer(dialect);
    List<Integer> counts = new ArrayList<>();
    try {
      for (int at = text.position();
          at < text.limit() && counts.size() < CsvHeader.RECORDS_COMPARED; ) {
        at = tokens.read(text, at, false);
        if (at == INCOMPLETE) {
          return counts.isEmpty() ? List.of(tokens.fields()) : counts;
        }
        if (!tokens.blank()) {
          counts.add(tokens.fields());
        }
      }
    } catch (MalformedException e) {
      counts.add(0);
    }
    return counts;
  }
}
