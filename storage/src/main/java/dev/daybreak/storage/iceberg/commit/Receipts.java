package dev.daybreak.storage.iceberg.commit;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The last jobs that committed to a table, the newest first. Each commit adds its own, to a
 * property of the table, which no expiry of snapshots touches.
 */
public record Receipts(List<String> jobs) {
  public static final String KEY = "daybreak.receipts";

  static final int KEPT = 100;

  public static Receipts of(TableMetadata table) {
    return parse(table.properties().get(KEY));
  }

  public static Receipts parse(@Nullable String text) {
    return new Receipts(text == null ? List.of() : List.of(text.split(",", -1)));
  }

  public String text() {
    return String.join(",", jobs);
  }

  /** Whether none has been pushed out that came after this one, or after there was none. */
  public boolean goBackTo(@Nullable String receipt) {
    return receipt == null ? jobs.size() < KEPT : has(receipt);
  }

  public @Nullable String newest() {
    return jobs.isEmpty() ? null : jobs.getFirst();
  }

  public boolean has(@Nullable String job) {
    return job != null && jobs.contains(job);
  }

  /**
   * The property's value once this job has committed too.
   *
   * <p>Invariant: no statement commits to a table that shows its effect, or a later one of its
   * script. The commit is on condition of these receipts, so this holds whatever a restore has
   * forgotten.
   */
  public String with(String job) {
    for (String other : jobs) {
      if (rulesOut(other, job)) {
        throw new JobException(
            ErrorCode.OUTCOME_UNKNOWN,
            "The pool was restored from a backup, after which the script had gone on: its table has the commit of %s. Look at its tables, and submit what is left."
                .formatted(other));
      }
    }
    return and(job).text();
  }

  /**
   * Whether the other job has its receipt here, and shows this statement's effect or a later one.
   */
  boolean rulesOut(@Nullable String other, String job) {
    return other != null
        && !other.equals(job)
        && StatementId.of(job).orElse(null) instanceof StatementId own
        && StatementId.of(other).filter(id -> id.implies(own)).isPresent()
        && has(other);
  }

  /** The list stays as long, since a short one shows that none has been pushed out. */
  public Receipts undoing(String job) {
    return new Receipts(
        jobs.stream().map(each -> each.equals(job) ? "undone-" + job : each).toList());
  }

  public Receipts and(String job) {
    return new Receipts(Stream.concat(Stream.of(job), jobs.stream()).limit(KEPT).toList());
  }
}
