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
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the folders that hold trails. A trail lies in a store that its job needs anyway, and if
 * possible where no copy of the state's folder includes it.
 */
public final class TrailPlaces {
  /** For a store that a job does not need. */
  static final Duration PATIENCE = Duration.ofSeconds(2);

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

    /** Takes an output or {@link Trail#CATALOG}, whose tables go back with its own folder. */
    boolean vouchesFor(String target) {
      return target.equals(Trail.CATALOG)
          ? !imagedWithState || isOfCatalog()
          : trailAt("").vouchesFor(target) && !hasMountAbove(target);
    }

    /** An image of one disk leaves out another that is mounted in it. A catalog counts as one. */
    private boolean hasMountAbove(String output) {
      return imagedWithState
          && folder != null
          && !isOfCatalog()
          && !OutputRoots.isOnDiskOf(output, folder);
    }

    boolean isOfCatalog() {
      return folder != null && prefix.isEmpty();
    }
  }

  private final String state;
  private final Supplier<Origin> origin;
  private final Catalog catalog;
  private final UnaryOperator<String> writable;
  private final Supplier<Optional<String>> recentRoot;
  private volatile @Nullable String root;
  private final Supplier<List<Place>> recentSearch =
      Suppliers.memoizeWithExpiration(() -> ifSoonKnown(this::ofCatalog), Duration.ofMinutes(1));
  private final Refusals refusals = new Refusals();
  private final Set<Place> used = ConcurrentHashMap.newKeySet();

  /**
   * Takes the state's URL, with no link in it.
   *
   * @param writable gives the real name of a folder, or throws if the pool may not write there
   */
  public TrailPlaces(
      String state, Supplier<Origin> origin, Catalog catalog, UnaryOperator<String> writable) {
    this.state = state;
    this.origin = origin;
    this.catalog = catalog;
    this.writable = writable;
    recentRoot = Suppliers.memoizeWithExpiration(this::askForRoot, Duration.ofSeconds(1));
  }

  /** The same for a pool that shares no store. */
  public TrailPlaces(String state, Catalog catalog, UnaryOperator<String> writable) {
    this(state, () -> new Origin("pool", List.of(state)), catalog, writable);
  }

  /**
   * What needs a place that vouches for it. The catalog comes first, so that a trail's first place
   * goes back in time with the names that it tells of. Then come buckets, which vouch for all.
   */
  static List<String> targetsOf(Footprint job) {
    return Stream.concat(
            Stream.of(Trail.CATALOG).filter(_ -> job.catalog()),
            job.outputs().stream().sorted(comparing(ObjectStores::isLocal)))
        .distinct()
        .toList();
  }

  /** Empty if the catalog does not tell its folder. It fails while the catalog is out of reach. */
  List<Place> ofCatalog() {
    return inCatalog(catalogRoot()).toList();
  }

  /** Those that whoever takes the output away is likely to leave, the best first. */
  List<Place> bestFor(String output) {
    Stream<Place> above =
        ObjectStores.isLocal(output)
            ? Stream.concat(
                above(output).limit(1),
                above(output).filter(place -> place.vouchesFor(output)).limit(1))
            : allowed(OutputRoots.of(output, state).limit(1));
    return above.toList();
  }

  /** All that the output's store may have, wherever the state was at the time. */
  Stream<Place> above(String output) {
    return allowed(OutputRoots.of(output, state));
  }

  private Stream<Place> allowed(Stream<String> folders) {
    return folders
        .flatMap(folder -> ifAllowed(() -> Optional.of(folder)).stream())
        .map(folder -> new Place(folder, origin.get().pool() + "/", isImagedWithState(folder)));
  }

  /** Has it swept from now on. */
  void noteUseOf(Place place) {
    used.add(place);
  }

  /** The catalog's, for a job that does not use it, and that its outage must not hold up. */
  List<Place> spare() {
    return root == null ? recentSearch.get() : inCatalog(Optional.ofNullable(root)).toList();
  }

  /** Empty if the state is a whole bucket. */
  Stream<Place> besideState() {
    return folderOfState().map(folder -> new Place(null, "", isImagedWithState(folder))).stream();
  }

  List<Place> besideStateInBucket() {
    return besideState().filter(place -> !place.imagedWithState).toList();
  }

  /** Where the state was before it was restored elsewhere. Those stores may be gone for good. */
  Stream<Place> besideFormerStates() {
    return origin.get().states().stream()
        .flatMap(former -> folderOf(former.replaceFirst("/+$", "")).stream())
        .filter(folder -> !folderOfState().equals(Optional.of(folder)))
        .map(folder -> new Place(folder, "", isImagedWithState(folder)));
  }

  /** All that this process has come across. */
  Stream<Place> known() {
    return Stream.of(besideState(), inCatalog(Optional.ofNullable(root)), used.stream())
        .flatMap(places -> places)
        .distinct();
  }

  String urlOf(Trail trail) {
    String folder = requireNonNullElse(trail.place(), folderOfState().orElse(state));
    return String.join("/", folder, Trails.FOLDER, trail.path());
  }

  /** Of {@link PlaceNotes}. A warehouse's folder is declared, and so needs none. */
  Optional<String> urlOfNotes() {
    return besideState()
        .filter(_ -> catalog.exists() && !catalog.isWarehouse())
        .map(place -> urlOf(place.trailAt(origin.get().pool() + "/places/")))
        .findAny();
  }

  /** Empty if the look fails, or is slow. */
  static <T> List<T> ifSoonKnown(Supplier<List<T>> look) {
    return within(PATIENCE, look).orElse(List.of());
  }

  /** Empty if the call fails, or takes longer. It then goes on. */
  static <T> Optional<T> within(Duration patience, Supplier<T> call) {
    return CompletableFuture.supplyAsync(call, Thread::startVirtualThread)
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty())
        .completeOnTimeout(Optional.empty(), patience.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private Optional<String> folderOfState() {
    return folderOf(state);
  }

  private static Optional<String> folderOf(String state) {
    return Optional.of(state.substring(0, Math.max(0, state.lastIndexOf('/'))))
        .filter(folder -> !folder.endsWith(":/"));
  }

  private Optional<String> catalogRoot() {
    if (root == null) {
      ifAllowed(recentRoot).ifPresent(found -> root = found);
    }
    return Optional.ofNullable(root);
  }

  /** A 500 may mean that it stages no tables. Beside a state in a bucket, a trail is as good. */
  private Optional<String> askForRoot() {
    var found = new AtomicReference<>(catalog.rootFolder());
    if (found.get().isEmpty() && catalog.exists() && besideStateInBucket().isEmpty()) {
      refusals.waitOut(catalog, () -> found.updateAndGet(_ -> catalog.rootFolder()).isPresent());
    }
    return found.get();
  }

  /** A REST catalog's names would not go back with a copy of the state's folder. */
  Stream<Place> inCatalog(Optional<String> folder) {
    return folder.stream()
        .filter(found -> catalog.isWarehouse() || !isInFolderOfLocalState(found))
        .map(found -> new Place(found, "", isImagedWithState(found)));
  }

  /** Empty if the pool may not use the folder. It fails while that cannot be told. */
  Optional<String> ifAllowed(Supplier<Optional<String>> folder) {
    try {
      return folder.get().map(writable);
    } catch (JobException e) {
      if (e.codeAtLeader().fault() == ErrorCode.Fault.ENVIRONMENT) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** A copy of more than the state's folder may include any local one. */
  private boolean isImagedWithState(String folder) {
    return ObjectStores.isLocal(state) && ObjectStores.isLocal(folder + "/");
  }

  private boolean isInFolderOfLocalState(String folder) {
    return ObjectStores.isLocal(state)
        && (folder + "/").startsWith(folderOfState().orElseThrow() + "/");
  }
}
