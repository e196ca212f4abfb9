package dev.daybreak.coordinator.leader;

import dev.daybreak.api.SlotSeconds;
import org.jspecify.annotations.Nullable;

/** What a status says of a query's stages, or of a script's jobs. */
record JobTotals(
    long splits,
    long splitsDone,
    int tasksRunning,
    SlotSeconds slotS,
    double progress,
    @Nullable String waitingFor) {}
