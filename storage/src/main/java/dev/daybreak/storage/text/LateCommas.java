package dev.daybreak.storage.text;

import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ScanRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Looks in a piece of a CSV file for the decimal commas that no sample had, also in the fields that
 * the query leaves out. Beside them, a 1.200 that it reads as 1.2 may be twelve hundred.
 */
final class LateCommas {
  private final String column;
  private final int delimiter;
  private final Map<Integer, Commas> byField = new LinkedHashMap<>();

  /**
   * @param column the one that has such values
   * @param cleared the keys of the columns whose commas are known to mean something else
   */
  LateCommas(String column, CsvHeader header, Set<String> cleared) {
    this.column = column;
    delimiter = header.dialect().delimiter();
    List<String> names = header.names();
    for (int field = 0; field < names.size(); field++) {
      if (!cleared.contains(ScanRequest.keyOf(names.get(field)))) {
        byField.put(field, new Commas());
      }
    }
  }

  void add(CsvTokenizer record, byte[] bytes) {
    if (delimiter != ',' || record.anyQuoted()) {
      byField.forEach(
          (field, commas) -> commas.add(bytes, record.start(field), record.length(field)));
    }
  }

  /** Judges the records so far, as a sample of them would. */
  void requireNone() {
    if (delimiter == ';' || byField.values().stream().anyMatch(Commas::areDecimal)) {
      throw new MalformedException(
          """
          the comma is a decimal mark above this line, so values such as 1.200 in column "%s" may \
          be in thousands. Declare the option decimal_mark as "," if they are, or as "." if not"""
              .formatted(column));
    }
  }
}
