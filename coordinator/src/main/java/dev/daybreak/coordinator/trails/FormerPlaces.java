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
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private final TrailPlaces places;
  private final Refusals silences = new Refusals();

  FormerPlaces(TrailPlaces places) {
    this.places = places;
  }

  <T> List<T> list(Function<Place, List<T>> listing) {
    return places
        .besideFormerStates()
        .flatMap(place -> ask(place, TrailPlaces.PATIENCE, () -> listing.apply(place)).stream())
        .toList();
  }

  /** A place whose silence has lasted still gets the request, but holds up no commit. */
  void tell(Consumer<Place> write) {
    for (Place place : places.besideFormerStates().toList()) {
      var _ =
          ask(
              place,
              Duration.ZERO,
              () -> {
                write.accept(place);
                places.noteUseOf(place);
                return List.of();
              });
    }
  }

  private <T> List<T> ask(Place place, Duration patienceIfSilent, Supplier<List<T>> call) {
    var answer = new AtomicReference<Optional<List<T>>>(Optional.empty());
    BooleanSupplier attempt =
        () -> {
          Duration patience = silences.hasLasted(place) ? patienceIfSilent : PATIENCE;
          answer.set(TrailPlaces.within(patience, () -> answerOf(place, call)));
          return answer.get().isPresent();
        };
    if (!attempt.getAsBoolean()) {
      silences.waitOut(place, attempt);
    }
    return answer.get().orElse(List.of());
  }

  /** A refusal is an answer, as from a bucket that has been deleted. */
  private <T> List<T> answerOf(Place place, Supplier<List<T>> call) {
    List<T> answer = List.of();
    try {
      answer = call.get();
    } catch (StoreException e) {
      if (!e.refusesTheCall()) {
        throw e;
      }
    }
    silences.ended(place);
    return answer;
  }
}
