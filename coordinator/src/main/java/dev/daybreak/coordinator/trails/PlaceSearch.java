package dev.daybreak.coordinator.trails;

import dev.daybreak.coordinator.log.Trail;
import dev.daybreak.coordinator.trails.TrailPlaces.Place;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.StoreException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Begins one job's trail in place after place, until one vouches for each of its targets. */
final class PlaceSearch {
  private static final Logger LOG = LoggerFactory.getLogger(PlaceSearch.class);

  private final String job;
  private final List<String> targets;
  private final TrailPlaces places;
  private final Supplier<List<Place>> ofCatalog;
  private final Function<Place, Trail> begin;
  private final Map<Place, Trail> begun = new LinkedHashMap<>();
  private final List<Place> refused = new ArrayList<>();
  private final List<Place> outOfReach = new ArrayList<>();
  private @Nullable JobException passing;

  /** Each target is an output or {@link Trail#CATALOG}. */
  PlaceSearch(
      String job,
      List<String> targets,
      TrailPlaces places,
      Supplier<List<Place>> ofCatalog,
      Function<Place, Trail> begin) {
    this.job = job;
    this.targets = targets;
    this.places = places;
    this.ofCatalog = ofCatalog;
    this.begin = begin;
  }

  /**
   * Searches afresh, and gives the first place whose refusal has left a target without proof.
   *
   * @throws JobException if a fault that may pass has done so
   */
  Optional<Place> run() {
    begun.clear();
    refused.clear();
    outOfReach.clear();
    passing = null;
    for (String target : targets) {
      if (target.equals(Trail.CATALOG)) {
        tryFor(target, ofCatalog);
        tryFor(target, places::besideStateInBucket);
      } else if (tryFor(target, places::besideStateInBucket)
          && tryFor(target, () -> places.bestFor(target))) {
        // A reader of the output may delete what is close to it, so the catalog's folder is better.
        // But the job waits for a catalog that it does not use only if nothing else is left.
        tryFor(target, places::spare);
        tryFor(target, () -> places.above(target).toList());
        tryFor(target, ofCatalog);
      }
      if (passing instanceof JobException fault && !isVouchedFor(target)) {
        throw fault;
      }
    }
    return refused.stream().findFirst().filter(_ -> !unvouched().isEmpty());
  }

  /** Null if every place refuses it. */
  @Nullable Trail trail() {
    if (begun.isEmpty()) {
      tryFor(Trail.CATALOG, () -> places.besideState().toList());
    }
    return begun.isEmpty() ? null : Trail.of(List.copyOf(begun.values()), unvouched());
  }

  List<Place> refused() {
    return List.copyOf(refused);
  }

  private List<String> unvouched() {
    return targets.stream().filter(target -> !isVouchedFor(target)).toList();
  }

  private boolean isVouchedFor(String target) {
    return begun.keySet().stream().anyMatch(place -> place.vouchesFor(target));
  }

  /** False if it has stopped at a fault that may pass. */
  private boolean tryFor(String target, Supplier<List<Place>> some) {
    try {
      for (Place place : isVouchedFor(target) ? List.<Place>of() : some.get()) {
        if (!isVouchedFor(target) && !reach(place)) {
          return false;
        }
      }
      return true;
    } catch (StoreException | JobException e) {
      return !mayPass(e);
    }
  }

  private boolean reach(Place place) {
    if (!refused.contains(place) && !outOfReach.contains(place)) {
      try {
        begun.computeIfAbsent(place, begin);
      } catch (StoreException | JobException e) {
        (mayPass(e) ? outOfReach : refused).add(place);
      }
    }
    return !outOfReach.contains(place);
  }

  private boolean mayPass(RuntimeException e) {
    LOG.warn("Job {} cannot keep its trail in one place: {}", job, e.getMessage());
    JobException fault = e instanceof StoreException raw ? raw.asJobException() : (JobException) e;
    boolean mayPass = fault.codeAtLeader().fault() == ErrorCode.Fault.ENVIRONMENT;
    passing = mayPass ? fault : passing;
    return mayPass;
  }
}
