package dev.daybreak.coordinator.trails;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.Trail;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and reads each job's {@link Trail}, which is made of empty objects. Calls block. */
public final class Trails {
  /** No job may use a folder of this name. */
  public static final String FOLDER = ".daybreak-trails";

  /** As long as the history keeps a key. */
  static final Duration KEPT_FOR = Duration.ofDays(35);

  private static final int MAX_TRIES = 5;
  private static final Duration RETRIED_FOR = Duration.ofSeconds(3);
  private static final Logger LOG = LoggerFactory.getLogger(Trails.class);

  /**
   * What a trail has.
   *
   * @param whole whether it surely lacks nothing
   */
  public record Reading(boolean whole, List<Announcement> announced) {}

  private final ObjectStore store;
  private final TrailPlaces places;
  private final Set<String> listable = ConcurrentHashMap.newKeySet();

  public Trails(ObjectStore store, TrailPlaces places) {
    this.store = store;
    this.places = places;
  }

  /**
   * Begins the trail of a job that is about to be logged. Null if no place takes it.
   *
   * <p>It lies with the catalog's tables if the job may change those. Any other job depends on the
   * catalog's store only if the state is local.
   */
  public @Nullable Trail begin(Change.Submitted job, boolean usesCatalog) {
    String path = TrailObject.firstPath(scopeOf(job), job.at(), job.job());
    Supplier<Optional<Trail>> withCatalog =
        () ->
            (usesCatalog ? places.ofCatalog() : places.ofCatalogIfSoonKnown())
                .filter(places::standsForCatalog)
                .map(place -> new Trail(place, path, places.isImagedWithState(place)));
    Supplier<Optional<Trail>> withState =
        () -> places.besideState().map(at -> new Trail(null, path, places.isImagedWithState(at)));
    List<Supplier<Optional<Trail>>> choices = List.of(withCatalog, withState);
    for (var choice :
        usesCatalog || ObjectStores.isLocal(places.state()) ? choices : choices.reversed()) {
      try {
        if (choice.get().orElse(null) instanceof Trail trail) {
          requireListable(trail);
          add(urlOf(trail));
          return trail;
        }
      } catch (StoreException | JobException e) {
        LOG.warn("Job {} cannot keep its trail in one place: {}", job.job(), e.getMessage());
      }
    }
    return null;
  }

  /**
   * The runs of one script under one key share a folder, so that each sees the others, wherever the
   * state has been restored.
   */
  private static String scopeOf(Change.Submitted job) {
    Submission asked = job.submission();
    return Stored.digest(
        job.script() == null || asked.key() == null
            ? job.job()
            : String.join(" ", asked.team(), job.fingerprint(), asked.key()));
  }

  /** A store may take objects where it refuses a listing. Each place is asked once. */
  private void requireListable(Trail trail) {
    String place = String.valueOf(trail.place());
    if (!listable.contains(place)) {
      var _ = beside(urlOf(trail), Instant.EPOCH);
      listable.add(place);
    }
  }

  public void announce(Trail trail, Announcement commit) {
    String url = TrailObject.urlOf(urlOf(trail), commit);
    try {
      add(url);
    } catch (StoreException e) {
      // An earlier leader's will do.
      if (store.head(url).isEmpty()) {
        throw e;
      }
    }
  }

  /**
   * A store repeats no write by itself. These are harmless to repeat, and one that hangs is not
   * waited for twice.
   */
  private void add(String url) {
    long start = System.nanoTime();
    for (int tries = 1; ; tries++) {
      try {
        var _ = store.put(url, new byte[0], Condition.ALWAYS);
        return;
      } catch (StoreException e) {
        if (e.kind() == StoreException.Kind.REFUSED
            || tries == MAX_TRIES
            || System.nanoTime() - start > RETRIED_FOR.toNanos()) {
          throw e;
        }
      }
    }
  }

  public Reading read(Change.Submitted job) {
    String first = urlOf(requireNonNull(job.trail()));
    List<Announcement> announced = beside(first, job.at());
    // A sweep deletes the first object first, and a listing is not of one moment.
    return new Reading(store.head(first).isPresent(), announced);
  }

  /** What has been announced under a script's key, in either place. */
  public List<Announcement> underKeyOf(Change.Submitted script) {
    Trail own = requireNonNull(script.trail());
    List<Announcement> found = new ArrayList<>(beside(urlOf(own), script.at()));
    for (String place :
        Stream.concat(places.ofCatalog().stream(), places.besideState().stream()).toList()) {
      String other = urlOf(place, own.path());
      try {
        found.addAll(other.equals(urlOf(own)) ? List.of() : beside(other, script.at()));
      } catch (StoreException e) {
        if (!e.refusesTheCall()) {
          throw e;
        }
      }
    }
    return found;
  }

  private List<Announcement> beside(String first, Instant submitted) {
    return TrailObject.in(store, first.substring(0, first.lastIndexOf('/') + 1))
        .filter(object -> object.submitted().plus(KEPT_FOR).isAfter(submitted))
        .flatMap(object -> Stream.ofNullable(object.announcement()))
        .toList();
  }

  private String urlOf(Trail trail) {
    return urlOf(
        trail.place() == null ? places.besideState().orElse(places.state()) : trail.place(),
        trail.path());
  }

  static String urlOf(String place, String path) {
    return String.join("/", place, FOLDER, path);
  }
}
