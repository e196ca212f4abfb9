package dev.daybreak.coordinator.trails;

import static java.util.stream.Collectors.groupingBy;

import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.io.File;
import java.time.Instant;
import java.util.function.Predicate;

/** Deletes the old trails of jobs that the history no longer has, one shard at a time. */
public final class TrailSweeper {
  private final ObjectStore store;
  private final TrailPlaces places;
  private int shard;

  /** Takes any number, so that coordinators that are often restarted reach every shard. */
  public TrailSweeper(ObjectStore store, TrailPlaces places, int start) {
    this.store = store;
    this.places = places;
    shard = start;
  }

  public void sweep(Instant now, Predicate<String> isInLog) {
    shard = Math.floorMod(shard + 1, TrailObject.SHARDS);
    RuntimeException failure = null;
    for (TrailPlaces.Place place : places.known().toList()) {
      try {
        sweep(places.urlOf(place.trailAt(TrailObject.pathOfShard(shard))), now, isInLog);
      } catch (StoreException e) {
        failure = e.refusesTheCall() ? failure : e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void sweep(String folder, Instant now, Predicate<String> isInLog) {
    TrailObject.in(store, folder)
        .filter(object -> object.submitted().plus(Trails.KEPT_FOR).isBefore(now))
        .collect(groupingBy(TrailObject::owner))
        .forEach(
            (owner, objects) -> {
              if (!isInLog.test(owner)) {
                objects.forEach(this::delete);
              }
            });
  }

  private void delete(TrailObject object) {
    store.delete(object.url());
    if (ObjectStores.isLocal(object.url())) {
      // This removes only an empty folder.
      var _ = new File(object.url().substring(0, object.url().lastIndexOf('/'))).delete();
    }
  }
}
