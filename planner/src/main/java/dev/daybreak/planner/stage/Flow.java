package dev.daybreak.planner.stage;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A subtree, and how its rows would lie if it ran now.
 *
 * @param hashedOn if not empty, rows are in buckets by the hash of these keys; each is a set of
 *     columns with equal values
 * @param skewed whether a hot bucket should be cut among splits, which would part equal keys
 * @param eitherOf after a full join, the keys of the hash: for each, whichever column is not null
 */
public record Flow(
    Node node, State state, List<Set<Symbol>> hashedOn, boolean skewed, List<Set<Expr>> eitherOf) {
  public Flow(Node node, State state, List<Set<Symbol>> hashedOn, boolean skewed) {
    this(node, state, hashedOn, skewed, List.of());
  }

  /** Whether a subtree can run, and on how many splits. */
  public enum State {
    /** It reads a stage that is not complete. */
    WAITING,
    /** One split makes all its rows. */
    SINGLE,
    SPREAD
  }

  static Flow waiting(Node node) {
    return new Flow(node, State.WAITING, List.of(), false);
  }

  static Flow single(Node node) {
    return new Flow(node, State.SINGLE, List.of(), false);
  }

  static Flow spread(Node node) {
    return new Flow(node, State.SPREAD, List.of(), false);
  }

  static Flow hashed(Node node, List<Symbol> keys, boolean skewed) {
    return new Flow(node, State.SPREAD, keys.stream().map(Set::of).toList(), skewed);
  }

  boolean isWaiting() {
    return state == State.WAITING;
  }

  boolean isSingle() {
    return state == State.SINGLE;
  }

  /** The flow after an operator that leaves each row where it is. */
  Flow with(Node next) {
    return new Flow(next, state, hashedOn, skewed, eitherOf);
  }

  /** The flow, knowing what the columns of a projection of it are. */
  Flow through(Node.Project project) {
    Flow flow = this;
    Map<Set<Expr>, Symbol> merged = new HashMap<>();
    for (int i = 0; i < project.exprs().size(); i++) {
      Symbol output = project.outputs().get(i);
      if (project.exprs().get(i) instanceof Symbol source) {
        flow = flow.withAlias(source, output);
      } else if (project.exprs().get(i) instanceof Call(var function, var args, _)
          && function == Function.COALESCE) {
        merged.putIfAbsent(Set.copyOf(args), output);
      }
    }
    return eitherOf.isEmpty() || !merged.keySet().containsAll(eitherOf)
        ? flow
        : hashed(
            node, eitherOf.stream().map(pair -> requireNonNull(merged.get(pair))).toList(), skewed);
  }

  /** The flow, knowing that a column has the value of another. */
  Flow withAlias(Symbol known, Symbol alias) {
    List<Set<Symbol>> keys =
        hashedOn.stream()
            .map(key -> key.contains(known) ? Set.copyOf(Nodes.concat(key, List.of(alias))) : key)
            .toList();
    return new Flow(node, state, keys, skewed, eitherOf);
  }

  /** For each key of the hash, its position among the columns; or nothing, if one is not there. */
  List<Integer> hashedAmong(List<Symbol> columns) {
    List<Integer> positions =
        hashedOn.stream()
            .map(
                key ->
                    IntStream.range(0, columns.size())
                        .filter(i -> key.contains(columns.get(i)))
                        .findFirst()
                        .orElse(-1))
            .toList();
    return positions.contains(-1) ? List.of() : positions;
  }

  /** Whether rows that agree on these columns are sure to be in one split. */
  boolean groups(List<Symbol> columns) {
    return isSingle() || (!skewed && !hashedAmong(columns).isEmpty());
  }

  /** Whether every split has whole buckets by just these keys, in this order. */
  boolean isSpreadBy(List<Symbol> keys) {
    return state == State.SPREAD
        && !skewed
        && hashedOn.size() == keys.size()
        && IntStream.range(0, keys.size()).allMatch(i -> hashedOn.get(i).contains(keys.get(i)));
  }

  /** The flow, for an operator that will see to hot buckets itself. */
  Flow uncut() {
    return new Flow(node, state, hashedOn, false, eitherOf);
  }

  /** Whether its rows all come from stages, of which it reads every bucket. */
  boolean readsAllBuckets() {
    return Nodes.find(node, Node.Scan.class).isEmpty()
        && Nodes.find(node, Node.Read.class).stream().allMatch(read -> read.only() == null);
  }

  /** The stored rows that this flow only filters and computes columns of, or else null. */
  Node.@Nullable Read filtered() {
    return belowRowWise(node) instanceof Node.Read read ? read : null;
  }

  /** The first node that is neither a filter nor a projection. */
  static Node belowRowWise(Node node) {
    Node below = node;
    while (below instanceof Node.Project || below instanceof Node.Filter) {
      below = ((Node.Unary) below).input();
    }
    return below;
  }

  /** Whether it is some buckets of a stage, which have been set apart from the rest. */
  boolean isPart() {
    if (node instanceof Node.Union union) {
      return union.inputs().stream().allMatch(branch -> spread(branch).isPart());
    }
    Node.Read read = stored();
    return read != null && read.only() != null;
  }

  /** The stored rows that this flow merely picks columns from, or null if it does any real work. */
  Node.@Nullable Read stored() {
    Node below = node;
    while (below instanceof Node.Project project) {
      below = project.input();
    }
    return below instanceof Node.Read read ? read : null;
  }
}
