package dev.daybreak.plan.stage;

import dev.daybreak.plan.stage.StageSummary.Sample;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;

/**
 * The samples of several summaries, which are unpacked and fitted by the first thread to read them.
 * That is the stager's, so the leader's loop and its network threads never touch a sampled row.
 */
final class LazySamples extends AbstractList<Sample> {
  private List<PackedSamples> parts;
  private List<Sample> fitted = List.of();

  LazySamples(List<PackedSamples> parts) {
    this.parts = parts;
  }

  @Override
  public Sample get(int index) {
    return fitted().get(index);
  }

  @Override
  public int size() {
    return fitted().size();
  }

  private synchronized List<Sample> fitted() {
    if (!parts.isEmpty()) {
      List<Sample> all = new ArrayList<>();
      for (PackedSamples part : parts) {
        all.addAll(part.unpack());
        if (all.size() > 2 * Samples.MAX_COUNT) {
          all = new ArrayList<>(Samples.fitted(all));
        }
      }
      fitted = Samples.fitted(all);
      parts = List.of();
    }
    return fitted;
  }
}
