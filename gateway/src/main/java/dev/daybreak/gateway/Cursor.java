package dev.daybreak.gateway;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Rows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Reads a result forwards. It holds one page, and fetches the next meanwhile. Thread-safe. */
final class Cursor {
  /** About what a value takes on the heap, beside its characters. */
  private static final int BYTES_OF_VALUE = 48;

  /** Some clients ask for millions at once. */
  private static final int MAX_ROWS_AT_ONCE = 100_000;

  final List<Rows.Column> columns;
  private final @Nullable String job;
  private final Connection connection;
  private List<List<@Nullable String>> left = List.of();
  private @Nullable Long nextFrom;
  private @Nullable CompletableFuture<Rows> next;
  private long held;
  private long given;

  Cursor(Result result, Connection connection) {
    this.columns = result.first().columns();
    this.job = result.job();
    this.connection = connection;
    take(result.first());
  }

  /** How many rows it has given. */
  synchronized long position() {
    return given;
  }

  /**
   * So many rows or fewer, but none only at the end. A page that fails to come can be asked for
   * again.
   */
  synchronized List<List<@Nullable String>> next(long most) {
    while (left.isEmpty() && nextFrom != null) {
      CompletableFuture<Rows> page = fetch();
      next = null;
      try {
        take(page.join());
      } catch (CompletionException e) {
        throw new Failure.Raised(Failure.of(requireNonNull(e.getCause())));
      }
    }
    if (nextFrom != null) {
      next = fetch();
    }
    int count = Math.min(left.size(), Math.clamp(most, 1, MAX_ROWS_AT_ONCE));
    List<List<@Nullable String>> rows = left.subList(0, count);
    left = count == left.size() ? List.of() : left.subList(count, left.size());
    given += count;
    if (left.isEmpty() && nextFrom == null) {
      close();
    }
    return rows;
  }

  synchronized boolean hasMore() {
    return !left.isEmpty() || nextFrom != null;
  }

  private CompletableFuture<Rows> fetch() {
    long from = requireNonNull(nextFrom);
    return next != null
        ? next
        : CompletableFuture.supplyAsync(
            () -> connection.login.client().rows(requireNonNull(job), from),
            Thread::startVirtualThread);
  }

  private void take(Rows page) {
    long bytes = 0;
    for (List<@Nullable String> row : page.rows()) {
      for (String value : row) {
        bytes += BYTES_OF_VALUE + (value == null ? 0 : value.length());
      }
    }
    // The next page is taken to be as large.
    bytes *= page.next() == null ? 1 : 2;
    connection.hold(bytes - held);
    held = bytes;
    left = page.rows();
    nextFrom = page.next();
  }

  synchronized void close() {
    connection.hold(-held);
    held = 0;
    left = List.of();
    nextFrom = null;
    next = null;
  }
}
