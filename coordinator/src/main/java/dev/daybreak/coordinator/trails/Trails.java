package dev.daybreak.coordinator.trails;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.Trail;
import dev.daybreak.coordinator.trails.TrailPlaces.Place;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.script.Footprint;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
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
  private final Set<Place> listable = ConcurrentHashMap.newKeySet();

  public Trails(ObjectStore store, TrailPlaces places) {
    this.store = store;
    this.places = places;
  }

  /**
   * Begins the trail of a job that is about to be logged. Null if every place refuses it.
   *
   * <p>Invariant: a fault that may pass costs no job its proof. Unless another place gives as much,
   * it is thrown, and the job is submitted again.
   */
  public @Nullable Trail begin(Change.Submitted job, Footprint changes) {
    var search = new Search(job);
    List<Place> own = search.noting(() -> places.of(changes)).orElse(places.besideState().toList());
    // Beside a local state a trail vouches for nothing, so even a spare place is better.
    Predicate<Place> vouches = place -> place.folder() != null || !place.imagedWithState();
    if (search.first(own.stream().filter(vouches).toList()) instanceof Trail trail) {
      return trail;
    }
    if (search.passing instanceof JobException fault) {
      throw fault;
    }
    return !changes.catalog() && search.first(places.spare()) instanceof Trail spare
        ? spare
        : new Search(job).first(own.stream().filter(vouches.negate()).toList());
  }

  /** Tries places for one job. */
  private final class Search {
    private final Change.Submitted job;
    private @Nullable JobException passing;

    Search(Change.Submitted job) {
      this.job = job;
    }

    @Nullable Trail first(List<Place> some) {
      for (Place place : some) {
        if ((passing == null || !place.imagedWithState())
            && noting(() -> beginAt(place, job)).orElse(null) instanceof Trail trail) {
          return trail;
        }
      }
      return null;
    }

    <T> Optional<T> noting(Supplier<T> call) {
      JobException fault;
      try {
        return Optional.of(call.get());
      } catch (StoreException e) {
        fault = e.asJobException();
      } catch (JobException e) {
        fault = e;
      }
      LOG.warn("Job {} cannot keep its trail in one place: {}", job.job(), fault.getMessage());
      passing = fault.codeAtLeader().fault() == ErrorCode.Fault.ENVIRONMENT ? fault : passing;
      return Optional.empty();
    }
  }

  /** A store may take objects where it refuses a listing. Each place is asked once. */
  private Trail beginAt(Place place, Change.Submitted job) {
    Trail trail = place.trailAt(pathOf(job));
    if (!listable.contains(place)) {
      var _ = beside(places.urlOf(trail), Instant.EPOCH);
      if (place.folder() instanceof String folder && place.prefix().isEmpty()) {
        notes().ifPresent(notes -> notes.add(folder));
      }
      listable.add(place);
    }
    add(places.urlOf(trail));
    return trail;
  }

  private Optional<PlaceNotes> notes() {
    return places.urlOfNotes().map(url -> new PlaceNotes(store, url));
  }

  /**
   * The runs of one script under one key share a folder, so that each sees the others, wherever the
   * state has been restored.
   */
  private static String pathOf(Change.Submitted job) {
    Submission asked = job.submission();
    String scope =
        job.script() == null || asked.key() == null
            ? job.job()
            : String.join(" ", asked.team(), job.fingerprint(), asked.key());
    return TrailObject.firstPath(Stored.digest(scope), job.at(), job.job());
  }

  public void announce(Trail trail, Announcement commit) {
    String url = TrailObject.urlOf(places.urlOf(trail), commit);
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
    String first = places.urlOf(requireNonNull(job.trail()));
    List<Announcement> announced = announcements(beside(first, job.at()));
    // A sweep deletes the first object first, and a listing is not of one moment.
    return new Reading(store.head(first).isPresent(), announced);
  }

  /** What other runs have announced under a script's key, wherever their trails may lie. */
  public List<Announcement> underKeyOf(Change.Submitted script, Footprint changes) {
    Stream<Place> former =
        notes().filter(_ -> changes.catalog()).stream()
            .flatMap(notes -> notes.folders().stream())
            .flatMap(folder -> places.inCatalog(Optional.of(folder)));
    List<Announcement> found =
        new ArrayList<>(
            underKeyIn(
                Stream.concat(places.of(changes).stream(), former).distinct().toList(), script));
    if (script.trail() instanceof Trail own) {
      found.addAll(ofOthersBeside(own, script));
    }
    if (!changes.catalog()) {
      found.addAll(TrailPlaces.ifSoonKnown(() -> underKeyIn(places.spare(), script)));
    }
    return found;
  }

  /** Leaves out the script's own place. One that refuses the listing has got no trail either. */
  private List<Announcement> underKeyIn(List<Place> some, Change.Submitted script) {
    List<Announcement> found = new ArrayList<>();
    for (Place place : some) {
      Trail there = place.trailAt(pathOf(script));
      try {
        found.addAll(there.equals(script.trail()) ? List.of() : ofOthersBeside(there, script));
      } catch (StoreException e) {
        if (!e.refusesTheCall()) {
          throw e;
        }
      }
    }
    return found;
  }

  private List<Announcement> ofOthersBeside(Trail trail, Change.Submitted script) {
    return announcements(
        beside(places.urlOf(trail), script.at())
            .filter(object -> !object.owner().equals(script.job())));
  }

  private Stream<TrailObject> beside(String first, Instant submitted) {
    return TrailObject.in(store, first.substring(0, first.lastIndexOf('/') + 1))
        .filter(object -> object.submitted().plus(KEPT_FOR).isAfter(submitted));
  }

  private static List<Announcement> announcements(Stream<TrailObject> objects) {
    return objects.flatMap(object -> Stream.ofNullable(object.announcement())).toList();
  }
}
