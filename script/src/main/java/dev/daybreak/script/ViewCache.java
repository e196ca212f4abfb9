package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.daybreak.sql.syntax.ViewClock;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a session records of a {@linkplain CachedViews cached view}, besides its clock.
 *
 * @param reads the folded names of the tables and views that its rows come from, and its own
 * @param unwatched those that only the subqueries of expressions read. Spark's own catalog misses a
 *     write to them
 * @param variables those that it reads
 * @param meaning a digest of their values, and of the views and functions that it uses
 * @param readings its own last, after those of the cached views in it. Empty until its first use
 */
public record ViewCache(
    List<String> reads,
    List<String> unwatched,
    List<String> variables,
    String meaning,
    List<Reading> readings,
    @Nullable Due due) {
  /**
   * All that one view's rows were computed from.
   *
   * @param tables by the names that a plan gives them
   * @param views by folded name, the ids of the readings of the cached views in it
   */
  public record Reading(
      String id, Instant now, Map<String, KeptTable> tables, Map<String, String> views) {
    private static final int CHARACTERS_OF_AN_ENTRY = 100;

    /** It sees each table as that is at each use. */
    static Reading ofClock(Instant now) {
      return new Reading(now.toString(), now, Map.of(), Map.of());
    }

    long characters() {
      return CHARACTERS_OF_AN_ENTRY * (1L + tables.size() + views.size());
    }
  }

  /**
   * What becomes of it if the statement that is under way succeeds.
   *
   * @param statement from 1
   */
  public record Due(int statement, Fate fate) {}

  /** What a statement does to a cache. */
  public enum Fate {
    ENDS,
    IS_REFRESHED,
    READS_TABLES_AGAIN,
    KEEPS_ONLY_CLOCK
  }

  ViewCache with(List<Reading> others, @Nullable Due next) {
    return new ViewCache(reads, unwatched, variables, meaning, others, next);
  }

  ViewClock clockAt(Instant now) {
    List<Reading> all = readings.isEmpty() ? List.of(Reading.ofClock(now)) : readings;
    Map<String, ViewClock> byId = new HashMap<>();
    for (Reading each : all) {
      byId.put(
          each.id,
          new ViewClock(
              each.id,
              each.now,
              Maps.transformEntries(each.tables, (name, table) -> table.nameFor(name)),
              Maps.transformValues(each.views, id -> requireNonNull(byId.get(id)))));
    }
    return requireNonNull(byId.get(all.getLast().id));
  }
}
