package dev.daybreak.plan.stage;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
  /**
   * What the stager remembers of a stage that it has cut.
   *
   * @param shared whether it is a subquery's whole result, not rows cut down for one reader
   */
  public record Input(
      int stage,
      List<Symbol> columns,
      Sink sink,
      int splits,
      int maxRange,
      double estimatedRows,
      List<Belief> beliefs,
      boolean shared) {
    public Input withRows(double rows) {
      return new Input(stage, columns, sink, splits, maxRange, rows, beliefs, shared);
    }
  }

  /**
   * What the stager believed of one of a stage's columns when it cut it.
   *
   * @param sourceRows null in steps that an earlier version logged
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Belief(
      double domain,
      boolean counted,
      double tableRows,
      @Nullable Double sourceRows,
      double bytes) {}
}
