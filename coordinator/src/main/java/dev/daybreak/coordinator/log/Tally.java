package dev.daybreak.coordinator.log;

import dev.daybreak.api.PoolEvent;
import dev.daybreak.api.SlotSeconds;
import java.util.List;

/** The pool's slot time since the cluster began, and its most recent events. */
public record Tally(SlotSeconds slotS, List<PoolEvent> events) {
  public static final Tally EMPTY = new Tally(SlotSeconds.NONE, List.of());
}
