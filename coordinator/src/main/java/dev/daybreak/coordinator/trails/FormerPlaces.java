package dev.daybreak.coordinator.trails;

import dev.daybreak.coordinator.trails.TrailPlaces.Place;
import dev.daybreak.storage.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reaches the trails beside the places from which the state has been moved. Their stores may be
 * gone for good, so one is waited for only until its silence has lasted.
 */
final class FormerPlaces {
  private final TrailPlaces places;

  // A store that is failing may answer one kind of call, and not the other.
  private final Calls listings = new Calls(Duration.ofSeconds(15), TrailPlaces.PATIENCE);
  private final Calls writes = new Calls(TrailPlaces.PATIENCE, Duration.ZERO);

  FormerPlaces(TrailPlaces places) {
    this.places = places;
  }

  <T> List<T> list(Function<Place, List<T>> listing) {
    return places
        .besideFormerStates()
        .flatMap(place -> listings.ask(place, () -> listing.apply(place)).stream())
        .toList();
  }

  /** A place that has long been silent or slow still gets the request, but holds up no commit. */
  void tell(Consumer<Place> write) {
    for (Place place : places.besideFormerStates().toList()) {
      var _ =
          writes.ask(
              place,
              () -> {
                write.accept(place);
                places.noteUseOf(place);
                return List.of();
              });
    }
  }

  /** An answer that takes longer than the patience counts as silence. */
  private record Calls(Duration patience, Duration patienceIfSilent, Refusals silences) {
    Calls(Duration patience, Duration patienceIfSilent) {
      this(patience, patienceIfSilent, new Refusals());
    }

    <T> List<T> ask(Place place, Supplier<List<T>> call) {
      var answer = new AtomicReference<Optional<List<T>>>(Optional.empty());
      BooleanSupplier attempt =
          () -> {
            Duration limit = silences.hasLasted(place) ? patienceIfSilent : patience;
            answer.set(TrailPlaces.within(limit, () -> answerOf(place, call)));
            return answer.get().isPresent();
          };
      if (!attempt.getAsBoolean()) {
        silences.waitOut(place, attempt);
      }
      return answer.get().orElse(List.of());
    }

    /** A refusal is an answer, as from a bucket that has been deleted. */
    private <T> List<T> answerOf(Place place, Supplier<List<T>> call) {
      long start = System.nanoTime();
      List<T> answer = List.of();
      try {
        answer = call.get();
      } catch (StoreException e) {
        if (!e.refusesTheCall()) {
          throw e;
        }
      }
      if (System.nanoTime() - start < patience.toNanos()) {
        silences.ended(place);
      }
      return answer;
    }
  }
}
