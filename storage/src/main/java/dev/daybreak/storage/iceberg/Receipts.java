package dev.daybreak.storage.iceberg;

import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The last jobs that committed to a table, the newest first. Each commit adds its own, to a
 * property of the table, which no expiry of snapshots touches.
 */
record Receipts(List<String> jobs) {
  static final String KEY = "daybreak.receipts";

  private static final int KEPT = 100;

  static Receipts of(TableMetadata table) {
    return parse(table.properties().get(KEY));
  }

  static Receipts parse(@Nullable String text) {
    return new Receipts(text == null ? List.of() : List.of(text.split(",", -1)));
  }

  String text() {
    return String.join(",", jobs);
  }

  /** Whether none has been pushed out that came after this one, or after there was none. */
  boolean goBackTo(@Nullable String receipt) {
    return receipt == null ? jobs.size() < KEPT : has(receipt);
  }

  @Nullable String newest() {
    return jobs.isEmpty() ? null : jobs.getFirst();
  }

  boolean has(@Nullable String job) {
    return job != null && jobs.contains(job);
  }

  /** The property's value once this job has committed too. */
  String with(String job) {
    return and(job).text();
  }

  /** The list stays as long, since a short one shows that none has been pushed out. */
  Receipts undoing(String job) {
    return new Receipts(
        jobs.stream().map(each -> each.equals(job) ? "undone-" + job : each).toList());
  }

  Receipts and(String job) {
    return new Receipts(Stream.concat(Stream.of(job), jobs.stream()).limit(KEPT).toList());
  }
}
