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

  boolean hasDecision() {
    return decision != null;
  }

  void release(Runnable cancel) {
    if (cancels.remove(cancel)) {
      cancel.run();
    }
    offerDecision();
  }

  void releaseAll() {
    List.copyOf(cancels).forEach(this::release);
    offerDecision();
  }

  private void offerDecision() {
    if (decision instanceof Change held) {
      decision = null;
      offerAgain.accept(held);
    }
  }
}
