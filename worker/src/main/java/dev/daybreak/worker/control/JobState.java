package dev.daybreak.worker.control;

import dev.daybreak.protocol.StageId;
import java.util.LinkedHashMap;
import java.util.Map;

/** What the worker keeps of one job. */
final class JobState {
  final String name;
  final Map<StageId, StageState> stages = new LinkedHashMap<>();

  boolean dropped;

  JobState(String name) {
    this.name = name;
  }

  StageState stage(StageId id) {
    return stages.computeIfAbsent(id, _ -> new StageState(this, id));
  }
}
