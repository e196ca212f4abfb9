package dev.daybreak.plan.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.TableSchema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What every split of a stage does. A worker is sent it once.
 *
 * @param tables those that the root scans, by name
 */
public record Program(Node root, Sink sink, Map<String, TableSchema> tables) {
  /**
   * The keys by which a scan's rows can be combined across any number of splits, before they are
   * spread by hash. There are none if the stage is of another kind.
   */
  public static List<Symbol> combinedKeys(Node root, Sink sink) {
    if (!(sink instanceof Sink.Hash)
        || !Nodes.find(root, Node.Read.class).stream().allMatch(Node.Read::whole)) {
      return List.of();
    }
    return switch (root) {
      case Node.Aggregate aggregate when aggregate.mayRepeatKeys() -> aggregate.keys();
      case Node.TopPerGroup top when top.partial() -> top.partition();
      default -> List.of();
    };
  }

  /** Null unless workers take in its runs while it runs. */
  public @Nullable Owners owners() {
    return sink instanceof Sink.Hash hash ? hash.owners() : null;
  }

  /** Whether one bucket's rows, of any of its runs, can be combined into rows of the same form. */
  public boolean folds() {
    return sink instanceof Sink.Hash hash
        && switch (root) {
          case Node.Aggregate aggregate ->
              aggregate.mayRepeatKeys() && aggregate.keys().containsAll(hash.keys());
          case Node.TopPerGroup top -> top.partial() && top.partition().containsAll(hash.keys());
          default -> false;
        };
  }
}
