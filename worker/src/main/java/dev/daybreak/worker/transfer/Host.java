package dev.daybreak.worker.transfer;

import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import dev.daybreak.worker.control.Event;
import java.util.List;
import java.util.OptionalLong;

/** The worker's control logic, as any thread may use it. */
public interface Host {
  void post(Event event);

  List<Range> heldRuns(StageId stage);

  List<Range> soleRuns(StageId stage, Range splits);

  OptionalLong fileOf(RunId run);
}
