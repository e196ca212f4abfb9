package dev.daybreak.planner.stage;

import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The reads of what is left of a query, in the order in which later stages are likely to need them.
 * In {@code (a JOIN b) JOIN c}, the stages of a and b come before that of c, which would otherwise
 * lie on the disks unread.
 */
record ReadOrder(int height, List<Node.Read> reads) {
  static ReadOrder of(Node node) {
    if (node instanceof Node.Read read) {
      return new ReadOrder(0, List.of(read));
    }
    List<ReadOrder> inputs = new ArrayList<>();
    for (Node input : Nodes.inputs(node)) {
      inputs.add(of(input));
    }
    if (node instanceof Node.Join) {
      inputs.sort(Comparator.comparingInt(input -> -input.height));
    }
    return new ReadOrder(
        1 + inputs.stream().mapToInt(ReadOrder::height).max().orElse(0),
        inputs.stream().flatMap(input -> input.reads.stream()).toList());
  }
}
