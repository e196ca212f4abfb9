package dev.daybreak.plan.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.ColumnStats;
import java.util.List;

/**
 * The part of a query that is not yet in stages.
 *
 * @param node only the stager reads this
 * @param inputs the stages that later ones will read
 * @param costMicros an estimate of the slot time of all later stages
 * @param nextStage the id of the next stage
 * @param nextId the first id that no symbol or leaf has
 */
public record Remainder(Node node, List<Input> inputs, long costMicros, int nextStage, int nextId) {
  /** What the stager remembers of a stage that it has cut. */
  public record Input(
      int stage,
      List<Symbol> columns,
      Sink sink,
      int splits,
      int maxRange,
      double estimatedRows,
      List<ColumnStats> estimates) {}
}
