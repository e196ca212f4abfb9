package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableRead;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A version of an Iceberg table.
 *
 * @param columns a digest of the ids and names of its fields, up to the id {@code lastField}
 */
public record KeptSnapshot(String uuid, @Nullable Long snapshot, int lastField, String columns)
    implements KeptTable {
  static KeptSnapshot of(TableRead read, PinnedTable table) {
    var fields = fieldsOf(requireNonNull(table.schema().fieldIds()));
    return new KeptSnapshot(
        read.uuid(), read.snapshot(), fields.lastKey(), CachedRows.digest(fields));
  }

  private static NavigableMap<Integer, String> fieldsOf(FieldIds ids) {
    NavigableMap<Integer, String> all = new TreeMap<>(ids.columns());
    ids.children().values().forEach(inner -> all.putAll(fieldsOf(inner)));
    return all;
  }

  @Override
  public String nameFor(String table) {
    return table + new AsOf.Rows(snapshot).suffix();
  }

  @Override
  public boolean matches(PinnedTable now) {
    return isOf(now) && Objects.equals(requireNonNull(now.read()).snapshot(), snapshot);
  }

  /** Whether it is the same table, in which the names of then mean the same columns. */
  private boolean isOf(PinnedTable now) {
    return now.read() instanceof TableRead read
        && read.uuid().equals(uuid)
        && now.schema().fieldIds() instanceof FieldIds ids
        && columns.equals(CachedRows.digest(fieldsOf(ids).headMap(lastField, true)));
  }

  @Override
  public Optional<PinnedTable> find(String name, PinnedTable now, Binding binding) {
    try {
      return isOf(now)
          ? binding.pin(Set.of(nameFor(name))).values().stream().findFirst()
          : Optional.empty();
    } catch (JobException e) {
      if (e.code() == ErrorCode.TABLE_NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public int fileCount() {
    return 0;
  }
}
