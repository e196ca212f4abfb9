package dev.daybreak.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.api.Submission;
import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.commit.TableCommit;
import dev.daybreak.storage.iceberg.commit.Targets;
import dev.daybreak.storage.iceberg.commit.WrittenFiles;
import dev.daybreak.storage.output.Chunk;
import dev.daybreak.storage.output.ChunkWriter;
import dev.daybreak.storage.output.OutputEncoder;
import dev.daybreak.storage.parquet.FileReport;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.ObjectStores;
import dev.daybreak.storage.table.Tables;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The table that fake jobs write to. Each adds one file, of one row that holds the job's id. */
public final class FakeTable {
  private static final List<TableOutput.Column> COLUMNS =
      List.of(new TableOutput.Column(1, "job", Type.VARCHAR, false));

  private FakeTable() {}

  static TableOutput outputOf(Submission job) {
    TableWrite write = TableWrite.of(job.output(), job.overwrite(), job.write());
    TargetTable table =
        Targets.look(ObjectStores.fromEnvironment(), Catalog.NONE, job.output(), write, _ -> {});
    return output(write.mode(), table == null ? null : table.version());
  }

  private static TableOutput output(TableWrite.Mode mode, TargetTable.Version base) {
    return new TableOutput(mode, base, COLUMNS, List.of(), List.of(0));
  }

  static String write(ObjectStore store, Sink.Target target) {
    OutputEncoder encoder = OutputEncoder.of(output(TableWrite.Mode.APPEND, null));
    List<Chunk> chunks = new ArrayList<>();
    ChunkWriter writer = encoder.writer(chunks::add);
    writer.append(
        new Batch(
            1,
            new Column[] {Constants.column(Type.VARCHAR, List.of(Literal.of(target.uploadId())))}));
    writer.finish();
    var file = new ByteArrayOutputStream();
    file.writeBytes(encoder.header());
    file.writeBytes(chunks.getFirst().bytes());
    file.writeBytes(encoder.footer(List.of(chunks.getFirst().metadata())));
    store.put(
        TableOutput.dataFolder(target.url(), target.uploadId()) + "/0.parquet",
        file.toByteArray(),
        Condition.ALWAYS);
    return FileReport.pack(
        List.of(FileReport.of("0.parquet", file.size(), file.toByteArray(), List.of())));
  }

  /** Appends as a writer that no coordinator knows of. */
  public static void append(ObjectStore store, String url, String writer) {
    assertThat(append(store, url, writer, null)).isInstanceOf(TableCommit.Committed.class);
  }

  /** The same, for a request that may have a key. */
  public static TableCommit.Outcome append(
      ObjectStore store, String url, String writer, String request) {
    var files =
        new WrittenFiles(
            output(TableWrite.Mode.APPEND, null),
            List.of(write(store, new Sink.Target(url, writer))),
            null,
            request,
            null);
    return new TableCommit(store, Catalog.NONE, url, writer, _ -> {})
        .publish(() -> files, TableCommit.Doubt.NONE);
  }

  /** Writes the file of an overwrite of the table as it is now, and does not commit it. */
  public static WrittenFiles overwriting(ObjectStore store, String url, String writer) {
    return new WrittenFiles(
        output(TableWrite.Mode.OVERWRITE, Targets.versionAt(store, Catalog.NONE, url, _ -> {})),
        List.of(write(store, new Sink.Target(url, writer))),
        null,
        null,
        null);
  }

  /** The job of each file that a reader sees now, all of which are there. */
  public static List<String> jobsIn(ObjectStore store, String url) {
    try {
      return new Tables(store)
          .pin(TableSpec.of(url)).files().stream()
              .map(file -> Path.of(file.url()).getParent().getFileName().toString())
              .toList();
    } catch (JobException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.TABLE_NOT_FOUND);
      return List.of();
    }
  }
}
