package dev.daybreak.scheduler.placement;

import dev.daybreak.plan.stage.Owners;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.scheduler.lineage.StageState;
import dev.daybreak.scheduler.membership.Worker;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The workers that are one stage's {@link Owners}, and what they have been offered. */
public final class OwnerSeats {
  /** By owner. A seat is empty until the stage has runs, and again once its worker is lost. */
  final @Nullable Worker[] workers;

  /** The size of each holder's runs at the last round. */
  final Map<Worker, Long> offered = new HashMap<>();

  /** Grows whenever a seat is taken or left. */
  int version;

  /** The stage's version at the last look. */
  int seenVersion;

  long lastRoundMicros;

  public OwnerSeats(@Nullable Owners owners) {
    workers = new Worker[owners == null ? 0 : owners.count()];
  }

  boolean anyTaken() {
    return Arrays.stream(workers).anyMatch(Objects::nonNull);
  }

  void set(int owner, @Nullable Worker worker) {
    workers[owner] = worker;
    version++;
  }

  /** The usable worker that has been taking in the largest input of a split, if any has. */
  static @Nullable Worker ownerOf(StageState reader, int split) {
    Slice slice =
        reader.plan.splits().get(split).slices().stream()
            .filter(each -> !each.whole())
            .max(Comparator.comparingLong(Slice::bytes))
            .orElse(null);
    if (slice == null) {
      return null;
    }
    StageState input = reader.job.stage(slice.stage());
    return input.plan.program().owners() instanceof Owners owners
            && slice.toSplit() - slice.fromSplit() == input.splits.count()
            && input.seats.workers[owners.of(slice.fromBucket(), slice.toBucket())]
                instanceof Worker seated
            && seated.usable()
        ? seated
        : null;
  }
}
