package dev.daybreak.engine.window;

import dev.daybreak.engine.sort.RowOrder;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.WindowCall.Frame;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the current batch's rows lie in their partitions, peer groups and frames. Only what some
 * call has asked for, before the first batch, is worked out, and only once for all calls.
 */
final class Outline {
  private final Node.Window node;
  private final OrderedRows rows;
  private final Surroundings surroundings;
  private final Runs partitions;
  private final Map<Frame, Frames> frames = new LinkedHashMap<>();
  private @Nullable Runs peers;

  Outline(Node.Window node, OrderedRows rows, Surroundings surroundings) {
    this.surroundings = surroundings;
    this.node = node;
    this.rows = rows;
    partitions = new Runs(rows, node.partition());
  }

  OrderedRows rows() {
    return rows;
  }

  Surroundings surroundings() {
    return surroundings;
  }

  List<SortKey> order() {
    return node.order();
  }

  Runs partitions() {
    return partitions;
  }

  Runs peers() {
    if (node.order().isEmpty()) {
      return partitions;
    }
    if (peers == null) {
      List<SortKey> keys = RowOrder.grouped(node.partition(), node.order());
      peers = new Runs(rows, keys.stream().map(SortKey::symbol).toList());
    }
    return peers;
  }

  Frames frames(Frame frame) {
    return frames.computeIfAbsent(frame, _ -> new Frames(frame, this));
  }

  void advance(long first, int count) {
    partitions.advance(first, count);
    if (peers != null) {
      peers.advance(first, count);
    }
    frames.values().forEach(each -> each.advance(first, count));
  }
}
