package dev.daybreak.storage.text;

import dev.daybreak.plan.table.TextOptions;
import org.jspecify.annotations.Nullable;

/**
 * The characters that give a CSV file its structure.
 *
 * @param quote or {@link #NONE}
 * @param escape or {@link #NONE}, if a quote inside quotes is doubled
 * @param padded whether spaces before an unquoted value are no part of it
 * @param spacedQuotes whether spaces may stand before the quote that opens a field. To Spark, they
 *     make it text
 */
record CsvDialect(int delimiter, int quote, int escape, boolean padded, boolean spacedQuotes) {
  /** Equal to no byte. */
  static final int NONE = 256;

  static CsvDialect of(char delimiter, TextOptions options) {
    int quote = characterOf(options.quote(), '"');
    int escape = characterOf(options.escape(), NONE);
    return new CsvDialect(
        delimiter, quote, escape == quote ? NONE : escape, false, options.reader() == null);
  }

  private static int characterOf(@Nullable String declared, int otherwise) {
    return declared == null ? otherwise : declared.isEmpty() ? NONE : declared.charAt(0);
  }

  CsvDialect withPadding() {
    return new CsvDialect(delimiter, quote, escape, true, spacedQuotes);
  }
}
