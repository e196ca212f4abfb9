package dev.daybreak.coordinator.log;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.api.JobState;
import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.StoredRows;
import dev.daybreak.plan.table.TableRead;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that the log knows of one job.
 *
 * @param number its place in the order of submission
 * @param version the log's version when this last changed
 * @param pinnedAt the log's version by which its input was pinned
 * @param exposedAt the log's version after which its output may have been published: that of its
 *     first decision to commit
 * @param cursor null unless it is a script that has not been stripped, or may have a change to
 *     finish
 */
public record LoggedJob(
    long number,
    long version,
    Change.Submitted submitted,
    @Nullable Blob query,
    @Nullable InputDigest input,
    List<Blob> steps,
    @Nullable Instant startedAt,
    Upload upload,
    @Nullable Ending ending,
    boolean cleaned,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long pinnedAt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long exposedAt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Cursor cursor) {

  /** The pattern of ids. That of a script's statement begins with the script's. */
  public static final String ID = "j[0-9a-f]{16}(?:-[_0-9a-z]+)?";

  /** Notes the first version that shows each, also of a job that an older release stored. */
  public LoggedJob {
    if (pinnedAt == null && (query != null || input != null || startedAt != null)) {
      pinnedAt = version;
    }
    if (exposedAt == null && upload.committing()) {
      exposedAt = version;
    }
  }

  static LoggedJob of(Change.Submitted submitted, long version) {
    Upload upload = Upload.first(submitted.replaces());
    return new LoggedJob(
        version,
        version,
        submitted,
        null,
        null,
        List.of(),
        null,
        upload,
        null,
        false,
        null,
        null,
        submitted.script() == null ? null : Cursor.START);
  }

  public String id() {
    return submitted.job();
  }

  public Submission submission() {
    return submitted.submission();
  }

  public String team() {
    return requireNonNull(submission().team());
  }

  public String output() {
    return submission().output();
  }

  /** The script whose statement it is, if any. */
  public @Nullable String parent() {
    return submitted.part() instanceof Change.Submitted.Part part ? part.script() : null;
  }

  /**
   * Whether its team must be allowed to read the table that its plan has under this name. The rows
   * that a statement changes have a name of their own.
   */
  public boolean readsAsTeam(String table, PinnedTable pinned) {
    if (StoredRows.isTable(table)) {
      // Their sources were judged when the statement was bound.
      return false;
    }
    return submitted.confined()
        || (submission().tables().get(table) instanceof TableDefinition named
            && named.grants() != null)
        || needing(TableDigest.Right.READ)
            .anyMatch(
                each ->
                    each.name().equals(table)
                        || (pinned.read() instanceof TableRead read
                            && each.url().equals(read.url())));
  }

  /** Whether its team must be allowed to write its output. */
  public boolean writesAsTeam() {
    return submitted.confined()
        || needing(TableDigest.Right.WRITE)
            .anyMatch(each -> IcebergUrl.place(each.url()).equals(IcebergUrl.place(output())));
  }

  private Stream<TableDigest> needing(TableDigest.Right right) {
    return input != null && input.tables() instanceof List<TableDigest> tables
        ? tables.stream().filter(table -> table.needs() == right)
        : Stream.empty();
  }

  /** Whether its output is the list of a cached view's files. */
  public boolean storesRows() {
    return submitted.result() != null && output().endsWith("/" + StoredRows.LIST);
  }

  public Action action() {
    if (submitted.script() instanceof Change.Submitted.Script script) {
      return new Action.RunScript(script.statements());
    }
    return submitted.result() instanceof List<Rows.Column> columns
        ? new Action.ReturnRows(output(), columns)
        : Action.of(output());
  }

  public JobState state() {
    if (ending != null) {
      return ending.state();
    }
    if (upload.committing()) {
      return JobState.COMMITTING;
    }
    return steps.isEmpty() && (cursor == null || cursor.turn() == null)
        ? JobState.WAITING
        : JobState.RUNNING;
  }

  /** Whether its SQL, tables, parameters, columns and profile have been dropped. */
  public boolean stripped() {
    return ending != null && ending.profile() == null;
  }

  /**
   * The names of the tables and views that its statements before this one have looked up, in any
   * attempt. A query's submission keeps just those.
   */
  public List<String> tablesUsedBefore(int statement) {
    if (!(submitted.script() instanceof Change.Submitted.Script script)) {
      return List.copyOf(submission().tables().keySet());
    }
    return Stream.concat(
            script.used().stream(),
            Stream.ofNullable(cursor)
                .flatMap(each -> each.turns().stream())
                .filter(turn -> turn.statement() < statement)
                .flatMap(turn -> turn.tables().stream()))
        .distinct()
        .toList();
  }

  /** What {@link #withoutBulk} frees. Release 0.4.0 left a stripped job its result's columns. */
  public long bulkBytes() {
    long columns =
        submitted.result() instanceof List<Rows.Column> result && !result.isEmpty()
            ? Footprint.of(result)
            : 0;
    return stripped()
        ? columns
        : columns
            + Footprint.of(submission())
            + Footprint.of(submitted.script())
            + Footprint.of(ending)
            + Footprint.of(cursor)
            + Footprint.of(input == null ? null : input.tables());
  }

  /** What is left of an ended job without them: all that its status and its key need. */
  public LoggedJob withoutBulk(long now) {
    Submission whole = submission();
    var bare =
        new Submission(
            "",
            Map.of(),
            Map.of(),
            whole.output(),
            whole.overwrite(),
            whole.team(),
            whole.name(),
            whole.key(),
            whole.deadline(),
            List.of());
    var kept =
        new Change.Submitted(
            id(),
            bare,
            submitted.fingerprint(),
            submitted.replaces(),
            submitted.at(),
            submitted.confined(),
            submitted.result() == null ? null : List.of(),
            submitted.script() instanceof Change.Submitted.Script script
                ? new Change.Submitted.Script(script.statements(), null)
                : null,
            submitted.part());
    Ending end = requireNonNull(ending).withoutProfile();
    return new LoggedJob(
        number,
        now,
        kept,
        query,
        input == null ? null : input.withoutBulk(),
        steps,
        startedAt,
        upload,
        end,
        cleaned,
        pinnedAt,
        exposedAt,
        cleaned || end.code() != ErrorCode.OUTCOME_UNKNOWN ? null : cursor);
  }

  /** The same job, with its result in another place. */
  public LoggedJob returningRowsAt(String url) {
    var moved =
        new Change.Submitted(
            id(),
            submission().withOutput(url),
            submitted.fingerprint(),
            submitted.replaces(),
            submitted.at(),
            submitted.confined(),
            submitted.result(),
            submitted.script(),
            submitted.part());
    return new LoggedJob(
        number, version, moved, query, input, steps, startedAt, upload, ending, cleaned, pinnedAt,
        exposedAt, cursor);
  }

  /** The job after a change, or null if the change has come too late. */
  @Nullable LoggedJob after(Change.OfJob change, long now) {
    if (ending != null) {
      return change instanceof Change.Cleaned && !cleaned
          ? new LoggedJob(
              number, now, submitted, null, input, List.of(), startedAt, upload, ending, true,
              pinnedAt, exposedAt, cursor)
          : null;
    }
    return switch (change) {
      case Change.Pinned pinned when isStoredAgain(pinned.query()) ->
          upload.publishable() ? null : startedOver(now);
      case Change.Pinned pinned ->
          mayTake(pinned.query())
              ? new LoggedJob(
                  number,
                  now,
                  submitted,
                  pinned.query(),
                  pinned.input(),
                  steps,
                  startedAt,
                  upload,
                  null,
                  false,
                  pinnedAt,
                  exposedAt,
                  cursor)
              : null;
      case Change.Stepped stepped ->
          query != null && stepped.number() == steps.size() ? withStep(stepped, now) : null;
      case Change.UploadOpened(_, int attempt, String id, boolean afterDoubt) ->
          attempt == upload.attempt() && upload.id() == null
              ? with(upload.opened(id, afterDoubt), now)
              : null;

      case Change.CommitDecided(_, int attempt, List<String> etags) ->
          attempt == upload.attempt() && upload.id() != null && !upload.publishable()
              ? with(upload.decided(etags), now)
              : null;
      case Change.UploadDropped(_, int attempt, boolean keyAbsent, boolean leftOpen) ->
          attempt == upload.attempt() ? with(upload.next(keyAbsent, leftOpen), now) : null;
      case Change.Ended(_, Ending proposed, boolean fromStore) ->
          mayEnd(proposed, fromStore) ? ended(proposed, now) : null;
      case Change.Turned turned ->
          cursor != null && cursor.after(turned) instanceof Cursor next
              ? with(next, requireNonNullElse(startedAt, turned.turn().at()), now)
              : null;
      case Change.Stopped(_, String reason) ->
          cursor == null ? null : with(cursor.cancelledFor(reason), startedAt, now);
      case Change.Cleaned _ -> null;
    };
  }

  private boolean isStoredAgain(Blob other) {
    return query != null
        && other.equals(query)
        && other.bytes() == null
        && Objects.equals(query.engine(), other.engine());
  }

  /** A query is replaced only by another version's, and not while its answer is being published. */
  private boolean mayTake(Blob other) {
    return query == null
        || (!Objects.equals(query.engine(), other.engine()) && !upload.publishable());
  }

  // Invariant: a job whose output can still appear ends only in success. Otherwise a paused
  // leader could publish the output of a job that has been reported cancelled or failed.
  private boolean mayEnd(Ending how, boolean fromStore) {
    if (cursor != null && action() instanceof Action.RunScript(int statements)) {
      return cursor.mayEnd(how, statements);
    }
    return switch (how.state()) {
      case SUCCEEDED -> upload.committing() || fromStore;
      case FAILED -> !upload.publishable() || how.code() == ErrorCode.OUTCOME_UNKNOWN;
      case CANCELLED -> !upload.committing();
      case WAITING, RUNNING, COMMITTING -> false;
    };
  }

  /** Its steps went with its query. A paused worker could yet put their parts in its upload. */
  private LoggedJob startedOver(long now) {
    Upload fresh = upload.id() == null ? upload : upload.next(false, true);
    return new LoggedJob(
        number, now, submitted, query, input, List.of(), startedAt, fresh, null, false, pinnedAt,
        exposedAt, cursor);
  }

  private LoggedJob withStep(Change.Stepped stepped, long now) {
    List<Blob> longer = Stream.concat(steps.stream(), Stream.of(stepped.step())).toList();
    Instant started = requireNonNullElse(startedAt, stepped.at());
    return new LoggedJob(
        number, now, submitted, query, input, longer, started, upload, null, false, pinnedAt,
        exposedAt, cursor);
  }

  private LoggedJob with(Upload next, long now) {
    return new LoggedJob(
        number, now, submitted, query, input, steps, startedAt, next, null, false, pinnedAt,
        exposedAt, cursor);
  }

  private LoggedJob with(Cursor next, @Nullable Instant started, long now) {
    return new LoggedJob(
        number, now, submitted, query, input, steps, started, upload, null, false, pinnedAt,
        exposedAt, next);
  }

  /** Ended and swept at once. No file of it may be deleted, since any may have been published. */
  LoggedJob givenUp(Ending how, long now) {
    return new LoggedJob(
        number,
        now,
        submitted,
        null,
        input,
        List.of(),
        startedAt,
        upload.closed(false),
        how,
        true,
        pinnedAt,
        exposedAt,
        cursor);
  }

  private LoggedJob ended(Ending how, long now) {
    Upload closed = upload.closed(how.state() == JobState.SUCCEEDED);
    return new LoggedJob(
        number, now, submitted, query, input, steps, startedAt, closed, how, false, pinnedAt,
        exposedAt, cursor);
  }
}
