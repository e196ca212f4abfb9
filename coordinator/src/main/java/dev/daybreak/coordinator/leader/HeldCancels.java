package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.log.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cancellations that wait for a call to show whether a job's output is in place, and the
 * decision to commit that must pass neither them nor that call.
 */
final class HeldCancels {
  private final Consumer<Change> offerAgain;

  /** Each proposes a cancellation. */
  private final List<Runnable> cancels = new ArrayList<>();

  private Change.@Nullable CommitDecided decision;

  HeldCancels(Consumer<Change> offerAgain) {
    this.offerAgain = offerAgain;
  }

  void hold(Runnable cancel) {
    cancels.add(cancel);
  }

  void hold(Change.CommitDecided behind) {
    decision = behind;
  }

  boolean hasCancel() {
    return !cancels.isEmpty();
  }

  void releaseAll() {
    List<Runnable> held = List.copyOf(cancels);
    cancels.clear();
    held.forEach(Runnable::run);
    if (decision instanceof Change behind) {
      decision = null;
      offerAgain.accept(behind);
    }
  }
}
