package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.NameCase;
import java.util.Map;

/**
 * Makes all who create a REST catalog's schema at once agree on its letter case, so that the
 * catalog lets only one of them win. The first makes a hidden namespace that has its spelling.
 */
record SchemaSpelling(CatalogClient client, String name) {
  private static final String KEY = "daybreak.spelling";

  private RestSchema claim() {
    return new RestSchema(client, Transit.hiddenFor(NameCase.fold(name)));
  }

  /** The caller must then look for the schema, since a claim goes once that exists. */
  String agree() {
    if (Races.refusalOf(() -> claim().create(Map.of(KEY, name))) == null) {
      return name;
    }
    return claim()
        .get()
        .map(properties -> properties.get(KEY))
        .filter(NameCase.sameAs(name))
        .orElse(name);
  }

  void release() {
    var _ = Races.refusalOf(claim()::delete);
  }
}
