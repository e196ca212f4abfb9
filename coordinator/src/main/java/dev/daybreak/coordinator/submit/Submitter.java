package dev.daybreak.coordinator.submit;

import dev.daybreak.api.Api;
import dev.daybreak.api.Comparison;
import dev.daybreak.api.Explanation;
import dev.daybreak.api.Grants;
import dev.daybreak.api.JobState;
import dev.daybreak.api.Rows;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.leader.BlockingCalls;
import dev.daybreak.coordinator.leader.Planning;
import dev.daybreak.coordinator.leader.Precondition;
import dev.daybreak.coordinator.log.Blob;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.InputDigest;
import dev.daybreak.coordinator.log.LoggedJob;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.coordinator.log.Verdict;
import dev.daybreak.coordinator.results.Results;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.CommittedRows;
import dev.daybreak.storage.iceberg.Targets;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.Outage;
import dev.daybreak.storage.store.Outputs;
import dev.daybreak.storage.store.StoreException;
import java.io.File;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes in submissions, on their requests' threads, which wait while others plan. */
public final class Submitter {
  private static final int MAX_LABEL_LENGTH = 512;
  private static final int MAX_UPSTREAM_JOBS = 256;
  private static final int ID_BYTES = 8;

  /** Enough to keep the cores busy, though each also waits for the store. */
  private static final int PREPARED_AT_ONCE =
      3 * Math.max(2, Runtime.getRuntime().availableProcessors());

  private static final Duration LONGEST_TURN = Duration.ofSeconds(2);
  private static final Duration FURTHEST_DEADLINE = Duration.ofDays(36_500);

  private final ObjectStore store;
  private final Outage outage;
  private final PathGuard guard;
  private final Planning planning;
  private final BlockingCalls calls;
  private final Results results;
  private final Turnstile turnstile = new Turnstile(PREPARED_AT_ONCE, LONGEST_TURN);
  private final SecureRandom random = new SecureRandom();
  private final Map<Try, CompletableFuture<?>> underWay = new ConcurrentHashMap<>();

  private record Try(Leadership leader, Object sender, Object request) {}

  public Submitter(
      ObjectStore store,
      Outage outage,
      PathGuard guard,
      Planning planning,
      BlockingCalls calls,
      Results results) {
    this.results = results;
    this.store = store;
    this.outage = outage;
    this.guard = guard;
    this.planning = planning;
    this.calls = calls;
  }

  /** Returns the job's id once it is durable, or throws the reason for refusing it. */
  public String submit(Leadership leader, Caller caller, String team, Submission request) {
    validate(request);
    String fingerprint = fingerprint(request);
    String key = request.key();
    Supplier<String> work = () -> take(leader, caller, team, request, fingerprint);
    return key == null
        ? work.get()
        : once(new Try(leader, caller, List.of(team, key, fingerprint)), String.class, work);
  }

  /** A client that tires of long pinning or planning tries again, and joins the work under way. */
  private <T> T once(Try thisTry, Class<T> type, Supplier<T> work) {
    var mine = new CompletableFuture<T>();
    CompletableFuture<?> earlier = underWay.putIfAbsent(thisTry, mine);
    if (earlier == null) {
      var _ = mine.completeAsync(work, Runnable::run);
      underWay.remove(thisTry);
    }
    return earlier == null ? Async.join(mine) : type.cast(Async.join(earlier));
  }

  private String take(
      Leadership leader, Caller caller, String team, Submission request, String fingerprint) {
    Precondition isNew = (log, _) -> log.repeatOf(team, request.key(), fingerprint);
    Precondition isOpen = caller.token().and(isNew).and(caller.notRefused());
    while (true) {
      // An earlier verdict goes through the log too: it may not be witnessed yet.
      Verdict verdict =
          holds(leader, isOpen)
              ? attempt(leader, caller, team, request, fingerprint, isOpen)
              : leader.propose(isOpen.and((_, _) -> Verdict.TOO_LATE), new Change.Barrier());
      switch (verdict) {
        case Verdict.Repeated(String job) -> {
          return job;
        }
        case Verdict.Refused(ErrorCode code, String message) ->
            throw new JobException(code, message);
        // A grant was revoked, or its output was written, while it was prepared.
        case Verdict.TooLate(), Verdict.Accepted() -> {}
      }
    }
  }

  private static boolean holds(Leadership leader, Precondition precondition) {
    return leader.ask(reports -> precondition.judge(reports.log(), Instant.now()) == null);
  }

  /** Prepares the job and logs it, under the grants of this moment. */
  private Verdict attempt(
      Leadership leader,
      Caller caller,
      String team,
      Submission request,
      String fingerprint,
      Precondition isOpen) {
    Sender sender = caller.actingFor(team, leader);
    Precondition stands = isOpen.and(Precondition.stillGranted(team, sender.grants()));
    String job = "j" + HexFormat.of().formatHex(randomBytes());
    Instant now = Instant.ofEpochMilli(System.currentTimeMillis());
    long looked = leader.ask(reports -> reports.log().position().version());
    Verdict verdict;
    try {
      Change[] changes =
          turnstile.pass(team, () -> prepare(leader, job, sender, request, fingerprint, now));
      String output = ((Change.Submitted) changes[0]).submission().output();
      Precondition isAsSeen =
          (log, _) -> log.mayHavePublished(output, looked) ? Verdict.TOO_LATE : null;
      verdict = leader.propose(stands.and(isAsSeen), changes);
      if (!(verdict instanceof Verdict.Accepted)
          && changes[changes.length - 1] instanceof Change.Pinned(_, Blob query, _)
          && query.bytes() == null) {
        calls.plans().discard(job);
      }
    } catch (JobException e) {
      verdict = Caller.refusalOf(forRequest(e));
    } catch (StoreException e) {
      verdict = Caller.refusalOf(forRequest(e.asJobException()));
    }
    return switch (verdict) {
      case Verdict.Accepted() -> new Verdict.Repeated(job);
      // Another try may have got in meanwhile, under any leader, and even have written its output.
      case Verdict.Refused refusal -> caller.refuse(leader, stands, refusal);
      default -> verdict;
    };
  }

  /**
   * Keys that the store has stopped accepting, as in a rotation, are worth another try. Those that
   * it never did are likelier mistyped, which the user should hear at once.
   */
  private JobException forRequest(JobException failure) {
    ErrorCode code = outage.hasServed() ? failure.codeAtLeader() : failure.code();
    return code == failure.code() ? failure : new JobException(code, failure.getMessage(), failure);
  }

  private Change[] prepare(
      Leadership leader,
      String job,
      Sender sender,
      Submission request,
      String fingerprint,
      Instant now) {
    String result = results.urlFor(job, request.output());
    require(
        result == null || request.after().isEmpty(),
        "A job that returns rows cannot come after others. Wait for them, and then submit it.");
    String output = result == null ? locate(request, sender) : result;
    var _ = OutputFormat.of(output);
    boolean table = TableWrite.of(output, request.overwrite(), request.write()) != null;
    Map<String, TableDefinition> tables = tablesUsed(leader, sender, request.toExplain());
    Submission submission = settled(request, sender.team(), tables, output);
    require(
        Api.JSON.writeValueAsBytes(submission).length <= 2 * Api.MAX_REQUEST_BYTES,
        "With its named tables written out, the job is over 2 MiB. Use fewer tables.");
    calls.disks().requireMounted(output);
    CompletableFuture<Query> planned =
        request.after().isEmpty()
            ? Async.start(() -> calls.compile(submission, now, sender.grants()))
            : null;
    if (!table) {
      Outputs.requireRoomFor(store, output);
    }
    String replaces = table ? null : store.head(output).map(ObjectInfo::etag).orElse(null);
    require(
        replaces != null || !store.lacksBucket(IcebergUrl.place(output)),
        "Cannot write %s: its bucket does not exist. Create it, or choose another output."
            .formatted(request.output()));
    if (replaces != null && !request.overwrite()) {
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "Cannot write %s: it exists. Choose another output, or submit with --overwrite."
              .formatted(request.output()));
    }
    TargetTable.Version version =
        table && planned == null
            ? Targets.versionAt(
                store, planning.catalog(), output, url -> guard.checkWrite(url, sender.grants()))
            : null;
    Query query = planned == null ? null : Async.join(planned);
    List<Rows.Column> columns =
        query == null || result == null
            ? null
            : query.select().fields().stream()
                .map(field -> new Rows.Column(field.name(), field.type().toString()))
                .toList();
    var submitted =
        new Change.Submitted(
            job, submission, fingerprint, replaces, now, sender.grants() != null, version, columns);
    if (query == null) {
      return new Change[] {submitted};
    }
    InputDigest input = InputDigest.of(submission, output, query);
    return new Change[] {submitted, new Change.Pinned(job, calls.plans().keep(job, query), input)};
  }

  private String locate(Submission request, Sender sender) {
    String name = IcebergUrl.catalogName(request.output());
    String located =
        planning.catalog().locate(name == null ? request.output() : IcebergUrl.inCatalog(name));
    String output =
        Catalog.checkFolder(located, "write", () -> checkWrite(located, sender.grants()));
    // A folder after a table's name is refused, but never stands in for the one that is judged.
    var _ = IcebergUrl.bareName(request.output());
    return output;
  }

  /** The plan that a submission would get now. */
  public Explanation explain(
      Leadership leader, Caller caller, String team, Explanation.Request request) {
    require(request.sql() != null, "The request needs 'sql'.");
    return new Explanation(
        answer(
            leader,
            caller,
            team,
            request,
            String.class,
            sender -> {
              Submission job = unwritten(leader, sender, request);
              Query query = calls.compile(job, Instant.now(), sender.grants());
              return planning.aside(() -> planning.explain(query));
            }));
  }

  /** How a job differs from the one that the request would start now. */
  public Comparison compare(Leadership leader, Caller caller, LoggedJob job, Submission request) {
    validate(request);
    if (!fingerprint(request).equals(job.submitted().fingerprint())) {
      return new Comparison(true, false, false);
    }
    Object question = List.of(job.id(), job.state(), request);
    return answer(
        leader,
        caller,
        job.team(),
        question,
        Comparison.class,
        sender -> compare(leader, sender, job, request));
  }

  private Comparison compare(Leadership leader, Sender sender, LoggedJob job, Submission request) {
    Submission again = unwritten(leader, sender, request.toExplain());
    if (job.ending() == null && job.query() == null) {
      // It has pinned nothing yet, and will do so when the jobs before it have ended.
      Submission first = job.submission();
      return new Comparison(
          !first.after().equals(request.after()), !first.tables().equals(again.tables()), false);
    }
    // The job's own clock, since a filter on the time may leave files out.
    Query query = calls.compile(again, job.submitted().at(), sender.grants());
    InputDigest now = InputDigest.of(again, job.output(), query);
    CommittedRows published = published(job, sender.grants());
    boolean sameInput =
        job.input() instanceof InputDigest(String outputTable, String rest)
            && rest.equals(now.rest())
            && (outputTable.equals(now.outputTable()) || published == CommittedRows.LATEST);
    // A new job that replaces all rows would also remove those that others have added since.
    boolean replacesAll =
        job.submission().overwrite()
            || (request.write() != null && request.write().mode() == TableWrite.Mode.OVERWRITE);
    boolean sameOutput =
        published == CommittedRows.LATEST || (published == CommittedRows.INTACT && !replacesAll);
    return new Comparison(false, !sameInput, job.state() == JobState.SUCCEEDED && !sameOutput);
  }

  private CommittedRows published(LoggedJob job, @Nullable Grants grants) {
    String url = job.output();
    var _ = checkWrite(url, grants);
    if (IcebergUrl.is(url)) {
      return CommittedRows.of(
          job.id(), url, store, planning.catalog(), place -> guard.checkWrite(place, grants));
    }
    return store
            .head(url)
            .filter(object -> job.id().equals(object.owner()) && !wasEdited(job))
            .isPresent()
        ? CommittedRows.LATEST
        : CommittedRows.CHANGED;
  }

  /** A local file keeps its owner's mark when it is written in place. */
  private static boolean wasEdited(LoggedJob job) {
    return ObjectStores.isLocal(job.output())
        && job.ending() != null
        && new File(job.output()).lastModified() > job.ending().at().toEpochMilli();
  }

  /** Answers a question that changes nothing, under grants that still hold when it is answered. */
  private <T> T answer(
      Leadership leader,
      Caller caller,
      String team,
      Object question,
      Class<T> type,
      Function<Sender, T> work) {
    while (true) {
      Sender sender = caller.actingFor(team, leader);
      var answer = new CompletableFuture<T>();
      var _ =
          answer.completeAsync(
              () -> once(new Try(leader, sender, question), type, () -> work.apply(sender)),
              Runnable::run);
      // A refusal too may tell of what is no longer granted.
      var _ = leader.currentSettings();
      if (holds(leader, Precondition.stillGranted(team, sender.grants()))) {
        try {
          return Async.join(answer);
        } catch (JobException e) {
          throw forRequest(e);
        } catch (StoreException e) {
          throw forRequest(e.asJobException());
        }
      }
    }
  }

  /** A job that is only planned. */
  private Submission unwritten(Leadership leader, Sender sender, Explanation.Request request) {
    return new Submission(
        request.sql(),
        tablesUsed(leader, sender, request),
        request.parameters(),
        "unwritten.parquet",
        false,
        sender.team(),
        null,
        null,
        null,
        List.of(),
        null,
        request.dialect());
  }

  /** Refuses a table that the sender could not use. */
  public void check(Sender sender, TableDefinition table) {
    require(table.path() != null, "A table needs a 'path'.");
    // Where a table in the catalog lies is judged when it is pinned.
    if (IcebergUrl.catalogName(table.path()) == null) {
      var _ = checkRead(table.path(), sender.grants());
    }
    var _ = table.toSpec(SqlCompiler::type);
  }

  private String checkRead(String url, @Nullable Grants grants) {
    List<String> granted = grants == null ? null : grants.read();
    return calls.disks().guarding(url, granted, () -> guard.checkRead(url, grants));
  }

  private String checkWrite(String url, @Nullable Grants grants) {
    List<String> granted = grants == null ? null : grants.write();
    return calls.disks().guarding(url, granted, () -> guard.checkWrite(url, grants));
  }

  private Map<String, TableDefinition> tablesUsed(
      Leadership leader, Sender sender, Explanation.Request request) {
    String sql = request.sql();
    Map<String, TableDefinition> given = request.tables();
    Map<String, TableDefinition> known = new TreeMap<>(NameCase.ORDER);
    known.putAll(leader.ask(reports -> reports.log().settings().tablesOf(sender.team())));
    given.keySet().forEach(known::remove);
    Map<String, TableDefinition> used = new TreeMap<>(given);
    known.forEach(used::putIfAbsent);
    var environment =
        new Environment(
            Instant.EPOCH, ZoneOffset.UTC, request.parameters(), Language.named(request.dialect()));
    Set<String> names = new TreeSet<>(used.keySet());
    boolean hasCatalog = planning.catalog().exists();
    Set<String> read =
        planning.withinBudget(
            sender.team(),
            Stored.digest(sender.team() + " parses " + sql),
            List.of(),
            () -> SqlCompiler.tablesUsed(sql, names, hasCatalog, environment));
    used.keySet().retainAll(read);
    read.forEach(name -> used.putIfAbsent(name, TableDefinition.of(IcebergUrl.inCatalog(name))));
    used.values().forEach(table -> check(sender, table));
    return used;
  }

  private static Submission settled(
      Submission request, String team, Map<String, TableDefinition> tables, String output) {
    return new Submission(
        request.sql(),
        tables,
        request.parameters(),
        output,
        request.overwrite(),
        team,
        request.name(),
        request.key(),
        request.deadline(),
        request.after(),
        request.write(),
        request.dialect());
  }

  private static void validate(Submission request) {
    require(request.sql() != null && request.output() != null, "A job needs 'sql' and 'output'.");
    require(
        Stream.of(request.name(), request.key())
            .allMatch(label -> label == null || label.length() <= MAX_LABEL_LENGTH),
        "A job's name and key can have at most " + MAX_LABEL_LENGTH + " characters each.");
    require(!"".equals(request.key()), "A job's key cannot be empty. Leave it out instead.");
    require(
        request.after().size() <= MAX_UPSTREAM_JOBS,
        "A job can come after at most " + MAX_UPSTREAM_JOBS + " others.");
    Instant deadline = request.deadline();
    require(
        deadline == null
            || Duration.between(Instant.now(), deadline).abs().compareTo(FURTHEST_DEADLINE) < 0,
        "A deadline must be within a hundred years of now.");
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, message);
    }
  }

  /** Leaves out the name and the deadline, which a retry may work out afresh. */
  private static String fingerprint(Submission request) {
    List<Object> parts =
        new ArrayList<>(
            List.of(
                request.sql(),
                new TreeMap<>(request.tables()),
                new TreeMap<>(request.parameters()),
                request.output()));
    if (request.write() != null) {
      parts.add(request.write());
    }
    if (Language.named(request.dialect()) != Language.DUCKDB) {
      parts.add(Language.named(request.dialect()));
    }
    return Stored.digest(Api.JSON.writeValueAsBytes(parts));
  }

  private byte[] randomBytes() {
    byte[] bytes = new byte[ID_BYTES];
    random.nextBytes(bytes);
    return bytes;
  }
}
