package dev.daybreak.coordinator.trails;

import com.google.common.base.Suppliers;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.ObjectStores;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The two folders that may hold trails: the catalog's, and the one that holds the state. */
public final class TrailPlaces {
  private static final long PATIENCE_MILLIS = 2000;

  private final String state;
  private final Catalog catalog;
  private final UnaryOperator<String> writable;
  private final Supplier<Optional<String>> recentRoot;
  private volatile @Nullable String ofCatalog;
  private final Supplier<Optional<String>> recentSearch =
      Suppliers.memoizeWithExpiration(this::searchBriefly, Duration.ofMinutes(1));

  /**
   * Takes the state's URL, with no link in it.
   *
   * @param writable gives the real name of a folder, or throws if the pool may not write there
   */
  public TrailPlaces(String state, Catalog catalog, UnaryOperator<String> writable) {
    this.state = state;
    this.catalog = catalog;
    this.writable = writable;
    recentRoot = Suppliers.memoizeWithExpiration(catalog::rootFolder, Duration.ofSeconds(10));
  }

  String state() {
    return state;
  }

  /** Empty if the state is a whole bucket. */
  Optional<String> besideState() {
    return Optional.of(state.substring(0, state.lastIndexOf('/')))
        .filter(folder -> !folder.endsWith(":/"));
  }

  /** Empty if there is none that the pool may use. It fails while that cannot be told. */
  Optional<String> ofCatalog() {
    try {
      if (ofCatalog == null) {
        recentRoot.get().map(writable).ifPresent(found -> ofCatalog = found);
      }
    } catch (JobException e) {
      if (e.codeAtLeader().fault() == ErrorCode.Fault.ENVIRONMENT) {
        throw e;
      }
    }
    return ofCatalogIfKnown();
  }

  /** For a job that a catalog's outage must not hold up. */
  Optional<String> ofCatalogIfSoonKnown() {
    return ofCatalogIfKnown().or(recentSearch);
  }

  private Optional<String> searchBriefly() {
    return CompletableFuture.supplyAsync(this::ofCatalog, Thread::startVirtualThread)
        .exceptionally(_ -> Optional.empty())
        .completeOnTimeout(Optional.empty(), PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  Optional<String> ofCatalogIfKnown() {
    return Optional.ofNullable(ofCatalog);
  }

  boolean isImagedWithState(String place) {
    return ObjectStores.isLocal(state)
        && (place + "/").startsWith(besideState().orElseThrow() + "/");
  }

  /** A REST catalog's names would not go back with a copy of its folder. */
  boolean standsForCatalog(String place) {
    return catalog.isWarehouse() || !isImagedWithState(place);
  }
}
