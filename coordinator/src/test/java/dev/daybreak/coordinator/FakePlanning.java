package dev.daybreak.coordinator;

import dev.daybreak.api.Grants;
import dev.daybreak.api.Submission;
import dev.daybreak.coordinator.leader.Planning;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.stage.PoolShape;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Slice;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.stage.Stage;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.table.IcebergUrl;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.SnapshotEntry;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.store.Versions;
import dev.daybreak.testkit.StandInPlanning;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Plans every job as one stage of two splits, and then the upload of one part. */
public final class FakePlanning extends StandInPlanning implements Planning {
  /** With this parameter, a job's first step is far larger than its query. */
  public static final String GROWS = "grows";

  public final AtomicInteger queriesExplained = new AtomicInteger();

  @Override
  public String explain(Query query) {
    queriesExplained.incrementAndGet();
    return super.explain(query);
  }

  @Override
  public Query compile(Submission submission, Instant at, Grants grants) {
    Select select = super.compile(submission, at, grants).select();
    Map<String, PinnedTable> tables = new TreeMap<>();
    String files = submission.parameters().get("files");
    if (files != null) {
      var random = new Random(1);
      List<PinnedFile> pinned =
          IntStream.range(0, Integer.parseInt(files))
              .mapToObj(i -> new PinnedFile("s3://b/" + i, i, Long.toHexString(random.nextLong())))
              .toList();
      tables.put("t", new PinnedTable(new TableSchema(List.of(), 0), pinned, 1, Map.of()));
    }
    if (submission.parameters().containsKey(GROWS)) {
      tables.put(GROWS, new PinnedTable(new TableSchema(List.of(), 0), List.of(), 0, Map.of()));
    }
    if (submission.parameters().get("local") instanceof String file) {
      ObjectInfo found = Versions.pin(ObjectStores.fromEnvironment(), file).orElseThrow();
      var pinned = new PinnedFile(file, found.size(), found.etag());
      if (submission.parameters().containsKey("deletes")) {
        var entry =
            new SnapshotEntry(
                "", Map.of(), List.of(new SnapshotEntry.Deletes(pinned, null, List.of(), 0)));
        pinned = new PinnedFile("s3://b/data", 1, "", entry);
      }
      tables.put("t", new PinnedTable(new TableSchema(List.of(), 0), List.of(pinned), 1, Map.of()));
    }
    if (IcebergUrl.is(submission.output())) {
      return new Query(select, tables, OutputFormat.PARQUET, FakeTable.outputOf(submission));
    }
    return new Query(select, tables, OutputFormat.CSV);
  }

  @Override
  public Step advance(
      Query query, Remainder remainder, Map<Integer, StageSummary> complete, PoolShape pool) {
    int id = remainder.nextStage();
    if (remainder.inputs().isEmpty()) {
      var sink = new Sink.Single(List.of(), 0);
      var split = new Split(List.of(), List.of(), 1, 1000, null);
      String name = "scan".repeat(query.tables().containsKey(GROWS) ? 1300 : 1);
      var scan = new Stage(id, name, programOf(sink), List.of(split, split), 1, 2);
      var input = new Remainder.Input(id, List.of(), sink, 2, 1, 2, List.of(), false);
      return new Step(List.of(scan), new Remainder(NOTHING, List.of(input), 1000, id + 1, 0));
    }
    if (complete.isEmpty()) {
      return new Step(List.of(), remainder);
    }
    var all = new Slice(0, id - 1, 0, 1, 0, 2, false, 2);
    var split = new Split(List.of(), List.of(all), 1, 1000, null);
    return new Step(
        List.of(new Stage(id, "upload", programOf(UPLOAD), List.of(split), 1, 0)), null);
  }
}
