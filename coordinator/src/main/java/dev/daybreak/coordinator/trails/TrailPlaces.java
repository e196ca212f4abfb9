package dev.daybreak.coordinator.trails;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import dev.daybreak.coordinator.log.Trail;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.Footprint;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.ObjectStores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the folders that hold trails. A trail lies in a store that its job needs anyway, and if
 * possible where no copy of the state's folder includes it.
 */
public final class TrailPlaces {
  private static final long PATIENCE_MILLIS = 2000;

  /**
   * Where trails may lie.
   *
   * @param folder null for the one that holds the state
   * @param prefix keeps pools apart that have only a bucket or a disk in common
   */
  record Place(@Nullable String folder, String prefix, boolean imagedWithState) {
    Trail trailAt(String path) {
      return new Trail(folder, prefix + path, imagedWithState);
    }
  }

  private final String state;
  private final String pool;
  private final Catalog catalog;
  private final UnaryOperator<String> writable;
  private final Supplier<Optional<String>> recentRoot;
  private volatile @Nullable String root;
  private final Supplier<List<Place>> recentSearch =
      Suppliers.memoizeWithExpiration(
          () -> ifSoonKnown(() -> inCatalog(catalogRoot()).toList()), Duration.ofMinutes(1));
  private final Set<Place> ofOutputs = ConcurrentHashMap.newKeySet();

  /**
   * Takes the state's URL, with no link in it.
   *
   * @param pool a name that no other pool has, and that a restore keeps
   * @param writable gives the real name of a folder, or throws if the pool may not write there
   */
  public TrailPlaces(String state, String pool, Catalog catalog, UnaryOperator<String> writable) {
    this.state = state;
    this.pool = pool;
    this.catalog = catalog;
    this.writable = writable;
    recentRoot = Suppliers.memoizeWithExpiration(catalog::rootFolder, Duration.ofSeconds(10));
  }

  /** The same for a pool that shares no store. */
  public TrailPlaces(String state, Catalog catalog, UnaryOperator<String> writable) {
    this(state, "pool", catalog, writable);
  }

  /** In the stores that such a job needs, the best first. It fails while that cannot be told. */
  List<Place> of(Footprint job) {
    // The catalog's comes first, so that a trail goes back in time with the names that it tells of.
    List<Place> places =
        new ArrayList<>(job.catalog() ? inCatalog(catalogRoot()).toList() : List.of());
    if (besideState().allMatch(Place::imagedWithState)) {
      job.outputs().stream()
          .sorted(comparing(ObjectStores::isLocal))
          .flatMap(output -> above(output).stream())
          // One that may go back with the state vouches only for what it holds.
          .filter(place -> !(place.imagedWithState && job.catalog()))
          .forEachOrdered(places::add);
    }
    return Stream.concat(places.stream(), besideState()).distinct().toList();
  }

  /** A copy of more than the state's folder may include any local one. */
  private Optional<Place> above(String output) {
    Optional<Place> found =
        OutputRoots.of(output, state)
            .flatMap(folder -> ifAllowed(() -> Optional.of(folder)).stream())
            .map(
                folder ->
                    new Place(
                        folder,
                        pool + "/",
                        ObjectStores.isLocal(state) && ObjectStores.isLocal(folder)))
            .findFirst();
    found.ifPresent(ofOutputs::add);
    return found;
  }

  /** The catalog's, for a job that does not use it, and that its outage must not hold up. */
  List<Place> spare() {
    return root == null ? recentSearch.get() : inCatalog(Optional.ofNullable(root)).toList();
  }

  /** Empty if the state is a whole bucket. */
  Stream<Place> besideState() {
    return folderOfState().map(folder -> new Place(null, "", isImagedWithState(folder))).stream();
  }

  /** All that this process has come across. */
  Stream<Place> known() {
    return Stream.of(besideState(), inCatalog(Optional.ofNullable(root)), ofOutputs.stream())
        .flatMap(places -> places);
  }

  String urlOf(Trail trail) {
    String folder = requireNonNullElse(trail.place(), folderOfState().orElse(state));
    return String.join("/", folder, Trails.FOLDER, trail.path());
  }

  /** Of {@link PlaceNotes}. A warehouse's folder is declared, and so needs none. */
  Optional<String> urlOfNotes() {
    return besideState()
        .filter(_ -> catalog.exists() && !catalog.isWarehouse())
        .map(place -> urlOf(place.trailAt(pool + "/places/")))
        .findAny();
  }

  /** Empty if the look fails, or is slow. */
  static <T> List<T> ifSoonKnown(Supplier<List<T>> look) {
    return CompletableFuture.supplyAsync(look, Thread::startVirtualThread)
        .exceptionally(_ -> List.of())
        .completeOnTimeout(List.of(), PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  private Optional<String> folderOfState() {
    return Optional.of(state.substring(0, state.lastIndexOf('/')))
        .filter(folder -> !folder.endsWith(":/"));
  }

  private Optional<String> catalogRoot() {
    if (root == null) {
      ifAllowed(recentRoot).ifPresent(found -> root = found);
    }
    return Optional.ofNullable(root);
  }

  /** A REST catalog's names would not go back with a copy of its folder. */
  Stream<Place> inCatalog(Optional<String> folder) {
    return folder.stream()
        .map(found -> new Place(found, "", isImagedWithState(found)))
        .filter(place -> catalog.isWarehouse() || !place.imagedWithState);
  }

  /** Empty if the pool may not use the folder. It fails while that cannot be told. */
  private Optional<String> ifAllowed(Supplier<Optional<String>> folder) {
    try {
      return folder.get().map(writable);
    } catch (JobException e) {
      if (e.codeAtLeader().fault() == ErrorCode.Fault.ENVIRONMENT) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private boolean isImagedWithState(String folder) {
    return ObjectStores.isLocal(state)
        && (folder + "/").startsWith(folderOfState().orElseThrow() + "/");
  }
}
