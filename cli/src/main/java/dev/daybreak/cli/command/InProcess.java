package dev.daybreak.cli.command;

import dev.daybreak.api.Explanation;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.reference.Reference;
import dev.daybreak.reference.ReferenceScript;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CatalogPlace;
import dev.daybreak.storage.store.ObjectStores;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Planning and running with no cluster. */
final class InProcess {
  private InProcess() {}

  static Explanation explain(Explanation.Request request) {
    try (ObjectStores stores = ObjectStores.fromEnvironment()) {
      return new Explanation(
          Reference.explain(request.sql(), tables(request), stores, environment(request)));
    }
  }

  static void run(
      Explanation.Request request,
      String output,
      @Nullable TableWrite write,
      @Nullable CatalogPlace catalog) {
    try (ObjectStores stores = ObjectStores.fromEnvironment()) {
      Reference.run(
          request.sql(),
          tables(request),
          output,
          write,
          stores,
          options(request, Catalog.at(catalog, stores)));
    }
  }

  static void runScript(Explanation.Request request, @Nullable CatalogPlace catalog) {
    try (ObjectStores stores = ObjectStores.fromEnvironment()) {
      ReferenceScript.run(
          request.sql(),
          tables(request),
          null,
          stores,
          options(request, Catalog.at(catalog, stores)));
    }
  }

  private static Reference.Options options(Explanation.Request request, Catalog catalog) {
    return Reference.Options.defaults().withEnvironment(environment(request)).withCatalog(catalog);
  }

  private static Environment environment(Explanation.Request request) {
    return new Environment(
        Instant.now(), ZoneOffset.UTC, request.parameters(), Language.named(request.dialect()));
  }

  private static Map<String, TableSpec> tables(Explanation.Request request) {
    Map<String, TableSpec> specs = new LinkedHashMap<>();
    boolean spark = Language.named(request.dialect()) == Language.SPARK;
    request
        .tables()
        .forEach(
            (name, table) ->
                specs.put(
                    name, (spark ? table.forSpark() : table).toSpec(SqlCompiler::declaredType)));
    return specs;
  }
}
