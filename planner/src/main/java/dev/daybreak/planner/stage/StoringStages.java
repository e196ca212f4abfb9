package dev.daybreak.planner.stage;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.table.StoredRows;
import java.util.List;

/**
 * The stages that turn rows into {@link StoredRows}. The step after them holds the list of files,
 * so that is logged before anything reads it.
 */
public final class StoringStages {
  /** More tasks than this would leave too many files if each had only a few rows. */
  private static final int MAX_SMALL_FILES = 256;

  private static final long SMALL_FILE_BYTES = 4 << 20;

  private final Query query;
  private final Cutter cutter;

  public StoringStages(Query query, Cutter cutter) {
    this.query = query;
    this.cutter = cutter;
  }

  /** What such a query stores: its columns, and then the keys of its order. */
  public static List<Symbol> columnsOf(Query query) {
    return Nodes.concat(
        query.select().columns(), query.select().order().stream().map(SortKey::symbol).toList());
  }

  /** The next step of a query whose output is the list of its rows' files. */
  public Step finish(Flow flow) {
    if (flow.isWaiting()) {
      return cutter.step(flow.node());
    }
    if (flow.node() instanceof Node.Read read && cutter.input(read).sink() instanceof Sink.Store) {
      return list(filesOf(cutter.summary(read)));
    }
    List<Symbol> columns = columnsOf(query);
    var rows =
        new StoredRows(
            requireNonNull(query.rowsFolder()), columns.stream().map(Symbol::type).toList());
    var sink = new Sink.Store(rows);
    int tasks = cutter.tasks(flow, sink);
    boolean scattered =
        flow.stored() == null
            && tasks > MAX_SMALL_FILES
            && cutter.estimator().bytes(flow.node()) < (double) tasks * SMALL_FILE_BYTES;
    return cutter.step(
        scattered
            ? cutter.cut(flow, new Sink.Single(List.of(), 0))
            : cutter.cut(flow.with(rows.carrying(flow.node(), columns, cutter.ids())), sink));
  }

  static List<StoredRows.File> filesOf(StageSummary stage) {
    List<StoredRows.File> files =
        stage.results().stream().map(result -> StoredRows.File.parse(result.etag())).toList();
    if (files.stream().mapToLong(StoredRows.File::rows).sum() != stage.rows()) {
      throw new IllegalStateException("A stage's files do not have all its rows");
    }
    return files;
  }

  private Step list(List<StoredRows.File> files) {
    List<Symbol> line = List.of(cutter.ids().symbol("file", Type.VARCHAR));
    var lines =
        new Node.Values(
            line, files.stream().map(file -> List.<Literal>of(Literal.of(file.line()))).toList());
    var layout = new Sink.Layout(query.format(), line, List.of(new Field("", Type.VARCHAR)));
    cutter.cut(Flow.single(lines), new Sink.Upload(layout, false, null));
    return cutter.lastStep();
  }
}
