package dev.daybreak.script;

import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Origin;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.sql.syntax.TableNames;
import dev.daybreak.storage.iceberg.CatalogLookup;
import dev.daybreak.storage.iceberg.TableInfo;
import dev.daybreak.storage.iceberg.Targets;
import dev.daybreak.storage.store.StoreException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Looks for signs that statements have run, without binding them: their input may be long gone. */
public final class ScriptTraces {
  private ScriptTraces() {}

  /**
   * The ids that begin with the prefix, among those left in any table that the statements would
   * change.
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
    for (String url : tablesChangedBy(statements, start, environment, resources)) {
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

  private static Set<String> tablesChangedBy(
      List<StatementText> statements,
      SessionState start,
      Environment environment,
      Resources resources) {
    Set<String> urls = new TreeSet<>();
    SessionState session = start;
    for (StatementText written : statements) {
      StatementText source = Settings.fill(written, session, environment);
      Statement statement = source.parse(environment.language(), environment.parameters());
      for (Name name : Foresight.targetsOf(statement)) {
        resources.tableNames().stream()
            .filter(NameCase.sameAs(name.toString()))
            .map(given -> resources.table(given).url())
            .filter(IcebergUrl::is)
            .forEach(urls::add);
        if (resources.catalog().exists()) {
          urls.add(
              IcebergUrl.inCatalog(
                  TableNames.qualified(
                      name, new Origin(source.placed(), null, session.namespace()))));
        }
      }
      session = Foresight.after(statement, session, environment);
    }
    return urls;
  }
}
