package dev.daybreak.gateway;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.CsvPage;
import dev.daybreak.api.Rows;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Reads a result forwards. After its first page it takes pieces of the CSV file, which cost the
 * leader far less than pages, and fetches each while the one before is read. Thread-safe.
 */
final class Cursor {
  /** About what a value takes on the heap, beside its characters. */
  private static final int BYTES_OF_VALUE = 48;

  /** Some clients ask for millions of rows at once. */
  private static final int MAX_VALUES_AT_ONCE = 200_000;

  final List<Rows.Column> columns;
  private final @Nullable String job;
  private final Connection connection;
  private List<List<@Nullable String>> firstRows;
  private byte[] bytes = new byte[0];
  private int at;
  private @Nullable Long nextFrom;
  private @Nullable CompletableFuture<Rows.Piece> next;
  private long held;
  private long given;

  Cursor(Result result, Connection connection) {
    this.columns = result.first().columns();
    this.job = result.job();
    this.connection = connection;
    firstRows = result.first().rows();
    nextFrom = result.first().next();
    hold(
        firstRows.stream()
            .flatMap(List::stream)
            .mapToLong(value -> BYTES_OF_VALUE + (value == null ? 0L : value.length()))
            .sum());
  }

  /** How many rows it has given. */
  synchronized long position() {
    return given;
  }

  /**
   * So many rows or fewer, but none only at the end. After a failure they can be asked for again.
   */
  synchronized List<List<@Nullable String>> next(long wanted) {
    int most = Math.clamp(wanted, 1, 1 + MAX_VALUES_AT_ONCE / Math.max(1, columns.size()));
    List<List<@Nullable String>> rows = firstRows.subList(0, Math.min(most, firstRows.size()));
    firstRows =
        rows.size() == firstRows.size() ? List.of() : firstRows.subList(most, firstRows.size());
    if (rows.isEmpty()) {
      rows = fromFile(most);
    }
    given += rows.size();
    if (!hasMore()) {
      close();
    }
    return rows;
  }

  private List<List<@Nullable String>> fromFile(int most) {
    CsvPage page = CsvPage.of(bytes, at, most);
    while (page.records().isEmpty() && nextFrom != null) {
      takePiece(nextFrom);
      page = CsvPage.of(bytes, at, most);
    }
    if (page.records().isEmpty() && at < bytes.length) {
      throw new IllegalStateException("The result ends within a row");
    }
    at = page.length();
    return page.records();
  }

  private void takePiece(long from) {
    CompletableFuture<Rows.Piece> coming = next == null ? fetch(from) : next;
    next = null;
    Rows.Piece piece;
    try {
      piece = coming.join();
    } catch (CompletionException e) {
      throw new Failure.Raised(Failure.of(requireNonNull(e.getCause())));
    }
    byte[] more = Base64.getDecoder().decode(piece.data());
    int left = bytes.length - at;
    // The next piece is taken to be as large.
    hold((long) left + more.length + piece.data().length());
    bytes = Arrays.copyOfRange(bytes, at, bytes.length + more.length);
    System.arraycopy(more, 0, bytes, left, more.length);
    at = 0;
    nextFrom = piece.next();
    next = nextFrom == null ? null : fetch(nextFrom);
  }

  private CompletableFuture<Rows.Piece> fetch(long from) {
    return CompletableFuture.supplyAsync(
        () -> connection.login.client().file(requireNonNull(job), from),
        Thread::startVirtualThread);
  }

  synchronized boolean hasMore() {
    return !firstRows.isEmpty() || at < bytes.length || nextFrom != null;
  }

  private void hold(long total) {
    connection.hold(total - held);
    held = total;
  }

  synchronized void close() {
    hold(0);
    firstRows = List.of();
    bytes = new byte[0];
    at = 0;
    nextFrom = null;
    next = null;
  }
}
