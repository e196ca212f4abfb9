package dev.daybreak.gateway;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.CsvPage;
import dev.daybreak.api.Rows;
import dev.daybreak.plan.JobException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a result forwards. After its first page it takes pieces of the CSV file, which cost the
 * leader far less than pages. Thread-safe.
 */
final class Cursor {
  /** About what a value takes on the heap, beside its characters. */
  private static final int BYTES_OF_VALUE = 48;

  /** Some clients ask for millions of rows at once. */
  private static final int MAX_VALUES_AT_ONCE = 200_000;

  final List<Rows.Column> columns;
  private final Pieces pieces;
  private final Connection connection;
  private List<List<@Nullable String>> firstRows;
  private byte[] bytes = new byte[0];
  private int at;
  private @Nullable Long nextFrom;
  private long columnBytes;
  private long held;
  private long given;

  Cursor(Result result, Connection connection) {
    this.columns = result.first().columns();
    String job = result.job();
    pieces = new Pieces(from -> connection.login.client().file(requireNonNull(job), from));
    this.connection = connection;
    firstRows = result.first().rows();
    nextFrom = result.first().next();
    columnBytes =
        columns.stream()
            .mapToLong(
                column -> 2L * BYTES_OF_VALUE + column.name().length() + column.type().length())
            .sum();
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
  synchronized List<WireColumn> next(long wanted) {
    int most = Math.clamp(wanted, 1, 1 + MAX_VALUES_AT_ONCE / Math.max(1, columns.size()));
    List<WireColumn> reply = RowSets.emptyColumns(columns);
    if (firstRows.isEmpty()) {
      fromFile(most, reply);
    } else {
      fromFirstRows(Math.min(most, firstRows.size()), reply);
    }
    if (!hasMore()) {
      dropRows();
    }
    return reply;
  }

  private void fromFirstRows(int count, List<WireColumn> reply) {
    for (List<@Nullable String> row : firstRows.subList(0, count)) {
      for (int i = 0; i < row.size(); i++) {
        reply.get(i).add(row.get(i));
      }
    }
    given += count;
    firstRows = count == firstRows.size() ? List.of() : firstRows.subList(count, firstRows.size());
  }

  private void fromFile(int most, List<WireColumn> reply) {
    long before = given;
    CsvPage.Reader reader =
        (starts, fields) -> {
          for (int i = 0; i < fields; i++) {
            reply.get(i).add(bytes, starts[i], starts[i + 1] - 1);
          }
          given++;
        };
    at = CsvPage.scan(bytes, at, most, reader);
    while (given == before && nextFrom != null) {
      takePiece(nextFrom);
      at = CsvPage.scan(bytes, at, most, reader);
    }
    if (given == before && at < bytes.length) {
      throw new IllegalStateException("The result ends within a row");
    }
  }

  private void takePiece(long from) {
    Pieces.Piece piece = pieces.take(from);
    byte[] more = piece.bytes();
    int left = bytes.length - at;
    long rest = piece.fileSize() - from;
    try {
      hold(left + Math.min(rest, (1L + Pieces.AHEAD) * more.length));
    } catch (JobException e) {
      pieces.forget();
      throw e;
    }
    bytes = Arrays.copyOfRange(bytes, at, bytes.length + more.length);
    System.arraycopy(more, 0, bytes, left, more.length);
    at = 0;
    nextFrom = more.length < rest ? from + more.length : null;
  }

  synchronized boolean hasMore() {
    return !firstRows.isEmpty() || at < bytes.length || nextFrom != null;
  }

  private void hold(long ofRows) {
    long total = columnBytes + ofRows;
    connection.hold(total - held);
    held = total;
  }

  synchronized void close() {
    columnBytes = 0;
    dropRows();
  }

  private void dropRows() {
    hold(0);
    firstRows = List.of();
    bytes = new byte[0];
    at = 0;
    nextFrom = null;
    pieces.forget();
  }
}
