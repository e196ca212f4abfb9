package dev.daybreak.storage.iceberg.expiry;

import dev.daybreak.storage.iceberg.Races;
import dev.daybreak.storage.iceberg.TableHome;
import dev.daybreak.storage.iceberg.TableNeeds;
import dev.daybreak.storage.iceberg.metadata.StoreIo;
import dev.daybreak.storage.iceberg.metadata.UrlLists;
import dev.daybreak.storage.iceberg.rest.RestNames;
import dev.daybreak.storage.iceberg.warehouse.TableFolder;
import dev.daybreak.storage.store.ObjectInfo;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Files that no snapshot has any more, but that unfinished jobs may have pinned. They are listed in
 * {@code metadata/spared-DIGITS-DIGITS} until a sweep has deleted them.
 *
 * @param owner the UUID of a dropped table, or the job of an expiry. A sweep takes only its own
 *     statement's files, since another's may have readers that it does not know
 */
public record SparedFiles(StoreIo io, String root, String owner) {
  private UrlLists notes() {
    return new UrlLists(io, "%s/metadata/spared-%s-".formatted(root, RestNames.digitsOf(owner)));
  }

  /** Comes before the manifests that name them are deleted. */
  void note(Set<String> urls) {
    notes().add(urls);
  }

  public boolean exist() {
    return existAmong(io.metadataFiles(root));
  }

  public boolean existAmong(List<ObjectInfo> metadata) {
    return !notes()
        .among(metadata.stream().map(ObjectInfo::url).collect(Collectors.toSet()))
        .isEmpty();
  }

  /** Deletes those that neither a job nor a table has. Returns whether a job keeps any. */
  public boolean sweep(TableHome home, Supplier<TableNeeds> use) {
    return Races.steady(root, () -> io.briefly(root, () -> sweepOnce(home, use)));
  }

  private boolean sweepOnce(TableHome home, Supplier<TableNeeds> use) {
    boolean left = false;
    for (String note : notes().among(io.metadataUrls(root))) {
      Set<String> urls = notes().read(note);
      if (!Collections.disjoint(urls, use.get().files())) {
        left = true;
        continue;
      }
      Optional<TableHome.Version> current = home.current();
      if (home instanceof TableFolder folder && folder.hasStrayOf(owner)) {
        // The dropped table may have been copied back from a backup.
        return false;
      }
      current
          .map(TableHome.Version::metadata)
          .filter(table -> home instanceof TableFolder || StoreIo.folderOf(table).equals(root))
          .ifPresent(table -> urls.removeAll(new DeadFiles(io, root, table).liveAmong(urls)));
      io.deleteAllBelow(root, urls);
      io.deleteFile(note);
    }
    return left;
  }
}
