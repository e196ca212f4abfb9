package dev.daybreak.storage.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.rest.RestNames;
import dev.daybreak.storage.iceberg.warehouse.DropMarks;
import dev.daybreak.storage.store.Condition;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a drop leaves of a table: a line with its job, and one with the table's last receipts. By
 * those a writer can still tell whether it had committed.
 *
 * @param receipts null if an older release wrote the note
 */
public record DropNote(String job, @Nullable Receipts receipts) {
  public static Optional<DropNote> at(StoreIo io, String url) {
    return io.files()
        .get(io.urlOf(url))
        .map(file -> new String(file.bytes(), UTF_8).split("\n", 2))
        .map(lines -> new DropNote(lines[0], lines.length < 2 ? null : Receipts.parse(lines[1])));
  }

  /** Where it lies for a catalog's table or view. A warehouse's is one of the {@link DropMarks}. */
  public static String urlInCatalog(String folder, String uuid) {
    return "%s/metadata/%s.dropped".formatted(folder, RestNames.digitsOf(uuid));
  }

  public void write(StoreIo io, String url) {
    String text = receipts == null ? job : job + "\n" + receipts.text();
    io.files().put(io.urlOf(url), text.getBytes(UTF_8), Condition.ALWAYS);
  }
}
