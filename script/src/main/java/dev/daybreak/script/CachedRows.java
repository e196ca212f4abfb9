package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableRead;
import dev.daybreak.planner.Optimizer;
import dev.daybreak.script.SessionState.Definition;
import dev.daybreak.script.ViewCache.Reading;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Position;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.RowChange;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.Syntax;
import dev.daybreak.storage.table.Splits;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps the rows of {@linkplain CachedViews cached views}, by recording what they were computed
 * from. Each use computes them from that again, which gives the same rows.
 */
final class CachedRows {
  /** Each takes 10 bytes of a session, which can have 256 KiB. */
  private static final int MAX_FILES = 10_000;

  private final Binding binding;
  private final Set<String> ready = new HashSet<>();
  private SessionState session;

  private CachedRows(Binding binding) {
    this.binding = binding;
    this.session = binding.session();
  }

  /** The session in which to bind a statement. Spark fills a lazy or refreshed cache at its use. */
  static SessionState before(Statement statement, Binding binding) {
    return switch (statement) {
      case CatalogStatement.CreateTable _, Statement.Variable _ -> filledFor(statement, binding);
      case CatalogStatement _, Statement.Temporary _, Statement.Explain _ -> binding.session();
      default -> filledFor(statement, binding);
    };
  }

  static SessionState filledFor(Syntax user, Binding binding) {
    var rows = new CachedRows(binding);
    UsedDefinitions used = rows.walk().outsideCaches();
    queriesOf(user).forEach(query -> used.addThoseOf(query, binding.origin()));
    used.caches().forEach(rows::prepare);
    return rows.session;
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

  private UsedDefinitions walk() {
    return new UsedDefinitions(session, binding.environment(), binding.resources());
  }

  private void prepare(Definition view) {
    if (!ready.add(view.name())) {
      return;
    }
    ViewCache cache = requireNonNull(view.cache());
    boolean holds = hasItsMeaning(view, binding);
    if (holds && !cache.readings().isEmpty()) {
      return;
    }
    walk().outsideCaches().within(view, binding.origin()).caches().forEach(this::prepare);
    session = session.with(holds ? view.with(read(view)) : view.uncached());
  }

  private List<Reading> read(Definition view) {
    UsedDefinitions used = walk().outsideCaches().within(view, binding.origin());
    Map<String, Reading> readings = new LinkedHashMap<>();
    Map<String, String> views = new TreeMap<>();
    for (Definition inner : used.caches()) {
      List<Reading> its = requireNonNull(inner.cache()).readings();
      its.forEach(each -> readings.putIfAbsent(each.id(), each));
      views.put(inner.name(), its.getLast().id());
    }
    List<Reading> inner = List.copyOf(readings.values());
    Instant now = requireNonNull(view.clock());
    var unpinned = Nodes.concat(inner, List.of(new Reading("", now, Map.of(), views)));
    Supplier<Optional<Node>> plan = Suppliers.memoize(() -> planOf(view.with(unpinned)));
    Map<String, KeptTable> tables = new TreeMap<>();
    binding
        .pin(used.tables())
        .forEach(
            (name, table) -> {
              if (table.read() instanceof TableRead read) {
                tables.put(name, KeptSnapshot.of(read, table));
              } else if (table.schema().fieldIds() == null) {
                List<PinnedFile> read =
                    plan.get().map(root -> filesRead(root, name, table)).orElse(table.files());
                tables.put(name, KeptListing.of(table, read));
              }
            });
    String id = digest(List.of(view.name(), now, tables, views));
    return fitted(Nodes.concat(inner, List.of(new Reading(id, now, tables, views))));
  }

  /** Empty if not all its columns can be read. A use of the others may yet succeed. */
  private Optional<Node> planOf(Definition view) {
    Binding within = binding.in(session.with(view));
    try {
      Script all = CatalogNames.allOf(nameOf(view), within);
      return Optional.of(
          within
              .plan(
                  all,
                  binding.pin(all),
                  (select, tables) ->
                      new dev.daybreak.plan.Query(
                          Optimizer.optimize(select, tables), tables, OutputFormat.PARQUET))
              .select()
              .root());
    } catch (JobException e) {
      if (e.codeAtLeader().fault() == ErrorCode.Fault.ENVIRONMENT) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static Expression.Name nameOf(Definition view) {
    return new Expression.Name(new Position(0), List.of(view.name().split("\\.", -1)));
  }

  private static List<PinnedFile> filesRead(Node plan, String name, PinnedTable table) {
    Set<String> urls = new HashSet<>();
    for (Node.Scan scan : Nodes.find(plan, Node.Scan.class)) {
      if (scan.table().equals(name)) {
        if (scan.columns().stream()
            .anyMatch(column -> table.schema().unusable().containsKey(column.name()))) {
          return table.files();
        }
        Splits.whole(table, scan).pieces().forEach(piece -> urls.add(piece.file().url()));
      }
    }
    return table.files().stream().filter(file -> urls.contains(file.url())).toList();
  }

  /** Without the lists of files for which the session has no room. */
  private List<Reading> fitted(List<Reading> readings) {
    long room =
        MAX_FILES
            - session.definitions().stream()
                .flatMap(view -> Stream.ofNullable(view.cache()))
                .flatMap(cache -> cache.readings().stream())
                .flatMap(reading -> reading.tables().values().stream())
                .mapToLong(KeptTable::fileCount)
                .sum();
    List<Reading> fitted = new ArrayList<>();
    for (Reading reading : readings) {
      Map<String, KeptTable> tables = new TreeMap<>(reading.tables());
      for (var table : tables.entrySet()) {
        if (table.getValue() instanceof KeptListing listing && listing.fileCount() > room) {
          table.setValue(listing.withoutFiles());
        }
        room -= table.getValue().fileCount();
      }
      fitted.add(new Reading(reading.id(), reading.now(), tables, reading.views()));
    }
    return fitted;
  }

  /** Spark knows a cache by its plan, so it misses it once a variable in that has another value. */
  static boolean hasItsMeaning(Definition view, Binding binding) {
    return view.cache() instanceof ViewCache cache
        && cache.meaning().equals(meaningOf(view, cache.variables(), binding));
  }

  static String meaningOf(Definition view, List<String> variables, Binding binding) {
    return digest(
        List.of(
            new TreeMap<>(Maps.filterKeys(binding.session().variables(), variables::contains)),
            new CachedRows(binding)
                .walk().within(view, binding.origin()).inOrder().stream()
                    .map(each -> each.origin().text().sql())
                    .toList()));
  }

  static String digest(Object value) {
    return Hashing.sha256().hashUnencodedChars(value.toString()).toString().substring(0, 32);
  }

  /** Given a query's tables, the earlier versions of them that its cached views read. */
  static Map<String, PinnedTable> earlierTables(
      Script script, Map<String, PinnedTable> current, Binding binding) {
    Map<String, PinnedTable> earlier = new TreeMap<>();
    Map<String, JobException> gone = new TreeMap<>();
    for (Definition view : binding.session().definitions()) {
      if (view.cache() instanceof ViewCache cache && uses(script, view)) {
        for (Reading reading : cache.readings()) {
          reading
              .tables()
              .forEach(
                  (name, kept) -> {
                    if (current.get(name) instanceof PinnedTable now && !kept.matches(now)) {
                      kept.find(name, now, binding)
                          .ifPresentOrElse(
                              table -> earlier.put(kept.nameFor(name), table),
                              () -> gone.put(kept.nameFor(name), gone(name, view)));
                    }
                  });
        }
      }
    }
    // A reading that has no list of files may share its version with one that has.
    gone.keySet().removeAll(earlier.keySet());
    if (!gone.isEmpty()) {
      throw gone.values().iterator().next();
    }
    return earlier;
  }

  private static boolean uses(Script script, Definition view) {
    return script.defined().stream()
        .anyMatch(
            each -> each.clock() != null && NameCase.same(each.statement().name(), view.name()));
  }

  private static JobException gone(String table, Definition view) {
    return new JobException(
        ErrorCode.INPUT_CHANGED,
        "%s has changed since %s was cached, and its rows of then cannot be found. REFRESH TABLE %2$s caches the present ones."
            .formatted(table, view.name()));
  }
}
