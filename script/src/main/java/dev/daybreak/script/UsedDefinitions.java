package dev.daybreak.script;

import com.google.common.collect.Sets;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.bind.BuiltIns;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Position;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.SparkSettings;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.Syntax;
import dev.daybreak.sql.syntax.SyntaxTrees;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.StoredSql;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Collects the views and functions that a statement uses, each after those that it uses itself. The
 * others are left out, since a view of a table that has since been dropped harms only its readers.
 */
final class UsedDefinitions {
  private static final int MAX_DEPTH = 100;

  /** A stored definition's name is qualified. */
  private record Key(SessionState.Kind kind, String name, boolean stored) {}

  private final SessionState session;
  private final Environment environment;
  private final Resources resources;
  private final List<Script.Definition> inOrder = new ArrayList<>();
  private final Set<Key> done = new HashSet<>();
  private final SequencedSet<Key> open = new LinkedHashSet<>();
  private final Set<String> names = new TreeSet<>();
  private final List<SessionState.Definition> caches = new ArrayList<>();
  private boolean skipsSubqueries;
  private boolean skipsCaches;
  private boolean readsCaches;
  private String entered = "";

  UsedDefinitions(SessionState session, Environment environment, Resources resources) {
    this.session = session;
    this.environment = environment;
    this.resources = resources;
  }

  /** Leaves out what only lateral subqueries, and those of expressions, use. */
  UsedDefinitions outsideSubqueries() {
    skipsSubqueries = true;
    return this;
  }

  /** Leaves out the cached views that it meets, and what only they use. */
  UsedDefinitions outsideCaches() {
    skipsCaches = true;
    return this;
  }

  /** Takes the rows of cached views in place of their queries. */
  UsedDefinitions readingCaches() {
    readsCaches = true;
    return this;
  }

  /** Those that were left out. */
  List<SessionState.Definition> caches() {
    return List.copyOf(caches);
  }

  /** Adds a view, even if it is cached. */
  UsedDefinitions within(SessionState.Definition view, Origin origin) {
    entered = view.name();
    var use = new Name(new Position(0), view.name());
    if (!useTemporary(SessionState.Kind.VIEW, view.name(), use, origin)) {
      useStored(SessionState.Kind.VIEW, view.name(), use, origin);
    }
    return this;
  }

  /** Stored definitions come first, so that none sees a temporary one. */
  List<Script.Definition> inOrder() {
    return inOrder.stream()
        .sorted(Comparator.comparing(each -> each.origin().outside() == null))
        .toList();
  }

  /**
   * The folded names of the views and tables that are read. Those of the catalog are qualified.
   * Paths are as {@link PathReads} has them.
   */
  List<String> names() {
    return List.copyOf(names);
  }

  void add(Script.Definition definition) {
    addThoseOf(
        definition.statement(),
        definition.origin(),
        definition.laterViews(),
        definition.laterFunctions());
    inOrder.add(definition);
  }

  void addThoseOf(Syntax user, Origin origin) {
    addThoseOf(user, origin, Set.of(), Set.of());
  }

  private void addThoseOf(Syntax user, Origin origin, Set<String> tables, Set<String> functions) {
    Set<Syntax> skipped = Sets.newIdentityHashSet();
    if (skipsSubqueries) {
      Stream.<Syntax>concat(
              SyntaxTrees.find(user, Expression.class)
                  .filter(
                      part ->
                          part instanceof Expression.Subquery || part instanceof Expression.Exists),
              SyntaxTrees.find(user, Source.Join.class)
                  .filter(join -> join.seesLeft() && origin.spark() != null)
                  .map(Source.Join::right))
          .flatMap(subquery -> SyntaxTrees.find(subquery, Source.class))
          .forEach(
              source ->
                  skipped.add(
                      switch (source) {
                        case Source.Named table -> table.name();
                        case Source.Generated rows -> rows.call();
                        default -> source;
                      }));
    }
    for (Name name : TableNames.within(user, origin.text())) {
      if (skipped.contains(name)) {
        continue;
      }
      String folded = NameCase.fold(name.toString());
      if (!tables.contains(folded)
          && useTemporary(SessionState.Kind.VIEW, name.toString(), name, origin)) {
        names.add(folded);
      } else if (TableNames.isOutside(name, resources.tableNames(), origin)) {
        names.add(folded);
      } else {
        String qualified = TableNames.qualified(name, origin);
        useStored(SessionState.Kind.VIEW, qualified, name, origin);
        names.add(NameCase.fold(qualified));
      }
    }
    SyntaxTrees.find(user, Source.Files.class)
        .filter(files -> !skipped.contains(files))
        .flatMap(PathReads::of)
        .forEach(names::add);
    Dialect dialect = BuiltIns.dialectOf(origin);
    for (Invocation call :
        SyntaxTrees.find(user, Invocation.class).filter(each -> !skipped.contains(each)).toList()) {
      if (functions.contains(NameCase.fold(call.name()))
          || !useTemporary(SessionState.Kind.FUNCTION, call.name(), call, origin)) {
        for (Invocation stored : BuiltIns.inCatalog(call, origin, dialect)) {
          useStored(SessionState.Kind.FUNCTION, stored.name(), call, origin);
        }
      }
    }
  }

  /** Returns whether the session has one of this name, and its user may see that. */
  private boolean useTemporary(SessionState.Kind kind, String name, Syntax use, Origin user) {
    Optional<SessionState.Definition> found =
        session.find(kind, name).filter(_ -> user.outside() == null);
    found.ifPresent(
        definition ->
            use(new Key(kind, definition.name(), false), use, user, () -> found.map(this::read)));
    return found.isPresent();
  }

  private void useStored(SessionState.Kind kind, String name, Syntax use, Origin user) {
    // A job with an output has no namespace, so its bare names are never the catalog's.
    if (resources.catalog().exists() && name.contains(".")) {
      StoredSql.Kind stored =
          kind == SessionState.Kind.VIEW ? StoredSql.Kind.VIEW : StoredSql.Kind.FUNCTION;
      use(
          new Key(kind, NameCase.fold(name), true),
          use,
          user,
          () ->
              CatalogNames.forReading(resources)
                  .stored(stored, name)
                  .map(
                      found -> {
                        resources.used(stored, found);
                        return StoredDefinitions.read(
                            stored, unambiguous(stored, found, name), user);
                      })
                  .or(
                      () ->
                          stored == StoredSql.Kind.VIEW
                              ? MetadataTables.find(name, CatalogNames.forReading(resources))
                                  .or(() -> pastOfExternal(name, user))
                              : Optional.empty()));
    }
  }

  /** Takes a name that may end in a version or a time, which a Delta table has too. */
  private Optional<Script.Definition> pastOfExternal(String name, Origin user) {
    return AsOf.in(name) instanceof AsOf past
        ? StoredDefinitions.external(AsOf.without(name), CatalogNames.forReading(resources))
            .map(
                found -> {
                  resources.used(StoredSql.Kind.VIEW, found);
                  return ExternalTable.asOf(
                      StoredDefinitions.read(StoredSql.Kind.VIEW, found, user), name, past);
                })
        : Optional.empty();
  }

  /** A table with capitals has another name in the catalog, so both may have been made at once. */
  private CatalogLookup.Stored unambiguous(
      StoredSql.Kind kind, CatalogLookup.Stored found, String name) {
    if (kind == StoredSql.Kind.VIEW
        && !found.name().equals(name)
        && CatalogNames.forReading(resources).table(name).isPresent()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "%s is both a table and the view %s. Drop one of them.".formatted(name, found.name()));
    }
    return found;
  }

  private void use(
      Key key, Syntax use, Origin user, Supplier<Optional<Script.Definition>> definition) {
    if (done.contains(key)) {
      return;
    }
    SessionState.Definition view =
        key.kind == SessionState.Kind.VIEW
            ? session
                .find(key.stored ? SessionState.Kind.STORED_VIEW : key.kind, key.name)
                .orElse(null)
            : null;
    if (skipsCaches && !key.name.equals(entered) && view != null && view.cache() != null) {
      caches.add(view);
      done.add(key);
      return;
    }
    if (!open.add(key)) {
      throw user.text().error(ErrorCode.INVALID_ARGUMENT, use, key.name + " would use itself.");
    }
    if (open.size() > MAX_DEPTH) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "Views and functions use each other more than %d deep.".formatted(MAX_DEPTH));
    }
    definition
        .get()
        .map(
            found ->
                view != null
                        && (readsCaches || view.isCheckpoint())
                        && view.content() instanceof ViewCache.Content content
                    ? Script.Definition.of(key.name, content.rows(), found.origin())
                    : found)
        .ifPresent(this::add);
    open.remove(key);
    done.add(key);
  }

  private Script.Definition read(SessionState.Definition definition) {
    Language language = environment.language();
    SparkSettings spark =
        language == Language.SPARK
            ? new SparkSettings(definition.ansi(), ZoneId.of(definition.zone()))
            : null;
    var statement =
        (Statement.Temporary) definition.source().parse(language, environment.parameters());
    int width = Math.max(definition.columns().size(), definition.types().size());
    return new Script.Definition(
        new Origin(definition.source().placed(), spark, definition.namespace()),
        // The text of a view that is no longer cached may still say CACHE.
        statement instanceof Statement.View view && (width > 0 || definition.cache() == null)
            ? new Statement.View(
                view.at(),
                view.name(),
                view.replaces(),
                view.columns(),
                view.query(),
                width == 0
                    ? view.shape()
                    : new Statement.Shape(width, definition.columns(), definition.types(), false))
            : statement,
        Set.copyOf(definition.tables()),
        Set.copyOf(definition.functions()),
        null);
  }
}
