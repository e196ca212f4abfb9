package dev.daybreak.storage.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.table.FolderCheck;
import dev.daybreak.storage.parquet.Footer;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.FolderValue;
import dev.daybreak.storage.source.ScanRequest;
import dev.daybreak.storage.text.TextSample;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds files that hold a partition column with other values than their folder's. */
final class FolderConflicts {
  /** Writers may cut the bounds of longer strings, which then only enclose the value. */
  private static final int WHOLE_BOUND_BYTES = 16;

  private final Map<String, String> fileByKey = new HashMap<>();

  /** The columns that some file holds, and those for which that leaves a doubt. */
  private final Set<String> held = new HashSet<>();

  private final Set<String> unproven = new HashSet<>();

  /** Those that agree as far as they were read, which is not to the end of each file. */
  private final Set<String> partlySeen = new HashSet<>();

  void add(Footer footer, int position, String url) {
    FileColumn column = footer.columns().get(position);
    String key = ScanRequest.keyOf(column.name());
    var folder = new FolderValue(column.name(), url);
    Literal value = folder.as(column.type());
    held.add(key);
    for (Footer.Group group : footer.groups()) {
      Bounds bounds = group.chunks().get(position).bounds();
      if (showsOther(bounds, value)) {
        fileByKey.putIfAbsent(key, url);
      } else if (group.rows() > 0 && !folder.fills(bounds, column.type())) {
        unproven.add(key);
      }
    }
  }

  void add(String column, TextSample sample, String url) {
    String key = ScanRequest.keyOf(column);
    held.add(key);
    if (sample.unlikeFolders().contains(column)) {
      fileByKey.putIfAbsent(key, url);
    } else if (!sample.whole()) {
      partlySeen.add(key);
    }
  }

  /** Leaves it to scans to check the columns that some other files hold. */
  void doubt(FolderConflicts others) {
    unproven.addAll(others.held);
  }

  /** What is left for scans to check, if anything. */
  @Nullable FolderCheck checkOf(String column, boolean sawEveryColumn) {
    String key = ScanRequest.keyOf(column);
    boolean open = partlySeen.contains(key) || !sawEveryColumn;
    if (unproven.contains(key) || (held.contains(key) && open)) {
      return FolderCheck.EVERYWHERE;
    }
    return open ? FolderCheck.WHEN_READ : null;
  }

  /** The first such file, if there is one. */
  @Nullable String fileOf(String column) {
    return fileByKey.get(ScanRequest.keyOf(column));
  }

  /** {@code value} is null if the folder's text is no value of the column's type. */
  private static boolean showsOther(Bounds bounds, @Nullable Literal value) {
    if (!bounds.mayHaveValues()) {
      return false;
    }
    Stream<Literal> known =
        Stream.concat(Stream.ofNullable(bounds.min()), Stream.ofNullable(bounds.max()));
    if (value == null || value instanceof Literal.Null) {
      // Hive puts the empty string in the folder of nulls.
      return known.anyMatch(bound -> !bound.equals(Literal.of("")));
    }
    if (value instanceof Literal.Text text
        && text.value().getBytes(UTF_8).length > WHOLE_BOUND_BYTES) {
      return (bounds.min() != null && Constants.compare(value, bounds.min()) < 0)
          || (bounds.max() != null && Constants.compare(value, bounds.max()) > 0);
    }
    return known.anyMatch(bound -> Constants.compare(bound, value) != 0);
  }
}
