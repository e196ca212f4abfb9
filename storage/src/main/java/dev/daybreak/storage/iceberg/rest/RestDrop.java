package dev.daybreak.storage.iceberg.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.storage.iceberg.DropNote;
import dev.daybreak.storage.iceberg.Races;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.TableNeeds;
import dev.daybreak.storage.iceberg.commit.Receipts;
import dev.daybreak.storage.iceberg.expiry.DeadFiles;
import dev.daybreak.storage.iceberg.expiry.SparedFiles;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.store.Condition;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * The last step of a job's drop in a REST catalog, and the deletion of files that PURGE asks for.
 *
 * <p>The catalog is never asked to purge, since a gateway's copy of that request could meet a newer
 * table. Instead the table's last metadata is saved as {@code metadata/DIGITS.purged} before the
 * drop, so that any leader can delete that table's files after it.
 *
 * <p>Invariant: no file is deleted until the catalog has accepted the drop, or has the table under
 * no name. The saved metadata proves neither: a refused drop puts the table back.
 */
public final class RestDrop {
  private final RestNames names;
  private final StoreIo io;
  private final String root;
  private final String uuid;
  private final String job;
  private final boolean purge;
  private boolean accepted;

  public RestDrop(
      RestNames names, StoreIo io, String root, String uuid, String job, boolean purge) {
    this.names = names;
    this.io = io;
    this.root = root;
    this.uuid = uuid;
    this.job = job;
    this.purge = purge;
  }

  /** That a table is gone does not say who dropped it, so its job first leaves a note beside it. */
  void dropAt(TableIdentifier transit, Receipts last) {
    new DropNote(job, last).write(io, DropNote.urlInCatalog(root, uuid));
    if (purge) {
      names
          .client()
          .load(transit)
          .map(LoadedTable::metadata)
          .filter(this::isOwn)
          .ifPresent(this::save);
    }
    names.drop(transit);
    accepted = true;
  }

  /** The job that has noted its drop of the table, if any has. */
  Optional<String> dropper() {
    return DropNote.at(io, DropNote.urlInCatalog(root, uuid)).map(DropNote::job);
  }

  /**
   * Deletes the table's files, if that was asked for and the table is gone.
   *
   * @param home the name that it had
   * @return whether some must wait for the end of jobs that read them
   */
  public boolean purge(TableHome home, Supplier<TableNeeds> use) {
    if (!purge) {
      return false;
    }
    var spared = new SparedFiles(io, root, uuid);
    var _ =
        Races.steady(
            root,
            () ->
                io.briefly(
                    root,
                    () -> {
                      if (saved().orElse(null) instanceof TableMetadata table) {
                        if (accepted || home.findRenamed(this::isOwn).isEmpty()) {
                          deleteFiles(table, use, spared);
                        }
                        io.deleteFile(savedUrl());
                      }
                      return true;
                    }));
    return spared.sweep(home, use);
  }

  private void deleteFiles(TableMetadata table, Supplier<TableNeeds> use, SparedFiles spared) {
    var files = new DeadFiles(io, root, table);
    if (!files.mayDelete()) {
      return;
    }
    var _ = files.delete(table.snapshots(), List.of(), urls -> use.get().among(urls), spared);
    files.deleteStatistics(null);
    Set<String> versions = new HashSet<>(Set.of(StoreIo.plain(table.metadataFileLocation())));
    table.previousFiles().forEach(each -> versions.add(StoreIo.plain(each.file())));
    // A newer table in this folder would have the same plain numbers.
    versions.removeIf(url -> url.matches(".*/v\\d+(\\.gz)?\\.metadata\\.json"));
    io.deleteAllBelow(root, versions);
  }

  private boolean isOwn(TableMetadata table) {
    return uuid.equals(String.valueOf(table.uuid()));
  }

  private String savedUrl() {
    return io.urlOf("%s/metadata/%s.purged".formatted(root, RestNames.digitsOf(uuid + job)));
  }

  /**
   * As a line with the URL of its metadata file, which the pool may be unable to read, and JSON.
   */
  private void save(TableMetadata table) {
    String text = table.metadataFileLocation() + "\n" + TableMetadataParser.toJson(table);
    io.files().put(savedUrl(), text.getBytes(UTF_8), Condition.ALWAYS);
  }

  private Optional<TableMetadata> saved() {
    return io.files()
        .get(savedUrl())
        .map(file -> new String(file.bytes(), UTF_8).split("\n", 2))
        .map(lines -> TableMetadataParser.fromJson(lines[0], lines[1]));
  }
}
