package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.plan.Type;
import dev.daybreak.storage.source.FolderValue;
import dev.daybreak.storage.source.Partitions;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Fails a scan if a text file holds other values of a partition column than its folder's. */
final class TextFolderCheck {
  private final TextFile file;
  private final FolderValue folder;
  private final String expected;
  private final Spelling spelling;

  /** The last spelling that agreed, which nearly every row repeats. */
  private byte @Nullable [] agreed;

  TextFolderCheck(TextFile file, String column) {
    this.file = file;
    folder = new FolderValue(column, file.file().url());
    expected = folder.text();
    spelling = new Spelling(file.options().nullText());
    agreed = VersionTwins.isNamed(column) ? expected.getBytes(UTF_8) : null;
  }

  /** The folder {@code month=01} agrees with the value 1, and {@code rate=2.5} with 2.50. */
  private boolean agrees(String value) {
    if (value.equals(expected)) {
      return true;
    }
    Type type = TypeGuess.of(value).type();
    return !type.equals(Type.VARCHAR) && Partitions.parse(value, type).equals(folder.as(type));
  }

  /** As versions, 1.1 and 1.10 differ. Amounts would all be written alike. */
  private static boolean mayBeOtherVersion(String value, String earlier) {
    return (VersionTwins.isPadded(value) || VersionTwins.isPadded(earlier))
        && !value.equals(earlier);
  }

  void check(Cells cells, int column, int rows) {
    int row = firstOther(cells, column, rows);
    if (row >= 0) {
      int length = cells.lengths.get(column)[row];
      int start = cells.starts.get(column)[row];
      String value = length == Cells.NULL ? null : new String(cells.bytes, start, length, UTF_8);
      throw file.located(folder.contradictedBy(value), cells.offsets[row], "");
    }
  }

  /** The first row that does not have the folder's value, or -1. */
  int firstOther(Cells cells, int column, int rows) {
    for (int row = 0; row < rows; row++) {
      int length = cells.lengths.get(column)[row];
      int start = cells.starts.get(column)[row];
      if (length == Cells.NULL) {
        if (!expected.isEmpty()) {
          return row;
        }
      } else if (agreed == null
          || !Arrays.equals(agreed, 0, agreed.length, cells.bytes, start, start + length)) {
        String value = new String(cells.bytes, start, length, UTF_8);
        boolean isNull =
            spelling.isNoValue(cells.bytes, start, length)
                || Spelling.isDumpedNull(cells.bytes, start, length);
        if (!agrees(value) && !(isNull && expected.isEmpty())) {
          return row;
        }
        if (agreed != null && mayBeOtherVersion(value, new String(agreed, UTF_8))) {
          return row;
        }
        agreed = value.getBytes(UTF_8);
      }
    }
    return -1;
  }
}
