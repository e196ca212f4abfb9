package dev.daybreak.storage.iceberg.warehouse;

import static java.util.Objects.requireNonNull;

import dev.daybreak.storage.iceberg.DropNote;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.commit.NextVersion;
import dev.daybreak.storage.store.ObjectInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;

/**
 * What dropped tables have left in a metadata folder: for each a {@link DropNote} named {@code
 * dropped-NUMBER-UUID}, with the number of its last version.
 *
 * <p>Invariant: no number is used twice. A new table starts above the marks, so a delete that comes
 * late takes none of its versions, and a version that comes late is not taken for one of them.
 *
 * @param numbers by UUID
 */
public record DropMarks(Map<String, Integer> numbers) {
  /** The property of a table's last version, whose commit drops it. It has the job's id. */
  static final String TOMBSTONE_KEY = "daybreak.dropped-by";

  private static final Pattern NAME = Pattern.compile(".*/dropped-(\\d{1,9})-([^/.]+)");

  public static DropMarks among(List<ObjectInfo> files) {
    Map<String, Integer> numbers = new HashMap<>();
    for (ObjectInfo file : files) {
      Matcher name = NAME.matcher(file.url());
      if (name.matches()) {
        numbers.merge(
            requireNonNull(name.group(2)),
            Integer.parseInt(requireNonNull(name.group(1))),
            Math::max);
      }
    }
    return new DropMarks(numbers);
  }

  public Set<String> uuids() {
    return numbers.keySet();
  }

  int floor() {
    return numbers.values().stream().reduce(0, Math::max);
  }

  static String nameFor(int number, String uuid) {
    return "dropped-%d-%s".formatted(number, uuid);
  }

  static boolean isTombstone(TableMetadata table) {
    return table.properties().containsKey(TOMBSTONE_KEY);
  }

  /**
   * Whether the version is of a dropped table, or of a creation that was overtaken by a drop. Other
   * engines know no marks, and start a new table at 1.
   */
  boolean rulesOut(TableHome.Version version) {
    TableMetadata table = version.metadata();
    return numbers.containsKey(String.valueOf(table.uuid()))
        || (version.number() <= floor() && table.properties().containsKey(NextVersion.CREATOR_KEY));
  }
}
