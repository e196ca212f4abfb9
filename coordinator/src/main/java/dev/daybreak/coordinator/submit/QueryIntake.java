package dev.daybreak.coordinator.submit;

import dev.daybreak.api.Api;
import dev.daybreak.api.Explanation;
import dev.daybreak.api.Submission;
import dev.daybreak.api.TableDefinition;
import dev.daybreak.coordinator.host.Leadership;
import dev.daybreak.coordinator.leader.BlockingCalls;
import dev.daybreak.coordinator.leader.Planning;
import dev.daybreak.coordinator.leader.Seeds;
import dev.daybreak.coordinator.log.Change;
import dev.daybreak.coordinator.log.InputDigest;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.SqlCompiler;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.Outputs;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Checks and pins a job that is one query with an output. */
record QueryIntake(
    ObjectStore store, Planning planning, BlockingCalls calls, Places places, NewTables newTables) {
  QueryIntake(ObjectStore store, Planning planning, BlockingCalls calls, Places places) {
    this(store, planning, calls, places, new NewTables());
  }

  /** The job, and its pinned query unless it waits for others. */
  Change[] prepare(
      Leadership leader,
      String job,
      Sender sender,
      Submission request,
      String fingerprint,
      Instant now) {
    String output = locate(request, sender, url -> newTables.agreeOn(url, job, leader));
    var _ = OutputFormat.of(output);
    boolean table = TableWrite.of(output, request.overwrite(), request.write()) != null;
    Map<String, TableDefinition> tables = tablesUsed(leader, sender, request.toExplain());
    Submission submission = Requests.settled(request, sender.team(), tables, output);
    Requests.require(
        Api.JSON.writeValueAsBytes(submission).length <= 2 * Api.MAX_REQUEST_BYTES,
        "With its named tables written out, the job is over 2 MiB. Use fewer tables.");
    calls.disks().requireMounted(output);
    CompletableFuture<Query> planned =
        request.after().isEmpty()
            ? Async.start(() -> calls.compile(Seeds.seeded(submission, job), now, sender.grants()))
            : null;
    if (!table) {
      Outputs.requireRoomFor(store, output);
    }
    String replaces = table ? null : store.head(output).map(ObjectInfo::etag).orElse(null);
    Requests.require(
        replaces != null || !store.lacksBucket(IcebergUrl.place(output)),
        "Cannot write %s: its bucket does not exist. Create it, or choose another output."
            .formatted(request.output()));
    if (replaces != null && !request.overwrite()) {
      throw new JobException(
          ErrorCode.OUTPUT_EXISTS,
          "Cannot write %s: it exists. Choose another output, or submit with --overwrite."
              .formatted(request.output()));
    }
    Query query = planned == null ? null : Async.join(planned);
    var submitted =
        new Change.Submitted(job, submission, fingerprint, replaces, now, sender.grants() != null);
    if (query == null) {
      return new Change[] {submitted};
    }
    InputDigest input = InputDigest.of(submission, output, query);
    return new Change[] {submitted, new Change.Pinned(job, calls.plans().keep(job, query), input)};
  }

  private String locate(Submission request, Sender sender, UnaryOperator<String> ifNew) {
    String name = IcebergUrl.catalogName(request.output());
    UnaryOperator<String> judged =
        url -> Catalog.checkFolder(url, "write", () -> places.writable(url, sender.grants()));
    String output =
        judged.apply(
            planning
                .catalog()
                .locate(
                    name == null ? request.output() : IcebergUrl.inCatalog(name),
                    null,
                    url -> ifNew.apply(judged.apply(url))));
    // A folder after a table's name is refused, but never stands in for the one that is judged.
    var _ = IcebergUrl.bareName(request.output());
    return output;
  }

  /** A job that is only planned. */
  Submission unwritten(Leadership leader, Sender sender, Explanation.Request request) {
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

  private Map<String, TableDefinition> tablesUsed(
      Leadership leader, Sender sender, Explanation.Request request) {
    String sql = request.sql();
    Map<String, TableDefinition> used =
        Requests.visible(
            request.tables(),
            leader.ask(reports -> reports.log().settings().tablesOf(sender.team())),
            sender.grants());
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
    for (String name : read) {
      used.putIfAbsent(
          name,
          used.get(AsOf.without(name)) instanceof TableDefinition named
                  && IcebergUrl.is(named.path())
              ? TableDefinition.of(named.path() + AsOf.suffixOf(name)).confinedTo(named.grants())
              : TableDefinition.of(IcebergUrl.inCatalog(name)));
    }
    used.keySet().retainAll(read);
    used.values().forEach(table -> places.check(table, sender.grants()));
    return used;
  }
}
