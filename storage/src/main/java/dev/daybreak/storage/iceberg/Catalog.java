package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.storage.store.Room;
import dev.daybreak.storage.store.StoreException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** A pool's Iceberg REST catalog, if it has one. It connects when first used. Thread-safe. */
public final class Catalog {
  public static final Catalog NONE = new Catalog(null);

  /** A table, and its name as the catalog spells it. */
  record Found(String name, TableMetadata table) {}

  private final @Nullable CatalogSettings settings;
  private @Nullable CatalogClient client;

  public Catalog(@Nullable CatalogSettings settings) {
    this.settings = settings;
  }

  public boolean exists() {
    return settings != null;
  }

  /** Adds to an output in the catalog the folder where the table lies, or would be created. */
  public String locate(String output) {
    String url = IcebergUrl.ofOutput(output);
    if (!(IcebergUrl.bareName(url) instanceof String name)) {
      return url;
    }
    if (!exists()) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          lacking(name)
              + " Or write an object whose name ends with .parquet or .csv, or iceberg:FOLDER.");
    }
    try {
      return Room.OF_PROCESS.briefly(name, () -> located(name));
    } catch (StoreException e) {
      throw e.asJobException();
    }
  }

  private String located(String name) {
    Found found = find(name).orElse(null);
    return found == null
        ? IcebergUrl.inCatalog(name, StoreIo.withoutFileScheme(entry(name).newLocation()))
        : IcebergUrl.inCatalog(found.name, StoreIo.withoutFileScheme(found.table.location()));
  }

  /** SQL ignores case and a catalog may not, but most have names in lower case only. */
  Optional<Found> find(String name) {
    return find(name, entry -> entry.current().map(TableHome.Version::metadata));
  }

  Optional<Found> find(String name, Function<CatalogEntry, Optional<TableMetadata>> load) {
    for (String spelling : new LinkedHashSet<>(List.of(name, name.toLowerCase(Locale.ROOT)))) {
      if (load.apply(entry(spelling)).orElse(null) instanceof TableMetadata table) {
        return Optional.of(new Found(spelling, table));
      }
    }
    return Optional.empty();
  }

  /**
   * Runs the check of a table's folder. If the table is in the catalog, a refusal has only its
   * name, since the folder may be another team's.
   */
  public static String checkFolder(String url, String right, Supplier<String> check) {
    try {
      return check.get();
    } catch (JobException e) {
      if (e.code() != ErrorCode.ACCESS_DENIED
          || !(IcebergUrl.catalogName(url) instanceof String name)) {
        throw e;
      }
      throw new JobException(
          ErrorCode.ACCESS_DENIED,
          """
          This job may not %1$s %2$s. An operator can look up its folder in the catalog, see that \
          pool.json allows it, and run 'daybreak team grant TEAM --%1$s FOLDER'."""
              .formatted(right, name));
    }
  }

  TableHome homeOf(String url, StoreIo io) {
    return IcebergUrl.catalogName(url) instanceof String name
        ? entry(name)
        : new TableFolder(io, IcebergUrl.place(url));
  }

  private CatalogEntry entry(String name) {
    return new CatalogEntry(() -> clientFor(name), name);
  }

  /** A refusal, since the leader that began a job's commit may have had a catalog. */
  private synchronized CatalogClient clientFor(String name) {
    if (settings == null) {
      throw new StoreException(StoreException.Kind.REFUSED, lacking(name));
    }
    if (client == null) {
      client = new CatalogClient(settings);
    }
    return client;
  }

  private static String lacking(String name) {
    return "%s names a table in a catalog, and none is set. An operator can add \"catalog\" to pool.json."
        .formatted(name);
  }
}
