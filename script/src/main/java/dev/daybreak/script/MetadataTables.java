package dev.daybreak.script;

import com.google.common.base.Joiner;
import com.google.common.collect.Maps;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Position;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.SparkSettings;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.TableInfo;
import dev.daybreak.storage.iceberg.read.ListedFile;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Defines {@code NAMESPACE.TABLE.snapshots}, {@code .history}, {@code .refs} and {@code .files}, as
 * views of constants.
 */
final class MetadataTables {
  /** Each row is written out in the plan. */
  private static final int MAX_ROWS = 10_000;

  private static final Spelling SPARK = new Spelling(true);

  private MetadataTables() {}

  /** Empty if the name is none of these. */
  static Optional<Script.Definition> find(String name, CatalogLookup lookup) {
    int dot = name.lastIndexOf('.');
    String kind = NameCase.fold(name.substring(dot + 1));
    if (!kind.matches("snapshots|history|refs|files")
        || !IcebergUrl.isName(name.substring(0, Math.max(0, dot)))) {
      return Optional.empty();
    }
    return lookup
        .table(name.substring(0, dot))
        .map(
            table ->
                switch (kind) {
                  case "snapshots" -> snapshots(name, table);
                  case "history" -> history(name, table);
                  case "refs" -> refs(name, table);
                  default -> files(name, lookup.files(table));
                });
  }

  private static Script.Definition snapshots(String name, TableInfo table) {
    return view(
        name,
        "committed_at TIMESTAMP, snapshot_id BIGINT, parent_id BIGINT, operation STRING, manifest_list STRING, summary MAP",
        table.snapshots().stream()
            .map(
                each ->
                    Arrays.<@Nullable Object>asList(
                        each.millis(),
                        each.id(),
                        each.parent(),
                        each.operation(),
                        each.manifestList(),
                        Joiner.on('\u0001').withKeyValueSeparator('\u0002').join(each.summary())))
            .toList());
  }

  private static Script.Definition history(String name, TableInfo table) {
    Map<Long, TableInfo.SnapshotInfo> byId =
        Maps.uniqueIndex(table.snapshots(), TableInfo.SnapshotInfo::id);
    Set<Long> ancestors = new HashSet<>();
    for (Long id = table.currentSnapshot();
        id != null && byId.get(id) instanceof TableInfo.SnapshotInfo each && ancestors.add(id); ) {
      id = each.parent();
    }
    return view(
        name,
        "made_current_at TIMESTAMP, snapshot_id BIGINT, parent_id BIGINT, is_current_ancestor BOOLEAN",
        table.snapshots().stream()
            .flatMap(
                each ->
                    each.madeCurrentMillis().stream()
                        .map(
                            at ->
                                Arrays.<@Nullable Object>asList(
                                    at, each.id(), each.parent(), ancestors.contains(each.id()))))
            .toList());
  }

  private static Script.Definition refs(String name, TableInfo table) {
    return view(
        name,
        "name STRING, type STRING, snapshot_id BIGINT, max_reference_age_in_ms BIGINT",
        table.refs().stream()
            .map(
                each ->
                    Arrays.<@Nullable Object>asList(
                        each.name(),
                        each.isTag() ? "TAG" : "BRANCH",
                        each.snapshot(),
                        each.maxAgeMillis()))
            .toList());
  }

  private static Script.Definition files(String name, List<ListedFile> files) {
    return view(
        name,
        "content INT, file_path STRING, file_format STRING, spec_id INT, record_count BIGINT, file_size_in_bytes BIGINT",
        files.stream()
            .map(
                each ->
                    Arrays.<@Nullable Object>asList(
                        each.content(),
                        each.location(),
                        each.format(),
                        each.spec(),
                        each.rows(),
                        each.bytes()))
            .toList());
  }

  private static Script.Definition view(
      String name, String columns, List<List<@Nullable Object>> rows) {
    if (rows.size() > MAX_ROWS) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s has over %,d rows, and cannot be read.".formatted(name, MAX_ROWS));
    }
    List<String[]> typed =
        Stream.of(columns.split(", ", -1)).map(column -> column.split(" ", -1)).toList();
    String items =
        typed.stream()
            .map(column -> valueOf(column[0], column[1]) + " AS " + column[0])
            .collect(Collectors.joining(", "));
    // The row of nulls lets a table have no other.
    String values =
        Stream.concat(
                Stream.of(Collections.<@Nullable Object>nCopies(typed.size(), null)), rows.stream())
            .map(
                row ->
                    row.stream()
                        .map(value -> value == null ? "NULL" : SPARK.text(value.toString()))
                        .collect(Collectors.joining(",", "(", ")")))
            .collect(Collectors.joining(",\n"));
    List<String> names = typed.stream().map(column -> column[0]).toList();
    var source =
        new StatementText(
            "SELECT %s FROM VALUES %s AS t(%s) WHERE t.%s IS NOT NULL"
                .formatted(items, values, String.join(", ", names), names.getFirst()),
            1,
            1);
    return new Script.Definition(
        new Origin(source.placed(), new SparkSettings(true, ZoneOffset.UTC), null, Set.of()),
        new Statement.View(
            new Position(0),
            NameCase.fold(name),
            false,
            List.of(),
            (Query) source.parse(Language.SPARK, Map.of())));
  }

  private static String valueOf(String column, String type) {
    return (switch (type) {
          case "TIMESTAMP" -> "timestamp_millis(CAST(t.%s AS BIGINT))";
          case "MAP" -> "str_to_map(CAST(t.%s AS STRING), '\\u0001', '\\u0002')";
          default -> "CAST(t.%s AS " + type + ")";
        })
        .formatted(column);
  }
}
