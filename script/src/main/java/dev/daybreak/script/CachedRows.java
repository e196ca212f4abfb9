package dev.daybreak.script;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.StoredRows;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.planner.QueryTarget;
import dev.daybreak.planner.stage.StoringStages;
import dev.daybreak.script.SessionState.Definition;
import dev.daybreak.script.ViewCache.Content;
import dev.daybreak.sql.bind.names.TableColumn;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Position;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.RowChange;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.Syntax;
import dev.daybreak.sql.syntax.ViewRows;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.table.Tables;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the rows of {@linkplain CachedViews cached views} at the moment that Spark computes them.
 * Each later use scans those files.
 */
public final class CachedRows {
  /**
   * A view whose rows a job is storing. It is logged with the statement's turn.
   *
   * @param endsStatement whether the statement is the view's CACHE TABLE. Any other is bound again
   */
  public record Filling(
      Definition view,
      List<String> names,
      List<Type> types,
      List<Integer> valueless,
      List<ViewRows.Direction> order,
      List<String> sources,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          Map<String, String> limits,
      @JsonInclude(JsonInclude.Include.NON_NULL) ViewRows.@Nullable Naming naming,
      boolean endsStatement) {
    /** The session once the job has succeeded. */
    public SessionState doneIn(String folder, SessionState session) {
      var rows = new ViewRows(new StoredRows(folder, types, valueless), names, order, naming);
      return session.with(view.holding(new Content(rows, sources, limits)));
    }
  }

  private CachedRows() {}

  /** The session in which to bind a statement: without the caches that Spark would miss. */
  static SessionState before(Statement statement, Binding binding) {
    return readsRows(statement) ? withoutStale(statement, binding) : binding.session();
  }

  /** Spark fills a lazy or refreshed cache at its use. */
  static Optional<Bound> dueBefore(Statement statement, Binding binding) {
    return binding.session().definitions().stream().anyMatch(CachedRows::isEmpty)
            && readsRows(statement)
        ? firstEmpty(statement, binding).map(view -> fill(view, false, binding))
        : Optional.empty();
  }

  /** What an eager CACHE TABLE comes to, given the session in which its view is marked. */
  static Bound filling(Expression.Name name, Binding marked) {
    var use = new Source.Named(name.at(), name);
    Binding binding = marked.in(withoutStale(use, marked));
    if (!(firstEmpty(use, binding).orElse(null) instanceof Definition view)) {
      return new Bound.SessionChange(binding.session());
    }
    return fill(view, cachesOf(use, binding).contains(view), binding);
  }

  private static boolean readsRows(Statement statement) {
    return switch (statement) {
      case CatalogStatement.CreateTable _, Statement.Variable _ -> true;
      case CatalogStatement _, Statement.Temporary _, Statement.Explain _ -> false;
      default -> true;
    };
  }

  private static boolean isEmpty(Definition view) {
    return view.cache() != null && view.content() == null;
  }

  private static SessionState withoutStale(Syntax user, Binding binding) {
    return reached(user, binding).stream()
        .filter(view -> !hasItsMeaning(view, binding))
        .findFirst()
        .map(stale -> withoutStale(user, binding.in(binding.session().with(stale.uncached()))))
        .orElse(binding.session());
  }

  private static Optional<Definition> firstEmpty(Syntax user, Binding binding) {
    return reached(user, binding).stream().filter(CachedRows::isEmpty).findFirst();
  }

  /** The caches that it reads, each after those that are needed to fill it. */
  private static List<Definition> reached(Syntax user, Binding binding) {
    Map<String, Definition> found = new LinkedHashMap<>();
    cachesOf(user, binding).forEach(view -> reach(view, found, binding));
    return List.copyOf(found.values());
  }

  private static void reach(Definition view, Map<String, Definition> found, Binding binding) {
    if (isEmpty(view) && !found.containsKey(view.name())) {
      // This walk refuses views that use each other.
      var _ = walk(binding).within(view, binding.origin());
      walk(binding)
          .outsideCaches()
          .within(view, binding.origin())
          .caches()
          .forEach(inner -> reach(inner, found, binding));
    }
    found.putIfAbsent(view.name(), view);
  }

  private static List<Definition> cachesOf(Syntax user, Binding binding) {
    UsedDefinitions used = walk(binding).outsideCaches();
    queriesOf(user).forEach(query -> used.addThoseOf(query, binding.origin()));
    return used.caches();
  }

  /** Each part of a change stands under its WITH, which may hide a view. */
  private static List<? extends Syntax> queriesOf(Syntax user) {
    if (!(user instanceof RowChange change)) {
      return List.of(user);
    }
    return change.changes().stream()
        .flatMap(each -> each.parts().stream())
        .map(
            part ->
                switch (part) {
                  case Query query -> change.queryOf(query);
                  case Source source -> change.queryOf(StoredDefinitions.select(List.of(), source));
                  case Expression value ->
                      change.queryOf(StoredDefinitions.select(List.of(value), null));
                  default -> part;
                })
        .toList();
  }

  private static UsedDefinitions walk(Binding binding) {
    return new UsedDefinitions(binding.session(), binding.environment(), binding.resources());
  }

  private static Bound fill(Definition view, boolean endsStatement, Binding present) {
    Binding binding = present.at(requireNonNull(view.clock()));
    var name = new Expression.Name(new Position(0), List.of(view.name().split("\\.", -1)));
    Script all = CatalogNames.allOf(name, binding);
    var query =
        binding.plan(
            all.ofWholeView(view.name()), new QueryTarget(OutputFormat.FILE_LIST, null, null));
    Select select = query.select();
    return new Bound.Fill(
        new Filling(
            view,
            select.names(),
            StoringStages.columnsOf(query).stream().map(Symbol::type).toList(),
            valuelessAmong(select.names(), all, binding),
            select.order().stream()
                .map(key -> new ViewRows.Direction(key.descending(), key.nullsFirst()))
                .toList(),
            sourcesOf(all, query.tables(), binding.session()),
            limitsOf(select.names(), all, binding),
            binding.naming(all),
            endsStatement),
        query);
  }

  private static Map<String, String> limitsOf(List<String> names, Script script, Binding binding) {
    Map<String, String> copied = new TableFormats(binding).copiedLimits(script);
    Map<String, String> limits = new TreeMap<>();
    for (int i = 0; i < names.size(); i++) {
      if (copied.get(names.get(i)) instanceof String limit) {
        limits.put(StoredRows.nameOf(i), limit);
      }
    }
    return limits;
  }

  private static List<Integer> valuelessAmong(List<String> names, Script script, Binding binding) {
    Map<String, PinnedTable> tables = binding.pin(script);
    if (tables.values().stream().allMatch(table -> table.schema().valueless().isEmpty())) {
      return List.of();
    }
    Map<String, TableColumn> copies = binding.copies(script);
    return IntStream.range(0, names.size())
        .filter(
            i ->
                copies.get(names.get(i)) instanceof TableColumn(String table, String column)
                    && requireNonNull(tables.get(table)).schema().valueless().contains(column))
        .boxed()
        .toList();
  }

  private static List<String> sourcesOf(
      Script script, Map<String, PinnedTable> tables, SessionState session) {
    Set<String> sources = new TreeSet<>();
    contentsIn(script, session).values().forEach(inner -> sources.addAll(inner.sources()));
    tables.forEach(
        (name, table) -> {
          if (table.read() != null) {
            // The name of a catalog's table does not say where it lies.
            table.files().stream().limit(1).forEach(file -> sources.add(file.url()));
          } else if (!StoredRows.isTable(name)) {
            sources.add(table.schema().url());
          }
        });
    return List.copyOf(sources);
  }

  /** By the names of the cached views that the query reads. */
  static Map<String, Content> contentsIn(Script script, SessionState session) {
    Map<String, Content> contents = new TreeMap<>();
    for (Definition view : session.definitions()) {
      if (view.content() instanceof Content content
          && script.defined().stream().anyMatch(each -> content.rows().equals(each.rows()))) {
        contents.put(view.name(), content);
      }
    }
    return contents;
  }

  /** Spark knows a cache by its plan, so it misses it once a variable in that has another value. */
  static boolean hasItsMeaning(Definition view, Binding binding) {
    return view.cache() instanceof ViewCache cache
        && (view.isCheckpoint()
            || cache.meaning().equals(meaningOf(view, cache.variables(), binding)));
  }

  static String meaningOf(Definition view, List<String> variables, Binding binding) {
    var meaning =
        List.of(
            new TreeMap<>(Maps.filterKeys(binding.session().variables(), variables::contains)),
            walk(binding).within(view, binding.origin()).inOrder().stream()
                .map(each -> each.origin().text().sql())
                .toList());
    return Hashing.sha256().hashUnencodedChars(meaning.toString()).toString().substring(0, 32);
  }

  /** The files of the cached views that a query reads, by the names that its plan gives them. */
  static Map<String, PinnedTable> pin(Script script, Binding binding) {
    Map<String, PinnedTable> tables = new TreeMap<>();
    contentsIn(script, binding.session())
        .forEach(
            (view, content) -> {
              content.sources().forEach(binding.resources()::checkRead);
              tables.put(content.rows().stored().table(), pin(view, content, binding.resources()));
            });
    return tables;
  }

  private static PinnedTable pin(String view, Content content, Resources resources) {
    StoredRows rows = content.rows().stored();
    if (content.equals(Content.LOST)
        || !(resources.store().get(rows.folder() + "/" + StoredRows.LIST).orElse(null)
            instanceof ObjectContent list)) {
      throw new JobException(
          ErrorCode.INPUT_CHANGED,
          "The cached rows of %s are gone, as after an upgrade or a day without use. REFRESH TABLE %1$s caches the present ones."
              .formatted(view));
    }
    PinnedTable listed =
        rows.pinned(new String(list.bytes(), UTF_8).lines().map(StoredRows.File::parse).toList());
    if (listed.files().isEmpty()) {
      return listed;
    }
    // Their footers have the statistics.
    var spec = new TableSpec(rows.dataFolder(), TableFormat.PARQUET, rows.fields(), List.of());
    return new Tables(resources.store())
        .pin(spec, listed, _ -> true, _ -> {}, () -> {})
        .with(listed.schema());
  }
}
