package dev.daybreak.planner.stage;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ColumnPruning;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.Remainder;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.StageSummary;
import dev.daybreak.plan.stage.Step;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.StoredRows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

  public StoringStages(Cutter cutter) {
    this.query = cutter.query();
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
    StoredRows rows = rowsOf(columns);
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

  private StoredRows rowsOf(List<Symbol> columns) {
    if (!(query.rowsFolder() instanceof String folder)) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED, "A Python function runs only in a statement on a pool.");
    }
    return new StoredRows(folder, columns.stream().map(Symbol::type).toList());
  }

  /** Ends a stage with users' functions, once their input is ready and lies by their keys. */
  Flow foreign(Node.Foreign node, Flow input) {
    List<Symbol> keys = node.keys();
    Node inPlace = Nodes.withInput(node, input.node());
    if (input.isWaiting()) {
      return input.with(inPlace);
    }
    Flow calls = input.with(inPlace);
    if (!keys.isEmpty()) {
      if (!input.groups(keys) && !cutter.isSmall(inPlace)) {
        return Flow.waiting(
            Nodes.withInput(node, cutter.cut(input, cutter.sinkBy(keys, input.node()))));
      }
      var order = List.of(SortKey.ascending(keys.getFirst()));
      Node sorted =
          Nodes.withInput(node, new Node.Sort(input.node(), order, 0, Node.Sort.NO_LIMIT));
      calls = input.groups(keys) ? input.with(sorted) : Flow.single(sorted);
    }
    StoredRows rows = rowsOf(node.outputs());
    Node carried = rows.carrying(calls.node(), node.outputs(), cutter.ids());
    return Flow.waiting(
        StoredRows.restoring(
            cutter.cut(calls.with(carried), new Sink.Store(rows)), node.outputs()));
  }

  /**
   * The remainder, with a scan of its files in place of each foreign stage that is complete. The
   * next step that is logged thus fixes which of the functions' answers count.
   */
  public static Remainder withFilesPinned(
      Remainder remainder, Map<Integer, StageSummary> complete) {
    Map<Integer, StoredRows> done = new HashMap<>();
    for (Remainder.Input input : remainder.inputs()) {
      if (input.sink() instanceof Sink.Store(StoredRows rows)
          && complete.containsKey(input.stage())) {
        done.put(input.stage(), rows);
      }
    }
    // A stage that is all that is left has stored the query's own rows.
    if (done.isEmpty() || remainder.node() instanceof Node.Read) {
      return remainder;
    }
    Map<String, PinnedTable> stored = new TreeMap<>(remainder.stored());
    Node scanning =
        Nodes.rewrite(
            remainder.node(),
            node -> {
              if (!(node instanceof Node.Read read
                  && done.get(read.stage()) instanceof StoredRows rows)) {
                return node;
              }
              String table = rows.table() + ", stage " + read.stage();
              stored.put(table, rows.pinned(filesOf(requireNonNull(complete.get(read.stage())))));
              return new Node.Scan(read.id(), table, read.outputs(), List.of(), read.outputs());
            });
    return remainder.scanning(scanning, stored);
  }

  static Map<String, PinnedTable> scannedBy(Node tree, Map<String, PinnedTable> stored) {
    List<String> names = Nodes.find(tree, Node.Scan.class).stream().map(Node.Scan::table).toList();
    Map<String, PinnedTable> scanned = new TreeMap<>(stored);
    scanned.keySet().retainAll(names);
    return scanned;
  }

  /** Whether the tree does no more than pick from stored rows. */
  static boolean onlyScansStoredRows(Node tree) {
    return switch (tree) {
      case Node.Scan scan -> StoredRows.isTable(scan.table());
      case Node.Filter filter -> onlyScansStoredRows(filter.input());
      case Node.Project project ->
          project.exprs().stream()
                  .allMatch(
                      value ->
                          !(value instanceof Call call) || call.function() == Function.REINTERPRET)
              && onlyScansStoredRows(project.input());
      default -> false;
    };
  }

  /**
   * The body, in which each use reads the files itself, since a copy on workers would add nothing.
   */
  Node withScansForUses(Node.Let let, Node definition) {
    return Nodes.rewrite(
        let.body(),
        each ->
            each instanceof Node.Use use && use.id() == let.id()
                ? Nodes.rewrite(ColumnPruning.apply(definition, use.outputs()), this::withNewId)
                : each);
  }

  private Node withNewId(Node node) {
    return node instanceof Node.Scan scan
        ? scan.with(cutter.ids().fresh(), scan.columns(), scan.filters(), scan.outputs())
        : node;
  }

  private static List<StoredRows.File> filesOf(StageSummary stage) {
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
