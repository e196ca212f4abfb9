package dev.daybreak.planner.stage;

import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import java.util.List;

/** A split in the making: some of a stage's input, and how many rows that is. */
record Share(List<Split.TablePart> parts, List<Slice> slices, int lanes, double rows) {
  Share plus(List<Slice> more) {
    return more.isEmpty() ? this : new Share(parts, Nodes.concat(slices, more), lanes, rows);
  }
}
