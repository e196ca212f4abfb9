package dev.daybreak.plan.stage;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.PinnedTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of a query that is not yet in stages.
 *
 * @param node only the stager reads this
 * @param inputs the stages that later ones will read, those that are needed soonest first
 * @param costMicros an estimate of the slot time of all later stages
 * @param nextStage the id of the next stage
 * @param nextId the first id that no symbol or leaf has
 * @param sharing null if the job has nothing to share
 * @param outputBytes an estimate; null in steps that an earlier version logged
 * @param stored by name, the files of foreign stages that the node scans
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Remainder(
    Node node,
    List<Input> inputs,
    long costMicros,
    int nextStage,
    int nextId,
    @Nullable Sharing sharing,
    @Nullable Long outputBytes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, PinnedTable> stored) {
  public Remainder(
      Node node,
      List<Input> inputs,
      long costMicros,
      int nextStage,
      int nextId,
      @Nullable Sharing sharing,
      @Nullable Long outputBytes) {
    this(node, inputs, costMicros, nextStage, nextId, sharing, outputBytes, Map.of());
  }

  public Remainder(Node node, List<Input> inputs, long costMicros, int nextStage, int nextId) {
    this(node, inputs, costMicros, nextStage, nextId, null, null);
  }

  public Sharing shared() {
    return Objects.requireNonNullElse(sharing, Sharing.NONE);
  }

  /**
   * A query's start, with shared exchanges on offer.
   *
   * @param abandoned what was left of an earlier start, whose ids are not used again
   */
  public Remainder offering(List<SharedExchange> exchanges, @Nullable Remainder abandoned) {
    Remainder last = abandoned == null ? this : abandoned;
    return new Remainder(
        node,
        inputs,
        costMicros,
        last.nextStage,
        last.nextId,
        sharing == null ? null : new Sharing(sharing.uses(), exchanges, Map.of()),
        outputBytes);
  }

  /** This, with those {@link Sharing#turns}. */
  public Remainder withTurns(Map<String, Integer> turns) {
    Sharing told =
        sharing == null
            ? null
            : new Sharing(sharing.uses(), sharing.offered(), sharing.stages(), turns);
    return new Remainder(node, inputs, costMicros, nextStage, nextId, told, outputBytes, stored);
  }

  /** This, with no stage numbered below that id from now on. */
  public Remainder from(int stage) {
    return new Remainder(
        node, inputs, costMicros, Math.max(nextStage, stage), nextId, sharing, outputBytes, stored);
  }

  /** This, with another tree that scans those files. */
  public Remainder scanning(Node other, Map<String, PinnedTable> files) {
    return new Remainder(other, inputs, costMicros, nextStage, nextId, sharing, outputBytes, files);
  }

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
