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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes and reads each job's {@link Trail}, which is made of empty objects. Calls block. */
public final class Trails {
  /** No job may use a folder of this name. */
  public static final String FOLDER = ".daybreak-trails";

  /** As long as the history keeps a key. */
  static final Duration KEPT_FOR = Duration.ofDays(35);

  /** Rights that a place has lost may be a mistake, which is soon mended. */
  private static final Duration EXPECTED_BACK_FOR = Duration.ofMinutes(5);

  private static final int MAX_TRIES = 5;
  private static final Duration RETRIED_FOR = Duration.ofSeconds(3);

  /**
   * What a trail has.
   *
   * @param whole whether it surely lacks nothing
   * @param undone those of the announcements that a local warehouse lacks, since it may have been
   *     put back with the state
   */
  public record Reading(boolean whole, List<Announcement> announced, List<Announcement> undone) {
    public Reading(boolean whole, List<Announcement> announced) {
      this(whole, announced, List.of());
    }
  }

  private final ObjectStore store;
  private final TrailPlaces places;
  private final FormerPlaces former;
  private final Set<Place> listable = ConcurrentHashMap.newKeySet();
  private final Refusals refusals = new Refusals();
  private final Map<Place, Instant> refusedSince = new ConcurrentHashMap<>();

  public Trails(ObjectStore store, TrailPlaces places) {
    this.store = store;
    this.places = places;
    former = new FormerPlaces(places);
  }

  /**
   * Begins the trail of a job that is about to be logged. Null if every place refuses it.
   *
   * <p>Invariant: a fault that may pass costs no job its proof. Unless another place gives as much,
   * it is thrown, and the job is submitted again.
   */
  public @Nullable Trail begin(Change.Submitted job, Footprint changes) {
    var search =
        new PlaceSearch(
            job.job(),
            TrailPlaces.targetsOf(changes),
            places,
            this::ofCatalog,
            place -> beginAt(place, job));
    search.run().ifPresent(place -> refusals.waitOut(place, () -> search.run().isEmpty()));
    Trail trail = search.trail();
    if (trail == null && search.refused().stream().anyMatch(at -> isExpectedBack(at, job.at()))) {
      throw new JobException(
          ErrorCode.STORE_UNAVAILABLE,
          "The store has begun to refuse the folder %s, so the job would have no trail. Submit it again."
              .formatted(FOLDER));
    }
    return trail;
  }

  private boolean isExpectedBack(Place refusing, Instant now) {
    return listable.contains(refusing)
        && refusedSince.computeIfAbsent(refusing, _ -> now).plus(EXPECTED_BACK_FOR).isAfter(now);
  }

  /** If the catalog does not tell its folder now, those that it has told before. */
  private List<Place> ofCatalog() {
    List<Place> told = places.ofCatalog();
    return told.isEmpty() ? noted().toList() : told;
  }

  private Stream<Place> noted() {
    return notes().stream()
        .flatMap(notes -> notes.folders().stream())
        .flatMap(folder -> places.inCatalog(places.ifAllowed(() -> Optional.of(folder))));
  }

  /** A store may take objects where it refuses a listing. Each place is asked once. */
  private Trail beginAt(Place place, Change.Submitted job) {
    Trail trail = place.trailAt(pathOf(job));
    if (!listable.contains(place)) {
      var _ = beside(places.urlOf(trail), Instant.EPOCH);
      if (place.folder() instanceof String folder && place.isOfCatalog()) {
        notes().ifPresent(notes -> notes.add(folder));
      }
    }
    add(places.urlOf(trail));
    listable.add(place);
    refusals.ended(place);
    refusedSince.remove(place);
    places.noteUseOf(place);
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
    String path = TrailObject.withoutPrefix(trail.path());
    try {
      trail.inEachPlace().forEach(each -> announceAt(each, commit));
      if (trail.inEachPlace().stream().anyMatch(each -> each.place() == null)) {
        // A backup may yet be restored where the state was, and find its trails whole there.
        former.tell(place -> announceAt(place.trailAt(path), commit));
      }
      // A refusal at the submission may have passed since.
      for (String target : trail.unvouched()) {
        offer(ownPlacesOf(target).filter(place -> place.vouchesFor(target)), path, commit);
      }
    } catch (StoreException | JobException e) {
      // A script must end, so it may go on without this one.
      if (commit.isProgress()) {
        offer(places.besideState(), path, commit);
      }
      throw e;
    }
  }

  /** Announces at the first place that does not refuse it, if there is one. */
  private void offer(Stream<Place> some, String path, Announcement commit) {
    for (Place place : some.toList()) {
      try {
        announceAt(place.trailAt(path), commit);
        places.noteUseOf(place);
        return;
      } catch (StoreException e) {
        if (!e.refusesTheCall()) {
          throw e;
        }
      }
    }
  }

  /** All that are in a target's own store. */
  private Stream<Place> ownPlacesOf(String target) {
    return target.equals(Trail.CATALOG)
        ? Stream.concat(places.ofCatalog().stream(), noted())
        : places.above(target);
  }

  private Stream<Place> placesOf(List<String> targets) {
    return Stream.concat(targets.stream().flatMap(this::ownPlacesOf), places.besideState());
  }

  private void announceAt(Trail trail, Announcement commit) {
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
    Trail trail = requireNonNull(job.trail());
    String path = TrailObject.withoutPrefix(trail.path());
    var all = new LinkedHashSet<>(announcements(elsewhere(placesOf(trail.unvouched()), path, job)));
    all.addAll(announcements(besideFormerStates(path, job)));
    trail.copies().forEach(copy -> all.addAll(announcements(beside(places.urlOf(copy), job.at()))));
    // The first place is written first, and so is read last.
    List<Announcement> inFirst = announcements(beside(places.urlOf(trail), job.at()));
    inFirst.forEach(all::remove);
    List<Announcement> undone =
        trail.imagedWithState() && trail.vouchesForCatalog() ? List.copyOf(all) : List.of();
    all.addAll(inFirst);
    // A sweep deletes the first object first, and a listing is not of one moment.
    boolean whole =
        trail.inEachPlace().stream().allMatch(each -> store.head(places.urlOf(each)).isPresent());
    return new Reading(whole, List.copyOf(all), undone);
  }

  /** What other runs have announced under a script's key, wherever their trails may lie. */
  public List<Announcement> underKeyOf(Change.Submitted script, Footprint changes) {
    String path = pathOf(script);
    List<TrailObject> found = new ArrayList<>();
    elsewhere(placesOf(TrailPlaces.targetsOf(changes)), path, script).forEach(found::add);
    begunBy(script).forEach(own -> beside(places.urlOf(own), script.at()).forEach(found::add));
    besideFormerStates(path, script).forEach(found::add);
    if (!changes.catalog()) {
      found.addAll(
          TrailPlaces.ifSoonKnown(() -> elsewhere(places.spare().stream(), path, script).toList()));
    }
    return announcements(found.stream().filter(object -> !object.owner().equals(script.job())));
  }

  private static List<Trail> begunBy(Change.Submitted job) {
    return job.trail() instanceof Trail trail ? trail.inEachPlace() : List.of();
  }

  private Stream<TrailObject> besideFormerStates(String path, Change.Submitted job) {
    return former.list(place -> elsewhere(Stream.of(place), path, job).toList()).stream();
  }

  /** Leaves out the job's own places. One that refuses the listing has got no trail either. */
  private Stream<TrailObject> elsewhere(Stream<Place> some, String path, Change.Submitted job) {
    List<TrailObject> found = new ArrayList<>();
    for (Trail there : some.distinct().map(place -> place.trailAt(path)).toList()) {
      try {
        if (!begunBy(job).contains(there)) {
          beside(places.urlOf(there), job.at()).forEach(found::add);
        }
      } catch (StoreException e) {
        if (!e.refusesTheCall()) {
          throw e;
        }
      }
    }
    return found.stream();
  }

  private Stream<TrailObject> beside(String first, Instant submitted) {
    return TrailObject.in(store, first.substring(0, first.lastIndexOf('/') + 1))
        .filter(object -> object.submitted().plus(KEPT_FOR).isAfter(submitted));
  }

  private static List<Announcement> announcements(Stream<TrailObject> objects) {
    return objects.flatMap(object -> Stream.ofNullable(object.announcement())).distinct().toList();
  }
}
