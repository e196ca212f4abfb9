package dev.daybreak.script;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.script.Foresight.Effect;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.CatalogStatement.Kind;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.RowChange;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.iceberg.commit.Targets;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names that a script acts on. It binds no statement, since their input may be long gone. */
public final class ScriptTargets {
  /**
   * A statement's effect on a name, or on the URL of a table outside the catalog.
   *
   * @param name null if only running could tell
   */
  private record Use(int statement, Kind kind, @Nullable String name, Effect effect) {
    /** Whether it is outside the catalog. */
    boolean isOfUrl() {
      return name != null && name.contains("/");
    }

    String key() {
      return kind + " " + (name == null || isOfUrl() ? name : NameCase.fold(name));
    }

    boolean cascadesTo(@Nullable String other) {
      return effect == Effect.CASCADES
          && name != null
          && other != null
          && NameCase.fold(other).startsWith(NameCase.fold(name + "."));
    }
  }

  private final Resources resources;
  private final CatalogLookup lookup;
  private final Map<String, List<Use>> uses = new TreeMap<>();

  /** Takes the whole script, and the session that it starts in. */
  public ScriptTargets(
      List<StatementText> statements,
      SessionState start,
      Environment environment,
      Resources resources) {
    this.resources = resources;
    lookup = CatalogNames.forWriting(resources);
    SessionState session = start;
    for (int n = 0; n < statements.size(); n++) {
      StatementText source = Settings.fill(statements.get(n), session, environment);
      Statement statement = source.parse(environment.language(), environment.parameters());
      var origin = new Origin(source.placed(), null, session.namespace());
      for (Foresight.Target target : Foresight.targetsOf(statement, session)) {
        String given = statement instanceof RowChange ? urlOf(target.name()) : null;
        if (given == null ? resources.catalog().exists() : IcebergUrl.is(given)) {
          String name =
              given == null
                  ? nameOf(target, origin)
                  : requireNonNullElse(IcebergUrl.catalogName(given), given);
          add(new Use(n, target.kind(), name, target.effect()));
        }
      }
      try {
        session = Foresight.after(statement, session, environment);
      } catch (JobException _) {
        // An earlier release has accepted this setting. Its statement reports it in its turn.
      }
    }
  }

  private void add(Use use) {
    uses.computeIfAbsent(use.key(), _ -> new ArrayList<>()).add(use);
  }

  private @Nullable String urlOf(Name table) {
    return resources
        .tableNamed(table.toString())
        .map(given -> resources.table(given).url())
        .orElse(null);
  }

  private static @Nullable String nameOf(Foresight.Target target, Origin origin) {
    if (!target.isKnown()) {
      return null;
    }
    return target.kind() == Kind.SCHEMA
        ? TableNames.schema(target.name())
        : TableNames.qualified(target.name(), origin);
  }

  /** Whether the table is gone, and is one that the script drops or renames. */
  public boolean hasRemoved(String url) {
    return hasRemoved(url, uses.values().stream().flatMap(List::stream));
  }

  /** The same, unless the script goes on to make it again. */
  public boolean endsWithout(String url) {
    return hasRemoved(url, uses.values().stream().map(List::getLast));
  }

  private boolean hasRemoved(String url, Stream<Use> among) {
    String table = url.substring(Math.max(url.lastIndexOf('/'), url.lastIndexOf('.')) + 1);
    return among
        .map(
            use ->
                use.effect == Effect.CASCADES && use.name != null
                    ? new Use(use.statement, Kind.TABLE, use.name + "." + table, Effect.REMOVES)
                    : use)
        .filter(use -> use.kind == Kind.TABLE && use.effect == Effect.REMOVES)
        .anyMatch(use -> use.name != null && isNameOf(use.name, url) && !hasTable(use.name));
  }

  /** A table's URL after the renames among the statements in this half-open range, from 0. */
  public String renamed(String url, int from, int to) {
    Map<Integer, List<Use>> byStatement =
        uses.values().stream()
            .flatMap(List::stream)
            .filter(use -> use.kind == Kind.TABLE && use.name != null)
            .collect(Collectors.groupingBy(Use::statement));
    String now = url;
    for (int n = from; n < to; n++) {
      Map<Effect, String> names = new EnumMap<>(Effect.class);
      byStatement
          .getOrDefault(n, List.of())
          .forEach(use -> names.put(use.effect, requireNonNull(use.name)));
      if (names.get(Effect.REMOVES) instanceof String old && isNameOf(old, now)) {
        if (!(names.get(Effect.CREATES) instanceof String name)) {
          break;
        }
        now = IcebergUrl.inCatalog(name, IcebergUrl.location(url));
      }
    }
    return now;
  }

  /** Whether the script drops the schema of this name, with all that is in it. */
  public boolean dropsSchemaOf(String name) {
    return uses.values().stream().flatMap(List::stream).anyMatch(use -> use.cascadesTo(name));
  }

  /** A warehouse's table goes by its folder, which spells its name. */
  private static boolean isNameOf(String name, String url) {
    return IcebergUrl.catalogName(url) instanceof String own
        ? NameCase.same(name, own)
        : NameCase.fold(url).endsWith(NameCase.fold("/" + name.replace('.', '/')));
  }

  /** Whether the script defines, changes or drops this view or function. */
  public boolean actsOn(StoredSql.Kind kind, String name) {
    return uses.containsKey(Kind.valueOf(kind.name()) + " " + NameCase.fold(name));
  }

  private boolean hasTable(String name) {
    return IcebergUrl.is(name)
        ? Targets.versionAt(resources.store(), resources.catalog(), name, resources::checkWrite)
            != null
        : lookup.table(name).isPresent();
  }
}
