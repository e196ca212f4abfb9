package dev.daybreak.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.plan.table.TableWrite;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job, as a client asks for it. Local paths must be absolute.
 *
 * @param tables by the names that the SQL uses; these hide the team's named tables
 * @param parameters the value of each {@code $name}, typed as a string literal would be
 * @param output an object, whose extension gives the format, or a table: {@code iceberg:FOLDER} or
 *     {@code NAMESPACE.TABLE}; or {@link Rows#OUTPUT}, for a result that is fetched from the pool.
 *     A script has none, or returns the rows of its last statement
 * @param team by default the token's, or {@code default} for an operator
 * @param name a label for people
 * @param key the same key from the same team gives the same job, so always send one when retrying
 * @param after the ids of jobs that must succeed before this one's inputs are pinned
 * @param write how to write an output that is a table
 * @param dialect {@code duckdb} or {@code spark}; by default the team's, or else the first
 * @param resumes the id of a failed job, of which this is a new attempt. It is refused if that may
 *     have acted, but a script goes on after its last statement that has
 */
public record Submission(
    String sql,
    Map<String, TableDefinition> tables,
    Map<String, String> parameters,
    String output,
    boolean overwrite,
    @Nullable String team,
    @Nullable String name,
    @Nullable String key,
    @Nullable Instant deadline,
    List<String> after,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TableWrite write,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String dialect,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String resumes) {
  /** The output of a script that returns no rows. */
  public static final String NO_OUTPUT = "";

  public Submission {
    output = Objects.requireNonNullElse(output, NO_OUTPUT);
  }

  /** A first attempt. */
  public Submission(
      String sql,
      Map<String, TableDefinition> tables,
      Map<String, String> parameters,
      String output,
      boolean overwrite,
      @Nullable String team,
      @Nullable String name,
      @Nullable String key,
      @Nullable Instant deadline,
      List<String> after,
      @Nullable TableWrite write,
      @Nullable String dialect) {
    this(
        sql,
        tables,
        parameters,
        output,
        overwrite,
        team,
        name,
        key,
        deadline,
        after,
        write,
        dialect,
        null);
  }

  /** A job that says nothing of how to write a table. */
  public Submission(
      String sql,
      Map<String, TableDefinition> tables,
      Map<String, String> parameters,
      String output,
      boolean overwrite,
      @Nullable String team,
      @Nullable String name,
      @Nullable String key,
      @Nullable Instant deadline,
      List<String> after) {
    this(sql, tables, parameters, output, overwrite, team, name, key, deadline, after, null, null);
  }

  /** A job with no options. */
  public static Submission of(String sql, Map<String, TableDefinition> tables, String output) {
    return new Submission(sql, tables, Map.of(), output, false, null, null, null, null, List.of());
  }

  public Submission withKey(String newKey) {
    return new Submission(
        sql,
        tables,
        parameters,
        output,
        overwrite,
        team,
        name,
        newKey,
        deadline,
        after,
        write,
        dialect,
        resumes);
  }

  public Submission withSql(String text, Map<String, String> values) {
    return new Submission(
        text, tables, values, output, overwrite, team, name, key, deadline, after, write, dialect,
        resumes);
  }

  public Submission withTables(Map<String, TableDefinition> others) {
    return new Submission(
        sql,
        others,
        parameters,
        output,
        overwrite,
        team,
        name,
        key,
        deadline,
        after,
        write,
        dialect,
        resumes);
  }

  public Submission withOutput(String url) {
    return new Submission(
        sql,
        tables,
        parameters,
        url,
        overwrite,
        team,
        name,
        key,
        deadline,
        after,
        write,
        dialect,
        resumes);
  }

  public Submission writing(@Nullable TableWrite how) {
    return new Submission(
        sql,
        tables,
        parameters,
        output,
        overwrite,
        team,
        name,
        key,
        deadline,
        after,
        how,
        dialect,
        resumes);
  }

  public Submission inDialect(@Nullable String other) {
    return new Submission(
        sql,
        tables,
        parameters,
        output,
        overwrite,
        team,
        name,
        key,
        deadline,
        after,
        write,
        other,
        resumes);
  }

  public Submission resuming(@Nullable String job) {
    return new Submission(
        sql,
        tables,
        parameters,
        output,
        overwrite,
        team,
        name,
        key,
        deadline,
        after,
        write,
        dialect,
        job);
  }

  /**
   * A parameter or table that an earlier job depends on, and that has since been given, taken away
   * or changed.
   *
   * @param text whose words are the parameters that it depends on
   * @param lookedUp the names of the tables and views that it has looked up, wherever it found
   *     them. A table {@code t} would hide what was found as {@code default.t}
   */
  public Optional<String> changedSince(Submission earlier, String text, List<String> lookedUp) {
    Predicate<String> wasLookedUp =
        name ->
            lookedUp.stream()
                .map(each -> "." + NameCase.fold(AsOf.without(each)))
                .anyMatch(each -> each.endsWith("." + NameCase.fold(name)));
    return Stream.concat(
            differing(parameters, earlier.parameters).filter(name -> NameCase.isWordOf(name, text)),
            differing(tables, earlier.tables).filter(wasLookedUp))
        .findFirst();
  }

  private static Stream<String> differing(Map<String, ?> one, Map<String, ?> other) {
    return Stream.concat(one.keySet().stream(), other.keySet().stream())
        .filter(name -> !Objects.equals(one.get(name), other.get(name)));
  }

  /** The parts that decide its plan. */
  public Explanation.Request toExplain() {
    return new Explanation.Request(sql, tables, parameters, team, dialect);
  }
}
