package dev.daybreak.script;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableEdit;
import dev.daybreak.script.SessionState.Definition;
import dev.daybreak.script.SessionState.Kind;
import dev.daybreak.script.ViewCache.Fate;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.TableNames;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a view's cache begins, is refreshed and ends. Spark keeps such a view's {@linkplain
 * CachedRows rows}, and so the {@code now()} in them. It computes them again after its own session
 * has written or refreshed what they come from, and lets them go once that is dropped or replaced.
 */
public final class CachedViews {
  private CachedViews() {}

  static Bound bind(Statement.Tuning tuning, Binding binding) {
    Binding after = binding.in(after(tuning, binding));
    return tuning.action() == Statement.Tuning.Action.CACHE && tuning.table() instanceof Name view
        ? CachedRows.filling(view, after)
        : new Bound.SessionChange(after.session());
  }

  /** Takes the session in which the view is defined. */
  static Bound bind(Statement.View view, Binding defined) {
    var name = new Name(view.at(), view.name());
    return switch (view.caching()) {
      case NONE -> new Bound.SessionChange(defined.session());
      case LAZY -> new Bound.SessionChange(marked(name, defined));
      case EAGER -> CachedRows.filling(name, defined.in(marked(name, defined)));
      case CHECKPOINT -> {
        SessionState session = defined.session();
        Definition own = session.find(Kind.VIEW, view.name()).orElseThrow();
        yield CachedRows.filling(
            name,
            defined.in(
                session.with(own.cached(defined.environment().now(), ViewCache.OF_CHECKPOINT))));
      }
    };
  }

  private static SessionState after(Statement.Tuning tuning, Binding binding) {
    if (!(tuning.table() instanceof Name table)) {
      return changed(
          binding.session(),
          _ -> tuning.action() == Statement.Tuning.Action.UNCACHE,
          Definition::uncached);
    }
    return switch (tuning.action()) {
      case NONE -> binding.session();
      case CACHE, CACHE_LAZY -> marked(table, binding);
      case UNCACHE ->
          binding.session().find(Kind.VIEW, table.toString()).orElse(null) instanceof Definition own
              ? changed(binding.session(), own::equals, Definition::uncached)
              : changed(
                  binding.session(),
                  view -> watches(view, meaningOf(table, binding)),
                  Definition::uncached);
      case REFRESH -> {
        var used =
            new UsedDefinitions(binding.session(), binding.environment(), binding.resources());
        used.addThoseOf(new Source.Named(table.at(), table), binding.origin());
        yield PathReads.listingAgain(used.names().stream(), refreshed(table, binding));
      }
      case REFRESH_PATH ->
          PathReads.listingAgain(
              binding.session().definitions().stream().flatMap(view -> pathsOf(view, table.last())),
              refreshed(readersOfPath(table.last(), CachedViews::watches, binding), binding));
    };
  }

  private static Predicate<Definition> readersOfPath(
      String path, BiPredicate<Definition, String> reads, Binding binding) {
    Resources resources = binding.resources();
    return view ->
        pathsOf(view, path).findAny().isPresent()
            || resources.tableNames().stream()
                .filter(given -> reads.test(view, given))
                .map(given -> asFolder(resources.table(given).url()).replaceFirst("[*?\\[{].*", ""))
                .anyMatch(
                    root -> root.startsWith(asFolder(path)) || asFolder(path).startsWith(root));
  }

  private static Stream<String> pathsOf(Definition view, String folder) {
    return view.reads().stream()
        .filter(PathReads.inFolder(folder))
        .filter(read -> !view.unwatched().contains(read));
  }

  private static String asFolder(String url) {
    return url.endsWith("/") ? url : url + "/";
  }

  /** Only a view's caching leaves a record. */
  private static SessionState marked(Name table, Binding binding) {
    SessionState session = binding.session();
    String name = meaningOf(table, binding);
    Definition view =
        session
            .find(Kind.VIEW, name)
            .or(() -> session.find(Kind.STORED_VIEW, name))
            .orElse(
                new Definition(Kind.STORED_VIEW, name, binding.source(), true, "", "", List.of()));
    if (CachedRows.hasItsMeaning(view, binding)) {
      return session;
    }
    var used = new UsedDefinitions(session, binding.environment(), binding.resources());
    used.addThoseOf(new Source.Named(table.at(), table), binding.origin());
    if (used.inOrder().isEmpty()) {
      return session;
    }
    var watched =
        new UsedDefinitions(session, binding.environment(), binding.resources())
            .outsideSubqueries();
    watched.addThoseOf(new Source.Named(table.at(), table), binding.origin());
    List<String> reads = withAliases(used.names(), binding);
    List<String> unwatched =
        reads.stream()
            .filter(Predicate.not(withAliases(watched.names(), binding)::contains))
            .toList();
    List<String> variables = variablesOf(table, binding);
    String meaning = CachedRows.meaningOf(view, variables, binding);
    return session.with(
        view.cached(
            binding.environment().now(),
            new ViewCache(reads, unwatched, variables, meaning, null, null)));
  }

  /** Only binding can tell which it reads, since a column hides a variable of its name. */
  private static List<String> variablesOf(Name view, Binding binding) {
    Map<String, Literal> all = binding.session().variables();
    Set<String> read = new TreeSet<>();
    if (!all.isEmpty()) {
      Script use = CatalogNames.allOf(view, binding);
      Map<String, Literal> watched =
          Maps.transformEntries(
              all,
              (name, value) -> {
                read.add(name);
                return value;
              });
      var _ = binding.check(new Script(use.origin(), use.defined(), watched, use.query()));
    }
    return List.copyOf(read);
  }

  /** A table that the job is given may also be written under another name. */
  private static List<String> withAliases(List<String> names, Binding binding) {
    return names.stream()
        .flatMap(name -> Stream.of(name, aliasOf(name, binding)))
        .distinct()
        .toList();
  }

  private static String aliasOf(String name, Binding binding) {
    Resources resources = binding.resources();
    return resources
        .tableNamed(name)
        .filter(_ -> binding.session().find(Kind.VIEW, name).isEmpty())
        .map(given -> resources.table(given).url())
        .map(url -> NameCase.fold(requireNonNullElse(IcebergUrl.catalogName(url), url)))
        .orElse(name);
  }

  static SessionState refreshed(Name table, Binding binding) {
    return changed(
        refreshed(view -> watches(view, meaningOf(table, binding)), binding),
        subqueryReaders(table, binding),
        view -> view.holding(null));
  }

  /**
   * With Iceberg's catalog Spark does look into subqueries. The clock stays all the same, or a
   * DELETE up to the cached time would take rows that were not copied.
   */
  private static Predicate<Definition> subqueryReaders(Name table, Binding binding) {
    return view ->
        view.unwatched().contains(meaningOf(table, binding)) && isIceberg(table, binding);
  }

  /** Whether it is an Iceberg table with no other declared format. */
  private static boolean isIceberg(Name table, Binding binding) {
    String name = meaningOf(table, binding);
    return IcebergUrl.isInCatalog(IcebergUrl.ofOutput(name))
        ? binding.session().find(Kind.VIEW, name).isEmpty()
            && CatalogNames.forReading(binding.resources())
                .table(name)
                .filter(found -> found.declared().isIceberg())
                .isPresent()
        : IcebergUrl.is(name);
  }

  private static SessionState refreshed(Predicate<Definition> which, Binding binding) {
    return changed(binding.session(), which, view -> emptied(view, binding.environment().now()));
  }

  static SessionState withoutReadersOf(String name, SessionState session) {
    return changed(session, view -> reads(view, name), Definition::uncached);
  }

  /**
   * Notes what a statement will do to the caches. That must wait for its success: a DELETE that ran
   * again with a later clock would take rows that the INSERT before it has not copied.
   */
  static SessionState during(Statement statement, int number, Binding binding) {
    SessionState session = binding.session();
    if (statement instanceof Statement.Export export) {
      String folder = Exports.folderOf(export.folder());
      var due = new ViewCache.Due(number, Fate.IS_REFRESHED, folder);
      return changed(
          session, readersOfPath(folder, CachedViews::reads, binding), view -> view.awaiting(due));
    }
    for (Foresight.Target target : Foresight.targetsOf(statement, session)) {
      if (fateAfter(statement, target) instanceof Fate fate) {
        if (fate == Fate.IS_REFRESHED) {
          var again = new ViewCache.Due(number, Fate.READS_TABLES_AGAIN);
          Predicate<Definition> readers = subqueryReaders(target.name(), binding);
          session =
              changed(session, readers, view -> view.due() == null ? view.awaiting(again) : view);
        }
        var due = new ViewCache.Due(number, fate);
        session = changed(session, concerned(target, fate, binding), view -> view.awaiting(due));
      }
    }
    return session;
  }

  private static @Nullable Fate fateAfter(Statement statement, Foresight.Target target) {
    if (statement instanceof CatalogStatement.Alter alter) {
      return alter.edits().stream().anyMatch(CachedViews::changesColumns) ? Fate.ENDS : null;
    }
    return target.effect() == Foresight.Effect.CHANGES ? Fate.IS_REFRESHED : Fate.ENDS;
  }

  private static boolean changesColumns(CatalogStatement.Edit edit) {
    return switch (edit) {
      case CatalogStatement.Edit.AddColumn _, CatalogStatement.Edit.ChangeType _ -> true;
      case CatalogStatement.Edit.Plain(TableEdit plain) ->
          plain instanceof TableEdit.DropColumn || plain instanceof TableEdit.RenameColumn;
      default -> false;
    };
  }

  private static Predicate<Definition> concerned(
      Foresight.Target target, Fate fate, Binding binding) {
    Name name = target.name();
    return switch (target.kind()) {
      case FUNCTION -> _ -> false;
      case SCHEMA -> {
        String prefix = NameCase.fold(TableNames.schema(name)) + ".";
        yield view -> view.reads().stream().anyMatch(read -> read.startsWith(prefix));
      }
      case TABLE, VIEW ->
          switch (fate) {
            case IS_REFRESHED -> view -> watches(view, meaningOf(name, binding));
            case READS_TABLES_AGAIN -> view -> reads(view, meaningOf(name, binding));
            case ENDS ->
                view ->
                    reads(view, binding.tableName(name)) || reads(view, meaningOf(name, binding));
          };
    };
  }

  /** The session once so many of its script's statements have succeeded. */
  public static SessionState settled(SessionState session, int succeeded, Instant now) {
    Stream<String> written =
        session.definitions().stream()
            .flatMap(
                view ->
                    view.due() instanceof ViewCache.Due due
                            && due.statement() <= succeeded
                            && due.folder() instanceof String folder
                        ? pathsOf(view, folder)
                        : Stream.empty());
    return changed(
        PathReads.listingAgain(written, session),
        view -> view.due() != null,
        view ->
            view.due() instanceof ViewCache.Due due && due.statement() <= succeeded
                ? switch (due.fate()) {
                  case ENDS -> view.uncached();
                  case IS_REFRESHED -> emptied(view, now);
                  case READS_TABLES_AGAIN -> view.holding(null);
                }
                : view.awaiting(null));
  }

  /** Spark reads the clock at once, and the tables at the next use. */
  private static Definition emptied(Definition view, Instant now) {
    return view.cached(now, view.cache()).holding(null);
  }

  private static SessionState changed(
      SessionState session, Predicate<Definition> which, UnaryOperator<Definition> change) {
    SessionState next = session;
    for (Definition view : session.definitions()) {
      if (view.clock() != null && !view.isCheckpoint() && which.test(view)) {
        next = next.with(change.apply(view));
      }
    }
    return next;
  }

  private static boolean reads(Definition view, String name) {
    return view.reads().contains(NameCase.fold(name));
  }

  private static boolean watches(Definition view, String name) {
    return reads(view, name) && !view.unwatched().contains(NameCase.fold(name));
  }

  private static String meaningOf(Name table, Binding binding) {
    return NameCase.fold(
        CatalogNames.isTemporary(table, binding)
            ? aliasOf(table.toString(), binding)
            : binding.tableName(table));
  }
}
