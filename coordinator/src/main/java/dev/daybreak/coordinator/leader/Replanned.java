package dev.daybreak.coordinator.leader;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableOutput;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a query that was planned again after an upgrade to what its job had pinned: it reads the
 * same files, and its commit notices every change of its table since then.
 */
final class Replanned {
  /** A file of an Iceberg table is never written again, and may be pinned without its version. */
  private record Input(String url, long size, @Nullable String version) {}

  private Replanned() {}

  static Query inPlaceOf(Query earlier, Query again) {
    Set<Input> other = Sets.symmetricDifference(inputsOf(earlier), inputsOf(again));
    if (!other.isEmpty()) {
      throw changed(Collections.min(other.stream().map(Input::url).toList()));
    }
    earlier
        .tables()
        .forEach(
            (name, then) -> {
              if (again.tables().get(name) instanceof PinnedTable now && !then.hasColumnsOf(now)) {
                throw changed("the columns of " + name);
              }
            });
    if (!(again.output() instanceof TableOutput now)
        || !(earlier.output() instanceof TableOutput then)
        || (Objects.equals(now.base(), then.base()) && now.reads().equals(then.reads()))) {
      return again;
    }
    if (then.base() != null
        && !(now.columns().equals(then.columns())
            && now.partitionFields().equals(then.partitionFields()))) {
      throw changed("the columns or partitioning of the table that it writes");
    }
    return new Query(again.select(), again.tables(), again.format(), now.basedAs(then));
  }

  /**
   * A plan does not say which versions of stored views and functions are in it. So only the same
   * plan shows that they have not been replaced.
   */
  static Query onTodaysDefinitions(Query earlier, Supplier<Query> plan) {
    try {
      Query again = plan.get();
      if (again.select().equals(earlier.select())) {
        return again;
      }
    } catch (JobException e) {
      if (e.code() != ErrorCode.TABLE_NOT_FOUND && e.code() != ErrorCode.UNKNOWN_NAME) {
        throw e;
      }
    }
    throw changed("what it takes from the catalog");
  }

  private static Set<Input> inputsOf(Query query) {
    return query.tables().values().stream()
        .flatMap(
            table ->
                table.files().stream()
                    .flatMap(PinnedFile::withDeleteFiles)
                    .map(
                        file ->
                            new Input(
                                file.url(),
                                file.size(),
                                table.schema().fieldIds() == null ? file.etag() : null)))
        .collect(toSet());
  }

  private static JobException changed(String what) {
    return new JobException(
        ErrorCode.INPUT_CHANGED,
        "The job was planned again after an upgrade, and differs from when it was accepted in %s. Submit it again."
            .formatted(what));
  }
}
