package dev.daybreak.coordinator.log;

import static tools.jackson.databind.SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.api.Api;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableRead;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.StoredSql;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table as a script's statement found it, before any filter left files out. So listing it again
 * tells whether it has changed, with no need to bind the statement.
 *
 * @param name as the statement's plan has it
 * @param url in the form that a job's output would have
 * @param needs the right that the team must keep, if it has named the table and the job is an
 *     operator's
 * @param read null unless it is an Iceberg table
 * @param files null unless the statement has defined it by its path
 */
public record TableDigest(
    String name,
    String url,
    String digest,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Right needs,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TableRead read,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TableSpec files) {
  /** A table that is written has an entry of its own, with no digest. */
  public enum Right {
    READ,
    WRITE
  }

  public TableDigest(String name, String url, String digest) {
    this(name, url, digest, null);
  }

  public TableDigest(String name, String url, String digest, @Nullable Right needs) {
    this(name, url, digest, needs, null, null);
  }

  /** Another snapshot may have the same files. */
  public boolean isListedAs(TableDigest other) {
    return equals(new TableDigest(other.name, other.url, other.digest, other.needs, read, files));
  }

  /** A stored view or function, which has its kind in place of a URL. */
  public static TableDigest of(StoredSql.Kind kind, CatalogLookup.Stored stored) {
    return new TableDigest(
        stored.name(),
        kind.name(),
        Stored.digest(
            Api.JSON.writer().with(ORDER_MAP_ENTRIES_BY_KEYS).writeValueAsBytes(stored.sql())));
  }

  /** Empty for a table. */
  public Optional<StoredSql.Kind> kindOfDefinition() {
    return Stream.of(StoredSql.Kind.values()).filter(kind -> kind.name().equals(url)).findAny();
  }

  public static TableDigest of(String name, TableDefinition definition, PinnedTable table) {
    String url = table.read() instanceof TableRead read ? read.url() : definition.path();
    return new TableDigest(
        name,
        url,
        InputDigest.ofTable(definition, table),
        definition.grants() == null ? null : Right.READ,
        table.read(),
        null);
  }

  public static TableDigest of(String name, TableSpec files, PinnedTable table) {
    return new TableDigest(
        name,
        files.url(),
        InputDigest.ofTable(TableDefinition.of(files.url()), table),
        null,
        null,
        files);
  }
}
