package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.RowLineage;
import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.planner.TableCompaction;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.NamedArgument;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Position;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.SqlText;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.SyntaxTrees;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.storage.iceberg.TableInfo;
import dev.daybreak.storage.iceberg.expiry.Expiry;
import dev.daybreak.storage.table.EditedFiles;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Binds CALL of Iceberg's procedures for upkeep and rollback, with the parameters that they have in
 * Spark.
 */
record Procedures(Binding binding) {
  Bound bind(CatalogStatement.Call call) {
    List<String> parts = call.procedure().parts().stream().map(NameCase::fold).toList();
    boolean ofSystem =
        parts.size() == 1 || (parts.size() <= 3 && parts.get(parts.size() - 2).equals("system"));
    if (parts.size() == 3 && !parts.getFirst().equals(TableNames.CATALOG)) {
      throw binding
          .text()
          .unsupported(
              call.procedure(),
              "A procedure of another catalog (for the pool's, write system.NAME)");
    }
    return switch (ofSystem ? parts.getLast() : "") {
      case "rewrite_data_files" ->
          rewrite(
              call,
              new ProcedureArguments(
                  call, List.of("table", "strategy", "sort_order", "options", "where"), binding));
      case "expire_snapshots" ->
          expire(
              new ProcedureArguments(
                  call,
                  List.of(
                      "table",
                      "older_than",
                      "retain_last",
                      "max_concurrent_deletes",
                      "stream_results",
                      "snapshot_ids",
                      "clean_expired_metadata"),
                  binding));
      case "rollback_to_snapshot" -> {
        var arguments = new ProcedureArguments(call, List.of("table", "snapshot_id"), binding);
        yield move(
            arguments,
            new TableEdit.RollBack(given(arguments.number("snapshot_id"), "snapshot_id", call)));
      }
      case "rollback_to_timestamp" -> {
        var arguments = new ProcedureArguments(call, List.of("table", "timestamp"), binding);
        yield move(
            arguments,
            new TableEdit.RollBackToTime(given(arguments.millis("timestamp"), "timestamp", call)));
      }
      case "set_current_snapshot" -> {
        var arguments =
            new ProcedureArguments(call, List.of("table", "snapshot_id", "ref"), binding);
        var edit = new TableEdit.SetCurrent(arguments.number("snapshot_id"), arguments.text("ref"));
        if ((edit.snapshot() == null) == (edit.ref() == null)) {
          throw binding
              .text()
              .error(ErrorCode.INVALID_ARGUMENT, call, "Give either snapshot_id or ref.");
        }
        yield move(arguments, edit);
      }
      default ->
          throw binding
              .text()
              .unsupported(
                  call.procedure(),
                  "A procedure other than system.rewrite_data_files, expire_snapshots, rollback_to_snapshot, rollback_to_timestamp and set_current_snapshot");
    };
  }

  /** Each procedure's first parameter is its table. */
  static Optional<Expression> tableArgument(CatalogStatement.Call call) {
    return call.arguments().stream()
        .filter(
            each -> !(each instanceof NamedArgument named) || NameCase.same(named.name(), "table"))
        .findFirst()
        .map(each -> each instanceof NamedArgument named ? named.value() : each);
  }

  static Name nameOf(String table) {
    return new Name(new Position(0), List.of(table.replaceAll("[`\"]", "").split("\\.", -1)));
  }

  private TableInfo table(ProcedureArguments arguments) {
    String name = binding.tableName(nameOf(requireNonNull(arguments.text("table"))));
    return CatalogNames.forWriting(binding.resources())
        .table(name)
        .orElseThrow(() -> CatalogNames.missing("table", name));
  }

  private long given(@Nullable Long value, String name, CatalogStatement.Call call) {
    if (value == null) {
      throw binding.text().error(ErrorCode.INVALID_ARGUMENT, call, "Give the %s.".formatted(name));
    }
    return value;
  }

  /** Takes an edit that makes another snapshot the current one. */
  private Bound move(ProcedureArguments arguments, TableEdit edit) {
    TableInfo table = table(arguments);
    String url = binding.resources().writable(table.url());
    return new Bound.CatalogChange(
        new CatalogIntent.AlterTable(
            table.name(), url, table.uuid(), table.receipt(), false, List.of(edit), null));
  }

  private Bound expire(ProcedureArguments arguments) {
    TableInfo table = table(arguments);
    Resources resources = binding.resources();
    String url = resources.writable(table.url());
    var rule =
        new Expiry.Rule(
            arguments.millis("older_than"),
            arguments.number("retain_last") instanceof Long count
                ? Ints.saturatedCast(count)
                : null,
            arguments.numbers("snapshot_ids"));
    List<Expiry.Expired> chosen =
        new Expiry(resources.catalog(), resources.store(), resources::checkWrite, url, table.uuid())
            .choose(rule);
    return chosen.isEmpty()
        ? new Bound.SessionChange(binding.session())
        : new Bound.CatalogChange(
            new CatalogIntent.ExpireSnapshots(table.name(), url, table.uuid(), chosen));
  }

  private Bound rewrite(CatalogStatement.Call call, ProcedureArguments arguments) {
    if (arguments.text("strategy") instanceof String strategy
        && !strategy.matches("(?i)binpack|sort")) {
      throw binding.text().unsupported(call, "The strategy " + strategy);
    }
    var rule = CompactionRule.of(arguments.map("options"));
    TableInfo table = table(arguments);
    if (binding.resources().tableNamed(table.name()).isPresent()) {
      throw binding
          .text()
          .unsupported(call, "Upkeep of a table whose name one of the job's own hides");
    }
    String url = binding.locate(IcebergUrl.inCatalog(table.name()), null);
    TargetTable target =
        binding.target(url, new TableWrite(TableWrite.Mode.APPEND, List.of())).table();
    if (target == null) {
      throw CatalogNames.missing("table", table.name());
    }
    Script rows = binding.scriptOf(rowsOf(table, "ORDER BY", arguments.text("sort_order")));
    PinnedTable pinned = requireNonNull(binding.pin(Set.of(table.name())).get(table.name()));
    target.requireSameColumns(pinned);
    Set<String> chosen =
        rule.choose(
            CatalogNames.forReading(binding.resources()).files(table),
            meeting(table, pinned, arguments.text("where")));
    if (chosen.isEmpty()) {
      return new Bound.SessionChange(binding.session());
    }
    PinnedTable files = EditedFiles.only(pinned, chosen);
    if (RowLineage.isIn(files)) {
      files = RowLineage.shownIn(files);
      target = RowLineage.shownIn(target);
    }
    return Bound.Writes.of(
        url, binding.plan(rows, Map.of(table.name(), files), new TableCompaction(target)::queryOf));
  }

  /** The files that may have a row that meets the condition. Each is then rewritten whole. */
  private List<PinnedFile> meeting(
      TableInfo table, PinnedTable pinned, @Nullable String condition) {
    if (condition == null) {
      return pinned.files();
    }
    var query =
        binding.plan(binding.scriptOf(rowsOf(table, "WHERE", condition)), binding.rowsTarget());
    Set<String> urls = new HashSet<>();
    for (Node.Scan scan : Nodes.find(query.select().root(), Node.Scan.class)) {
      EditedFiles files = EditedFiles.of(pinned, scan.filters());
      urls.addAll(files.dropped());
      files.mixed().files().forEach(file -> urls.add(file.url()));
    }
    return pinned.files().stream().filter(file -> urls.contains(file.url())).toList();
  }

  /** Only that one clause is taken from the text, so nothing else in it can leave a row out. */
  private Query rowsOf(TableInfo table, String clause, @Nullable String text) {
    var start = new Position(0);
    var source = new Source.Named(start, new Name(start, List.of(table.name().split("\\.", -1))));
    Query all = StoredDefinitions.select(List.of(), source);
    if (text == null) {
      return all;
    }
    String sql =
        "SELECT * FROM %s %s %s".formatted(Spelling.of(binding).path(table.name()), clause, text);
    Query query =
        switch (new StatementText(sql, 1, 1).parse(binding.environment().language(), Map.of())) {
          case Query.Ordered ordered
              when ordered.query().equals(all)
                  && ordered.limit() == null
                  && ordered.offset() == null ->
              ordered;
          case Query.Block block
              when block.where() != null && SyntaxTrees.find(block, Source.class).count() == 1 ->
              block;
          default ->
              throw new JobException(
                  ErrorCode.INVALID_ARGUMENT,
                  "'%s' must be only what follows %s, with no subquery.".formatted(text, clause));
        };
    // Its errors point into its own text.
    var _ =
        binding.check(
            new Script(
                new Origin(new SqlText(sql), binding.origin().spark(), null),
                List.of(),
                Map.of(),
                query));
    return query;
  }
}
