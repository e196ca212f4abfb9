package dev.daybreak.storage.iceberg;

import dev.daybreak.storage.store.StoreException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * Finds the folder in which a REST catalog puts its schemas. No request gives that, but a staged
 * table, which is never created, is offered {@code ROOT/SCHEMA/TABLE}.
 */
final class RestRoot {
  private static final String PROBE = "daybreak_probe";
  private static final Pattern OFFER = Pattern.compile("(.*[^:/])/[^/]+/[^/]+/*");

  /** Some may have been given a location of their own. */
  private static final int SCHEMAS_ASKED = 7;

  private RestRoot() {}

  /** Empty if the catalog will not tell. It fails if the catalog is out of reach. */
  static Optional<String> of(CatalogClient client) {
    List<String> schemas = new ArrayList<>();
    if (Races.refusalOf(() -> schemas.addAll(new RestDirectory(() -> client).schemas(null)))
        != null) {
      return Optional.empty();
    }
    schemas.remove(PROBE);
    List<String> roots = new ArrayList<>();
    StoreException fault = null;
    for (String schema : schemas.stream().sorted().limit(SCHEMAS_ASKED).toList()) {
      try {
        above(schema, client).ifPresent(roots::add);
      } catch (StoreException e) {
        fault = e;
      }
    }
    if (roots.isEmpty() && fault != null) {
      throw fault;
    }
    return schemas.isEmpty()
        ? ofEmpty(client)
        : roots.stream().max(Comparator.comparing(root -> Collections.frequency(roots, root)));
  }

  private static Optional<String> ofEmpty(CatalogClient client) {
    var schema = new RestSchema(client, Namespace.of(PROBE));
    try {
      var _ = Races.refusalOf(() -> schema.create(Collections.emptyMap()));
      return above(PROBE, client);
    } finally {
      var _ = Races.refusalOf(schema::delete);
    }
  }

  private static Optional<String> above(String schema, CatalogClient client) {
    try {
      return Optional.of(client.stageEmpty(TableIdentifier.of(schema, PROBE), null))
          .map(offer -> OFFER.matcher(StoreIo.plain(offer)))
          .filter(Matcher::matches)
          .map(offer -> offer.group(1));
    } catch (StoreException e) {
      // A catalog that stages no tables may say so with an internal error.
      if (e.kind() == StoreException.Kind.TRY_AGAIN
          && !String.valueOf(e.getMessage()).contains("status 500:")) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
