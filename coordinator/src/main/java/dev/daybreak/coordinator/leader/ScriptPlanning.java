package dev.daybreak.coordinator.leader;

import static java.util.Objects.requireNonNull;

import dev.daybreak.api.Grants;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.log.TableDigest;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Type;
import dev.daybreak.script.Bound;
import dev.daybreak.script.CatalogIntent;
import dev.daybreak.script.Inserts;
import dev.daybreak.script.SessionState;
import dev.daybreak.sql.syntax.StatementText;
import dev.daybreak.storage.iceberg.Attempt;
import dev.daybreak.storage.iceberg.TableNeeds;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** All that the leader needs of SQL, and of the catalog, to run scripts. Calls block. */
public interface ScriptPlanning {
  /**
   * A script whose statements are bound, and all that it may reach. An operator has no grants.
   *
   * @param listed gains each table that binding lists, by its name
   * @param named gains the name of each table and view that binding looks up
   */
  record Job(
      Submission submission,
      Instant at,
      Map<String, TableDefinition> namedTables,
      @Nullable Grants grants,
      Map<String, TableDigest> listed,
      Set<String> named,
      @Nullable Inserts begun,
      boolean folderOutputs) {
    public Job(
        Submission submission,
        Instant at,
        Map<String, TableDefinition> namedTables,
        @Nullable Grants grants) {
      this(submission, at, namedTables, grants, null, false);
    }

    public Job(
        Submission submission,
        Instant at,
        Map<String, TableDefinition> namedTables,
        @Nullable Grants grants,
        @Nullable Inserts begun,
        boolean folderOutputs) {
      this(
          submission,
          at,
          namedTables,
          grants,
          Collections.synchronizedMap(new TreeMap<>()),
          Collections.synchronizedSet(new TreeSet<>()),
          begun,
          folderOutputs);
    }

    /** For a later statement of the same turn, whose clock must be later too. */
    Job after(long millis) {
      return new Job(
          submission,
          at.plusMillis(millis),
          namedTables,
          grants,
          listed,
          named,
          begun,
          folderOutputs);
    }

    public String team() {
      return requireNonNull(submission.team());
    }
  }

  List<StatementText> statements(Job job);

  Bound bind(Job job, StatementText statement, SessionState session);

  /** As {@link dev.daybreak.script.StatementBinder#before}. */
  default SessionState before(Job job, StatementText statement, SessionState session) {
    return session;
  }

  /** As {@link dev.daybreak.script.StatementBinder#during}. */
  default SessionState during(Job job, StatementText statement, int number, SessionState session) {
    return session;
  }

  /** As {@link dev.daybreak.script.StatementBinder#filteredScans}. */
  default List<Query> filteredScans(Job job, StatementText statement, SessionState session) {
    return List.of();
  }

  /** The sizes of those of the tables with these names that could be pinned now. */
  default Map<String, Long> tableBytes(Job job, Set<String> names) {
    return Map.of();
  }

  /**
   * Plans a job with an output, whose tables could not be pinned since some may be stored views.
   */
  default Query planWithViews(Job job, JobException missing) {
    throw missing;
  }

  /** As {@link dev.daybreak.script.CatalogChanges#apply}. */
  void change(
      String team,
      CatalogIntent intent,
      Attempt attempt,
      @Nullable Grants grants,
      Function<String, TableNeeds> use);

  /** As {@link dev.daybreak.script.CatalogChanges#sweep}. */
  default boolean sweep(
      String team,
      CatalogIntent intent,
      String job,
      @Nullable Grants grants,
      Function<String, TableNeeds> use) {
    return false;
  }

  /** Where a statement's job writes its rows. */
  String resultOf(String job, OutputFormat format);

  /** Where a job writes its {@link dev.daybreak.plan.table.StoredRows}. */
  default String rowsFolderOf(String job) {
    return job;
  }

  /** The one value in a job's result; empty if that has expired. */
  Optional<Literal> valueOf(String job, Type type);
}
