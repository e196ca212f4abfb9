package dev.daybreak.storage.iceberg;

import dev.daybreak.storage.store.ObjectInfo;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one look shows of the table, view, function or schema that has a name, and of its past.
 *
 * @param uuid null if nothing has the name; empty for a schema, which has none
 * @param receipts the last jobs that have changed it, the newest first
 * @param snapshotJobs the jobs that made a table's snapshots
 * @param drops how many tables a warehouse has dropped under the name
 * @param requests a table's, as {@link KeyedRequests#of} gives them
 */
public record NameHistory(
    @Nullable String uuid,
    List<String> receipts,
    List<String> snapshotJobs,
    int drops,
    Map<String, Long> requests) {
  /** The part of it that is logged, to be compared with a later look. */
  public record Pin(@Nullable String uuid, @Nullable String receipt, int drops) {}

  static NameHistory ofTable(Optional<TableInfo> table, int drops) {
    return new NameHistory(
        table.map(TableInfo::uuid).orElse(null),
        table.map(TableInfo::receipts).orElse(List.of()),
        table.stream()
            .flatMap(found -> found.snapshots().stream())
            .flatMap(snapshot -> Stream.ofNullable(snapshot.summary().get(NextVersion.JOB_KEY)))
            .toList(),
        drops,
        table.map(TableInfo::requests).orElse(Map.of()));
  }

  /** Each version of an object counts as another thing, with its writer as its one receipt. */
  public static NameHistory ofObject(Optional<ObjectInfo> object) {
    return new NameHistory(
        object.map(ObjectInfo::etag).orElse(null),
        object.map(ObjectInfo::owner).stream().toList(),
        List.of(),
        0,
        Map.of());
  }

  static <T> NameHistory of(Slot.Content<T> content, Function<T, String> uuid) {
    return new NameHistory(
        content.value().map(uuid).orElse(null), content.receipts().jobs(), List.of(), 0, Map.of());
  }

  public boolean hasAnyOf(List<String> keyed, Instant now) {
    return keyed.stream()
        .anyMatch(each -> KeyedRequests.isAmong(requests, each, now.toEpochMilli()));
  }

  public Pin pin() {
    return new Pin(uuid, new Receipts(receipts).newest(), drops);
  }

  /** Whether it is the thing that was pinned, and still has every receipt since. */
  public boolean continues(Pin earlier) {
    return Objects.equals(uuid, earlier.uuid)
        && (!"".equals(uuid) || earlier.receipt != null)
        && hasReceiptsSince(earlier);
  }

  public boolean hasReceiptsSince(Pin earlier) {
    return new Receipts(receipts).goBackTo(earlier.receipt);
  }
}
