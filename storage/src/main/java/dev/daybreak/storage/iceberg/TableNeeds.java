package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TargetTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What unfinished jobs need of one table.
 *
 * @param files the URLs of the files that they have pinned
 * @param bases the versions on which they have planned their commits
 * @param allSnapshots whether one has planned its commit before the table existed
 */
public record TableNeeds(Set<String> files, List<TargetTable.Version> bases, boolean allSnapshots) {
  public static final TableNeeds NONE = new TableNeeds(Set.of(), List.of(), false);

  /** What these queries need of the table in this folder. */
  public static TableNeeds of(Stream<Query> queries, String folder) {
    Set<String> files = new HashSet<>();
    List<TargetTable.Version> bases = new ArrayList<>();
    queries.forEach(
        query -> {
          query.tables().values().stream()
              .flatMap(table -> table.files().stream())
              .flatMap(PinnedFile::withDeleteFiles)
              .map(PinnedFile::url)
              .filter(url -> url.startsWith(folder + "/"))
              .forEach(files::add);
          if (query.output() instanceof TableOutput output && output.base() != null) {
            bases.add(output.base());
          }
        });
    return new TableNeeds(files, bases, false);
  }

  public TableNeeds withAllSnapshots() {
    return new TableNeeds(files, bases, true);
  }

  public Set<String> among(Set<String> urls) {
    return urls.stream().filter(files::contains).collect(Collectors.toSet());
  }
}
