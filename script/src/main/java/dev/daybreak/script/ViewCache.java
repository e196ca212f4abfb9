package dev.daybreak.script;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.plan.table.StoredRows;
import dev.daybreak.sql.syntax.ViewRows;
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
 * @param content null until it is filled
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ViewCache(
    List<String> reads,
    List<String> unwatched,
    List<String> variables,
    String meaning,
    @Nullable Content content,
    @Nullable Due due) {
  /** It depends on nothing, so nothing empties it. */
  static final ViewCache OF_CHECKPOINT =
      new ViewCache(List.of(), List.of(), List.of(), "", null, null);

  /**
   * Its rows.
   *
   * @param sources the places that they were read from, which its team must still be granted
   * @param limits by stored column, a declared type such as VARCHAR(2), which a copy of it takes
   */
  public record Content(
      ViewRows rows,
      List<String> sources,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          Map<String, String> limits) {
    /**
     * Of a view that 0.5.0 filled. Its rows were never stored, and others must not replace them.
     */
    static final Content LOST =
        new Content(
            new ViewRows(new StoredRows("", List.of()), List.of(), List.of(), null),
            List.of(),
            Map.of());

    long characters() {
      return toString().length();
    }
  }

  /**
   * What becomes of it if the statement that is under way succeeds.
   *
   * @param statement from 1
   * @param folder the one that it writes, if any
   */
  public record Due(
      int statement,
      Fate fate,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String folder) {
    Due(int statement, Fate fate) {
      this(statement, fate, null);
    }
  }

  /** What a statement does to a cache. */
  public enum Fate {
    @JsonAlias("KEEPS_ONLY_CLOCK")
    ENDS,
    IS_REFRESHED,
    READS_TABLES_AGAIN
  }

  @JsonCreator
  static ViewCache read(
      @JsonProperty("reads") List<String> reads,
      @JsonProperty("unwatched") List<String> unwatched,
      @JsonProperty("variables") List<String> variables,
      @JsonProperty("meaning") String meaning,
      @JsonProperty("content") @Nullable Content content,
      @JsonProperty("due") @Nullable Due due,
      @JsonProperty("readings") @Nullable List<Object> readings) {
    boolean lost = readings != null && !readings.isEmpty();
    return new ViewCache(reads, unwatched, variables, meaning, lost ? Content.LOST : content, due);
  }

  ViewCache with(@Nullable Content other, @Nullable Due next) {
    return new ViewCache(reads, unwatched, variables, meaning, other, next);
  }
}
