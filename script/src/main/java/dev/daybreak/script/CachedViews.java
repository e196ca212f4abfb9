package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.NameCase;
import dev.daybreak.script.SessionState.Definition;
import dev.daybreak.script.SessionState.Kind;
import dev.daybreak.sql.syntax.CatalogStatement;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Keeps the clocks of cached views. Spark keeps such a view's rows, and so the {@code now()} in
 * them. It computes them again after its own session has written or refreshed what they come from,
 * and lets them go once that is dropped or replaced.
 */
public final class CachedViews {
  private CachedViews() {}

  static SessionState after(Statement.Tuning tuning, Binding binding) {
    if (!(tuning.table() instanceof Name table)) {
      return changed(
          binding.session(),
          _ -> tuning.action() == Statement.Tuning.Action.UNCACHE,
          Definition::uncached);
    }
    return switch (tuning.action()) {
      case NONE -> binding.session();
      case CACHE -> cached(table, binding);
      case UNCACHE ->
          binding.session().find(Kind.VIEW, table.toString()).orElse(null) instanceof Definition own
              ? changed(binding.session(), own::equals, Definition::uncached)
              : changed(
                  binding.session(),
                  view -> watches(view, meaningOf(table, binding)),
                  Definition::uncached);
      case REFRESH -> refreshed(table, binding);
      case REFRESH_PATH ->
          refreshed(
              view ->
                  binding.resources().tableNames().stream()
                      .filter(given -> watches(view, given))
                      .anyMatch(
                          given -> binding.resources().table(given).url().startsWith(table.last())),
              binding);
    };
  }

  /** A table has no clock, so only a view's caching leaves a record. */
  static SessionState cached(Name table, Binding binding) {
    SessionState session = binding.session();
    String name = meaningOf(table, binding);
    Definition view =
        session
            .find(Kind.VIEW, name)
            .or(() -> session.find(Kind.STORED_VIEW, name))
            .orElse(
                new Definition(Kind.STORED_VIEW, name, binding.source(), true, "", "", List.of()));
    if (view.clock() != null) {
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
    List<String> unwatched =
        used.names().stream().filter(Predicate.not(watched.names()::contains)).toList();
    return session.with(
        computed(view, used.names(), unwatched, session, binding.environment().now()));
  }

  static SessionState refreshed(Name table, Binding binding) {
    return refreshed(view -> watches(view, meaningOf(table, binding)), binding);
  }

  private static SessionState refreshed(Predicate<Definition> which, Binding binding) {
    return computedAgain(binding.session(), which, binding.environment().now());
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
    for (Foresight.Target target : Foresight.targetsOf(statement, session)) {
      if (!(statement instanceof CatalogStatement.Alter)
          && (target.kind() == CatalogStatement.Kind.TABLE
              || target.kind() == CatalogStatement.Kind.VIEW)) {
        boolean written = target.effect() == Foresight.Effect.CHANGES;
        String name =
            written ? meaningOf(target.name(), binding) : binding.tableName(target.name());
        var due = new ViewCache.Due(number, written);
        session =
            changed(
                session,
                view -> written ? watches(view, name) : reads(view, name),
                view -> view.with(due));
      }
    }
    return session;
  }

  /** The session once so many of its script's statements have succeeded. */
  public static SessionState settled(SessionState session, int succeeded, Instant now) {
    SessionState left =
        changed(
            session,
            view -> view.due() instanceof ViewCache.Due due && due.statement() > succeeded,
            view -> view.with(null));
    left =
        changed(
            left,
            view -> view.due() instanceof ViewCache.Due due && !due.stays(),
            Definition::uncached);
    return computedAgain(left, view -> view.due() != null, now);
  }

  private static SessionState computedAgain(
      SessionState session, Predicate<Definition> which, Instant now) {
    SessionState others = changed(session, which, Definition::uncached);
    return changed(
        session, which, view -> computed(view, view.reads(), view.unwatched(), others, now));
  }

  /** The rows are made from those of the views that are cached at this moment. */
  private static Definition computed(
      Definition view,
      List<String> reads,
      List<String> unwatched,
      SessionState session,
      Instant now) {
    Map<String, Instant> within = new TreeMap<>();
    for (Definition other : session.definitions()) {
      if (other.clock() != null && reads.contains(other.name())) {
        var clock = requireNonNull(other.viewClock());
        clock.within().forEach(within::putIfAbsent);
        within.put(other.name(), clock.now());
      }
    }
    return view.cached(now, new ViewCache(reads, unwatched, within, null));
  }

  private static SessionState changed(
      SessionState session, Predicate<Definition> which, UnaryOperator<Definition> change) {
    SessionState next = session;
    for (Definition view : session.definitions()) {
      if (view.clock() != null && which.test(view)) {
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
        CatalogNames.isTemporary(table, binding) ? table.toString() : binding.tableName(table));
  }
}
