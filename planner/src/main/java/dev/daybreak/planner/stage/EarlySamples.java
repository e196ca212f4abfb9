package dev.daybreak.planner.stage;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;

import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.StageSummary.Sample;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Samples the first key of a large output's order wherever it passes through an exchange. The last
 * stage can then write ranges of that key at once, and need not store its rows to be sampled.
 *
 * <p>Joins and filters may change the key's distribution. That makes ranges uneven, never wrong.
 */
final class EarlySamples {
  private static final int MAX_SAMPLES_PER_TASK = 256;

  /** A task may have several splits, and the output more rows than was thought. */
  private static final int SPARE = 4;

  private final Cutter cutter;
  private final SortKey key;
  private final Node remainder;

  /** The key, and the columns that are renamed to it. */
  private final Set<Symbol> names = new HashSet<>();

  EarlySamples(Cutter cutter, List<SortKey> order, Node remainder) {
    this.cutter = cutter;
    this.remainder = remainder;
    key = order.getFirst();
    // Ranges by a first key must differ from those by all, and windows take samples of their own.
    if (order.size() > 1 && Nodes.find(remainder, Node.Window.class).isEmpty()) {
      addNames(key.symbol(), Nodes.find(remainder, Node.Project.class));
    }
  }

  private void addNames(Symbol name, List<Node.Project> projects) {
    if (names.add(name)) {
      for (Node.Project project : projects) {
        int at = project.outputs().indexOf(name);
        if (at >= 0 && project.exprs().get(at) instanceof Symbol source) {
          addNames(source, projects);
        }
      }
    }
  }

  /** The sink of a stage of at most so many tasks, with a sample if one may be of use. */
  Sink addTo(Sink sink, Node node, int tasks) {
    List<Symbol> sampled = node.outputs().stream().filter(names::contains).limit(1).toList();
    if (!(sink instanceof Sink.Hash hash) || hash.samples() > 0 || sampled.isEmpty()) {
      return sink;
    }
    double rows = Math.min(cutter.estimator().rows(remainder), cutter.estimator().rows(node));
    if (rows <= (double) cutter.sizing().serialOutputRows()) {
      return sink;
    }
    int wanted = SPARE * RangeBounds.SAMPLES_PER_RANGE * RangeBounds.count(rows, cutter.sizing());
    int perTask = Math.min(Math.ceilDiv(wanted, tasks), MAX_SAMPLES_PER_TASK);
    return new Sink.Hash(hash.keys(), hash.buckets(), sampled, perTask, hash.ownerCount());
  }

  /** Ranges for the node's rows, or null if no input's sample promises even ones. */
  Sink.@Nullable Range rangesOf(Node node) {
    double rows = cutter.estimator().rows(node);
    for (Node.Read read : Nodes.find(node, Node.Read.class)) {
      if (!read.whole()
          && cutter.input(read).sink() instanceof Sink.Hash hash
          && hash.sampled().size() == 1
          && names.containsAll(hash.sampled())) {
        List<Sample> samples = cutter.summary(read).samples();
        // A join's estimate is cautious, and too many ranges make short blocks.
        double likely = Math.min(rows, (double) cutter.summary(read).rows());
        int ranges = RangeBounds.count(likely, cutter.sizing());
        if (samples.size() >= RangeBounds.SAMPLES_PER_RANGE * ranges
            && commonestShare(samples) * rows <= (double) cutter.sizing().outputSplitRows()) {
          List<List<Literal>> bounds = RangeBounds.choose(samples, List.of(key), ranges);
          return new Sink.Range(List.of(key), bounds);
        }
      }
    }
    return null;
  }

  private static double commonestShare(List<Sample> samples) {
    var weights =
        samples.stream().collect(groupingBy(Sample::values, summingDouble(Sample::weight)));
    return Collections.max(weights.values()) / samples.stream().mapToDouble(Sample::weight).sum();
  }
}
