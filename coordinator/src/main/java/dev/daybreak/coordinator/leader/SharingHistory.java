package dev.daybreak.coordinator.leader;

import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.SharedExchange;
import dev.daybreak.plan.stage.TableUse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which exchange would have served each scan when it last ran, so that tonight's first
 * reader of a table need not wait to hear of the others. A new leader starts with none of this.
 */
final class SharingHistory {
  private static final int MAX_SCANS = 10_000;

  /**
   * What a scan has in common with its next run, although the table's files change. A query that
   * somebody tries during the day seldom has all of it in common with one of the night's.
   */
  private record Scan(String team, String location, List<String> columns, List<String> keys) {
    Scan(String team, TableUse use) {
      this(team, use.location(), use.columns(), use.keys());
    }
  }

  private final SequencedMap<Scan, Optional<SharedExchange>> last = new LinkedHashMap<>();

  /** The exchange is null if the scan was better off alone. */
  void record(String team, TableUse use, @Nullable SharedExchange exchange) {
    last.putLast(new Scan(team, use), Optional.ofNullable(exchange));
    if (last.size() > MAX_SCANS) {
      last.pollFirstEntry();
    }
  }

  boolean knows(String team, TableUse use) {
    return last.containsKey(new Scan(team, use));
  }

  /** That exchange, for the table's present files and the present pool. */
  Optional<SharedExchange> expected(String team, TableUse use, PoolShape pool) {
    return last.getOrDefault(new Scan(team, use), Optional.empty())
        .filter(old -> use.columns().contains(old.key()) || use.spare().contains(old.key()))
        .map(old -> new SharedExchange(use.table(), old.key(), old.columns(), pool, old.readers()));
  }
}
