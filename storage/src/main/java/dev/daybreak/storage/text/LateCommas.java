package dev.daybreak.storage.text;

import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ScanRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Looks in a piece of a CSV file for the decimal commas that no sample had, also in the fields that
 * the query leaves out. Beside them, a 1.200 that it reads as 1.2 may be twelve hundred.
 */
final class LateCommas {
  private final String column;
  private final int delimiter;
  private final List<Followed> fields = new ArrayList<>();

  private record Followed(int field, Commas commas, int outweighed) {}

  /**
   * @param column the one that has such values
   * @param otherCommas by column, how many decimal commas its sample outweighs
   */
  LateCommas(String column, CsvHeader header, Map<String, Integer> otherCommas) {
    this.column = column;
    delimiter = header.dialect().delimiter();
    Map<String, Integer> byKey = new HashMap<>();
    otherCommas.forEach((name, count) -> byKey.put(ScanRequest.keyOf(name), count));
    List<String> names = header.names();
    for (int field = 0; field < names.size(); field++) {
      int outweighed = byKey.getOrDefault(ScanRequest.keyOf(names.get(field)), 0);
      if (outweighed < Commas.MAX_VALUES) {
        fields.add(new Followed(field, new Commas(), outweighed));
      }
    }
  }

  void add(CsvTokenizer record, byte[] bytes) {
    if (delimiter != ',' || record.anyQuoted()) {
      for (Followed each : fields) {
        each.commas.add(bytes, record.start(each.field), record.length(each.field));
      }
    }
  }

  /** Judges the records so far, as a sample of them would. */
  void requireNone() {
    if (delimiter == ';'
        || fields.stream().anyMatch(each -> each.commas.outweigh(each.outweighed))) {
      throw new MalformedException(
          """
          the comma is a decimal mark above this line, so values such as 1.200 in column "%s" may \
          be in thousands. Declare the option decimal_mark as "," if they are, or as "." if not"""
              .formatted(column));
    }
  }
}
