package dev.daybreak.script;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a session records of a {@linkplain CachedViews cached view}, besides its clock.
 *
 * @param reads the folded names of the tables and views that its rows come from, and its own
 * @param unwatched those that only the subqueries of expressions read. Spark's own catalog misses a
 *     write to them
 * @param within the clocks of those that were cached before it
 */
public record ViewCache(
    List<String> reads,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> unwatched,
    Map<String, Instant> within,
    @Nullable Due due) {
  /**
   * What becomes of it if the statement that is under way succeeds.
   *
   * @param statement from 1
   * @param stays whether it is then cached again
   */
  public record Due(int statement, boolean stays) {}
}
