package dev.daybreak.storage.iceberg;

import java.util.List;
import java.util.stream.Collectors;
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
    return new Receipts(
        table.properties().get(KEY) instanceof String all
            ? List.of(all.split(",", -1))
            : List.of());
  }

  @Nullable String newest() {
    return jobs.isEmpty() ? null : jobs.getFirst();
  }

  boolean has(@Nullable String job) {
    return job != null && jobs.contains(job);
  }

  /** The property's value once this job has committed too. */
  String with(String job) {
    return Stream.concat(Stream.of(job), jobs.stream())
        .limit(KEPT)
        .collect(Collectors.joining(","));
  }
}
