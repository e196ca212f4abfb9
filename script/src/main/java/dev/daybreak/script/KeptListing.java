package dev.daybreak.script;

import com.google.common.hash.Hashing;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A version of a table of plain files.
 *
 * @param all a digest of its files
 * @param read a digest of those that the view reads
 * @param files a digest of each of the latter; null if the session had no room for them
 * @param schema as it was inferred then; null likewise
 */
public record KeptListing(
    long all, long read, @Nullable List<Long> files, @Nullable TableSchema schema)
    implements KeptTable {
  static KeptListing of(PinnedTable table, List<PinnedFile> read) {
    return new KeptListing(
        digest(table.files()),
        digest(read),
        read.stream().map(file -> digest(List.of(file))).toList(),
        table.schema());
  }

  private static long digest(List<PinnedFile> files) {
    var digest = Hashing.sha256().newHasher();
    files.forEach(
        file -> digest.putUnencodedChars(file.url() + " " + file.etag()).putLong(file.size()));
    return digest.hash().asLong();
  }

  KeptListing withoutFiles() {
    return new KeptListing(all, read, null, null);
  }

  @Override
  public String nameFor(String table) {
    return table + new AsOf.Rows(read).suffix();
  }

  @Override
  public boolean matches(PinnedTable now) {
    return all == digest(now.files());
  }

  @Override
  public Optional<PinnedTable> find(String name, PinnedTable now, Binding binding) {
    if (files == null || schema == null) {
      return Optional.empty();
    }
    Set<Long> wanted = Set.copyOf(files);
    List<PinnedFile> found =
        now.files().stream().filter(file -> wanted.contains(digest(List.of(file)))).toList();
    if (digest(found) != read) {
      return Optional.empty();
    }
    double share =
        (double) found.stream().mapToLong(PinnedFile::size).sum() / Math.max(1, now.sumOfSizes());
    return Optional.of(
        new PinnedTable(
            schema,
            found,
            Math.round(now.rows() * share),
            schema.columns().equals(now.schema().columns()) ? now.stats() : Map.of(),
            ""));
  }

  @Override
  public int fileCount() {
    return files == null || schema == null ? 0 : files.size() + schema.columns().size();
  }
}
