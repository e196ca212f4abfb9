package dev.daybreak.scheduler.lineage;

import static java.util.Objects.requireNonNull;

import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.ToWorker;
import dev.daybreak.scheduler.membership.Worker;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which of a stage's holders each consumer has been told of. A worker asks every holder that it
 * knows, so a task that reads only a few splits is told of only theirs.
 *
 * <p>Invariant: no holder is named twice to one worker, unless it has gained a run in between.
 */
final class HolderNews {
  private record Shared(int from, int to, ToWorker.Holders message) {}

  private final StageState stage;

  /** The stage's version up to which each worker knows all its holders. */
  private final Map<Worker, Integer> toldAll = new HashMap<>();

  /** The holders that each has been told of since, with the versions of their holdings. */
  private final Map<Worker, Map<Peer, Integer>> toldSome = new HashMap<>();

  private @Nullable Shared last;

  HolderNews(StageState stage) {
    this.stage = stage;
  }

  /**
   * What a worker has yet to hear of the holders of these splits, which it is then taken to know.
   */
  ToWorker.Holders of(Collection<Range> splits, Worker consumer) {
    if (2L * splits.stream().mapToLong(Range::size).sum() > stage.splits.count()) {
      return ofAll(consumer);
    }
    int known = toldAll.getOrDefault(consumer, 0);
    Set<Peer> named = new LinkedHashSet<>();
    for (Range range : splits) {
      for (Run run : stage.runsOverlapping(range)) {
        for (Worker holder : run.holders.contains(consumer) ? List.<Worker>of() : run.holders) {
          int version = requireNonNull(stage.holders.get(holder)).version;
          if (version > known
              && !Integer.valueOf(version)
                  .equals(
                      toldSome
                          .computeIfAbsent(consumer, _ -> new HashMap<>())
                          .put(holder.peer, version))) {
            named.add(holder.peer);
          }
        }
      }
    }
    return new ToWorker.Holders(stage.id, List.copyOf(named));
  }

  /** The same of all splits. Most consumers are told the same, so they share one message. */
  ToWorker.Holders ofAll(Worker consumer) {
    int known = Objects.requireNonNullElse(toldAll.put(consumer, stage.version), 0);
    if (toldSome.remove(consumer) instanceof Map<Peer, Integer> named) {
      return since(known, named);
    }
    if (known == stage.version) {
      return new ToWorker.Holders(stage.id, List.of());
    }
    if (last == null || last.from != known || last.to != stage.version) {
      last = new Shared(known, stage.version, since(known, Map.of()));
    }
    return last.message;
  }

  void forget(Worker consumer) {
    toldAll.remove(consumer);
    toldSome.remove(consumer);
  }

  private ToWorker.Holders since(int known, Map<Peer, Integer> named) {
    return new ToWorker.Holders(
        stage.id,
        stage.holders.entrySet().stream()
            .filter(
                holder ->
                    holder.getValue().version
                        > Math.max(known, named.getOrDefault(holder.getKey().peer, 0)))
            .map(holder -> holder.getKey().peer)
            .toList());
  }
}
