package dev.daybreak.storage.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.RowEdit;
import dev.daybreak.plan.table.SnapshotEntry;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.source.Pruning;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The files of an Iceberg table from which a statement removes the rows that pass some filters.
 *
 * @param dropped the URLs of those whose bounds show that every row does
 * @param mixed those that must be read to tell
 */
public record EditedFiles(List<String> dropped, PinnedTable mixed) {
  public static EditedFiles of(PinnedTable table, List<Expr> filters) {
    Map<Pruning.Verdict, Set<String>> urls = new EnumMap<>(Pruning.Verdict.class);
    Layout.unpack(table)
        .forEach(
            (file, groups) ->
                urls.computeIfAbsent(
                        Pruning.judge(filters, groups.getFirst()::boundsOf), _ -> new TreeSet<>())
                    .add(table.files().get(file).url()));
    Set<String> mixed = urls.getOrDefault(Pruning.Verdict.SOME, Set.of());
    return new EditedFiles(
        urls.getOrDefault(Pruning.Verdict.ALL, Set.of()).stream()
            .filter(url -> !mixed.contains(url))
            .toList(),
        KeptFiles.only(table, file -> mixed.contains(file.url())));
  }

  /** The table with only the files at these URLs. */
  public static PinnedTable only(PinnedTable table, Set<String> urls) {
    return KeptFiles.only(table, file -> urls.contains(file.url()));
  }

  /** The table as {@link RowEdit#ROWS}. */
  public static PinnedTable numbered(PinnedTable table) {
    Map<Integer, List<Layout.Group>> layout = Layout.unpack(table);
    List<PinnedFile> files = new ArrayList<>();
    long first = 0;
    for (PinnedFile file : table.files()) {
      var numbers =
          new SnapshotEntry.Numbers(
              first, requireNonNull(layout.get(files.size())).getFirst().rows());
      SnapshotEntry entry = requireNonNullElse(file.entry(), SnapshotEntry.PLAIN);
      files.add(new PinnedFile(file.url(), file.size(), file.etag(), entry.with(numbers)));
      first = numbers.end();
    }
    TableSchema schema = table.schema();
    return new PinnedTable(
        schema.withColumns(Nodes.concat(schema.columns(), List.of(RowEdit.ROW))),
        files,
        table.rows(),
        table.stats(),
        table.layout(),
        table.read());
  }
}
