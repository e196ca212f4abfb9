package dev.daybreak.script;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.CatalogStatement.Kind;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.StoredSql;
import dev.daybreak.storage.iceberg.TableInfo;
import dev.daybreak.storage.iceberg.Targets;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Looks for signs that statements have run, without binding them: their input may be long gone. */
public final class ScriptTraces {
  private ScriptTraces() {}

  /**
   * The ids that begin with the prefix, among those left in any table that the statements would
   * change, or in anything that they would drop or replace.
   *
   * @throws JobException if one of the latter exists and has no such id: the statement may have
   *     run, and someone else may have made this since
   */
  public static Set<String> of(
      String prefix,
      List<StatementText> statements,
      SessionState start,
      Environment environment,
      Resources resources) {
    var lookup =
        new CatalogLookup(resources.catalog(), resources.store(), resources::checkWrite, "write");
    Set<String> ids = new TreeSet<>();
    Set<String> urls = new TreeSet<>();
    SessionState session = start;
    for (StatementText written : statements) {
      StatementText source = Settings.fill(written, session, environment);
      Statement statement = source.parse(environment.language(), environment.parameters());
      var origin = new Origin(source.placed(), null, session.namespace());
      urls.addAll(tablesChangedBy(statement, origin, resources));
      if (resources.catalog().exists()
          && Foresight.undoneBy(statement) instanceof Foresight.Undone undone) {
        List<String> jobs = jobsOf(undone, origin, lookup).orElse(null);
        if (!undone.isKnown()
            || (jobs != null && jobs.stream().noneMatch(id -> id.startsWith(prefix)))) {
          throw new JobException(
              ErrorCode.OUTCOME_UNKNOWN,
              "It has yet to drop or change the %s %s, or has done so, and this one is newer. Look at it, and submit what is left."
                  .formatted(
                      NameCase.fold(undone.kind().name()),
                      undone.isKnown() ? undone.name() : "that a variable names"));
        }
        ids.addAll(jobs == null ? List.of() : jobs);
      }
      session = Foresight.after(statement, session, environment);
    }
    for (String url : urls) {
      try {
        if (IcebergUrl.catalogName(url) instanceof String name) {
          lookup.table(name).ifPresent(table -> ids.addAll(jobsOf(table)));
        } else {
          Targets.infoAt(resources.store(), resources.catalog(), url, resources::checkWrite)
              .ifPresent(table -> ids.addAll(jobsOf(table)));
        }
      } catch (StoreException e) {
        throw e.asJobException();
      }
    }
    ids.removeIf(id -> !id.startsWith(prefix));
    return ids;
  }

  private static List<String> jobsOf(TableInfo table) {
    return Stream.concat(
            table.receipts().stream(),
            table.snapshots().stream().flatMap(snapshot -> snapshot.summary().values().stream()))
        .toList();
  }

  /** Those that are known to have changed it; empty if there is no such thing. */
  private static Optional<List<String>> jobsOf(
      Foresight.Undone undone, Origin origin, CatalogLookup lookup) {
    Name name = undone.name();
    try {
      return switch (undone.kind()) {
        case TABLE -> lookup.table(TableNames.qualified(name, origin)).map(ScriptTraces::jobsOf);
        case SCHEMA ->
            lookup
                .schema(TableNames.schema(name))
                .map(schema -> Stream.ofNullable(schema.receipt()).toList());
        case VIEW, FUNCTION ->
            lookup
                .stored(
                    undone.kind() == Kind.VIEW ? StoredSql.Kind.VIEW : StoredSql.Kind.FUNCTION,
                    TableNames.qualified(name, origin))
                .map(stored -> Stream.ofNullable(stored.receipt()).toList());
      };
    } catch (StoreException e) {
      throw e.asJobException();
    }
  }

  private static Set<String> tablesChangedBy(
      Statement statement, Origin origin, Resources resources) {
    Set<String> urls = new TreeSet<>();
    for (Name name : Foresight.targetsOf(statement)) {
      resources.tableNames().stream()
          .filter(NameCase.sameAs(name.toString()))
          .map(given -> resources.table(given).url())
          .filter(IcebergUrl::is)
          .forEach(urls::add);
      if (resources.catalog().exists()) {
        urls.add(IcebergUrl.inCatalog(TableNames.qualified(name, origin)));
      }
    }
    return urls;
  }
}
