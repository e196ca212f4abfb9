package dev.daybreak.planner;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.DeleteFormat;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.RowEdit;
import dev.daybreak.plan.table.RowLineage;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import dev.daybreak.planner.rewrite.Pushdown;
import dev.daybreak.planner.rewrite.StrayFiles;
import dev.daybreak.storage.table.EditedFiles;
import dev.daybreak.storage.table.TableBuckets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Plans an INSERT, MERGE, UPDATE or DELETE of a table that exists.
 *
 * @param own the names under which it may read that table, besides {@link RowEdit#ROWS}
 * @param added those of its columns that the statement adds
 * @param deletes as {@link RowEdit#deletes}
 */
public record TableStatement(
    TargetTable table,
    TableWrite.Mode mode,
    Set<String> own,
    List<Field> added,
    @Nullable DeleteFormat deletes) {
  /**
   * The query, optimised.
   *
   * @param rows has all the columns that can be written, and then any {@link RowEdit#ROW}
   */
  public Query queryOf(Select rows, Map<String, PinnedTable> given) {
    Map<String, PinnedTable> tables = new TreeMap<>(EmptyRows.guard(rows, given));
    Select select = rows;
    List<Expr> dependsOn = new ArrayList<>();
    List<String> dropped = List.of();
    if (removes(rows) && filtersOfRemoval(rows) instanceof List<Expr> filters) {
      EditedFiles files = EditedFiles.of(requireNonNull(tables.get(RowEdit.ROWS)), filters);
      dependsOn.add(Exprs.connect(Function.AND, filters));
      dropped = files.dropped();
      tables.put(RowEdit.ROWS, files.mixed());
      select = files.mixed().files().isEmpty() ? withoutRemoval(rows) : rows;
    } else if (removes(rows)
        && rows.root() instanceof Node.Expand update
        && filtersOf(update.input()) instanceof List<Expr> filters) {
      PinnedTable all = requireNonNull(tables.get(RowEdit.ROWS));
      EditedFiles files = EditedFiles.of(all, filters);
      if (files.mixed().files().isEmpty() && !files.dropped().isEmpty() && !liesByKeys(all)) {
        // Every row of these files changes, so they are loaded again, in their order.
        requireRewritable(table);
        dropped = files.dropped();
        select = withoutRemoval(rows);
      }
    }
    PinnedTable edited = removes(select) ? tables.get(RowEdit.ROWS) : null;
    var write = new TableWrite(mode, List.of());
    TargetTable target = table;
    if (edited != null && RowLineage.isIn(edited)) {
      edited = RowLineage.shownIn(edited);
      tables.put(RowEdit.ROWS, edited);
      target = RowLineage.shownIn(table);
      select = withNewLineage(select);
    }
    TableFit fit =
        edited == null
            ? TableFit.of(select, write, table)
            : fitWithRemovals(select, write, edited, target);
    Select optimized = Optimizer.optimize(fit.select(), tables);
    List<Node.Scan> reads =
        Nodes.find(optimized.root(), Node.Scan.class).stream()
            // An overwrite of partitions depends only on the rows in those, which its commit
            // checks.
            .filter(
                scan ->
                    own.contains(scan.table())
                        || (scan.table().equals(RowEdit.ROWS)
                            && mode != TableWrite.Mode.OVERWRITE_PARTITIONS))
            .toList();
    reads.forEach(scan -> dependsOn.add(Exprs.connect(Function.AND, scan.filters())));
    var edit =
        new RowEdit(
            Exprs.connect(Function.OR, dependsOn),
            dropped,
            edited == null ? null : edited.schema(),
            null,
            false,
            reads.isEmpty(),
            added,
            null,
            edited == null ? null : deletes);
    return StrayFiles.setApart(
        new Query(optimized, tables, OutputFormat.PARQUET, fit.output().with(edit)));
  }

  private static boolean removes(Select select) {
    return select.names().getLast().equals(RowEdit.ROW.name());
  }

  /** The filters, if the query or its last branch only removes the rows that pass some. */
  private static @Nullable List<Expr> filtersOfRemoval(Select select) {
    return filtersOf(
        select.root() instanceof Node.Union union ? union.inputs().getLast() : select.root());
  }

  /** A load would lose the buckets by which joins find its rows. */
  private static boolean liesByKeys(PinnedTable table) {
    TableBuckets buckets = bucketsOfMost(table);
    return buckets != null && buckets.keys().size() < table.schema().columns().size() - 1;
  }

  private static @Nullable TableBuckets bucketsOfMost(PinnedTable table) {
    return TableBuckets.of(TableBuckets.apart(table).stream().findFirst().orElse(table));
  }

  private static @Nullable List<Expr> filtersOf(Node removal) {
    boolean plain =
        Nodes.find(removal, Node.class).stream()
            .allMatch(
                node ->
                    node instanceof Node.Project
                        || node instanceof Node.Filter
                        || node instanceof Node.Scan);
    Node pushed = plain ? Pushdown.apply(removal) : removal;
    return plain && Nodes.find(pushed, Node.Filter.class).isEmpty()
        ? Nodes.find(pushed, Node.Scan.class).getFirst().filters()
        : null;
  }

  private static Select withoutRemoval(Select select) {
    List<Symbol> layout = select.root().outputs();
    Node written =
        switch (select.root()) {
          case Node.Union union -> union.inputs().getFirst();
          case Node.Expand update ->
              new Node.Project(update.input(), layout, update.projections().getFirst());
          default -> new Node.Values(layout, List.of());
        };
    int width = select.columns().size() - 1;
    return new Select(
        written,
        Nodes.pick(written.outputs(), layout, select.columns().subList(0, width)),
        select.names().subList(0, width),
        select.order().stream()
            .map(key -> key.on(written.outputs().get(layout.indexOf(key.symbol()))))
            .toList(),
        select.nextId());
  }

  /** A row that is inserted or updated is a new one, and inherits its lineage from the commit. */
  private static Select withNewLineage(Select select) {
    var ids = new Ids(select.nextId());
    List<Symbol> lineage =
        RowLineage.beside(select.names()).stream()
            .map(column -> ids.symbol(column.name(), column.type()))
            .toList();
    List<Symbol> columns = new ArrayList<>(select.columns());
    columns.addAll(columns.size() - 1, lineage);
    List<String> names = new ArrayList<>(select.names());
    names.addAll(names.size() - 1, lineage.stream().map(Symbol::name).toList());
    List<Symbol> given = select.root().outputs();
    return new Select(
        new Node.Project(
            select.root(),
            Nodes.concat(given, lineage),
            Nodes.<Expr>concat(
                given, lineage.stream().map(each -> new Literal.Null(each.type())).toList())),
        columns,
        names,
        select.order(),
        ids.next());
  }

  /** New rows lie by the keys that most of the table does. */
  private static TableFit fitWithRemovals(
      Select select, TableWrite write, PinnedTable edited, TargetTable table) {
    requireRewritable(table);
    if (!edited.schema().columns().equals(select.fields())) {
      throw new JobException(
          ErrorCode.WRITE_CONFLICT, "Another writer has just changed the table's columns.");
    }
    int width = select.columns().size() - 1;
    List<String> names = select.names().subList(0, width);
    TableFit fit =
        TableFit.of(
            new Select(
                select.root(),
                select.columns().subList(0, width),
                names,
                List.of(),
                select.nextId()),
            write,
            table);
    Select fitted = fit.select();
    return new TableFit(
        new Select(
            fitted.root(),
            Nodes.concat(fitted.columns(), List.of(select.columns().getLast())),
            Nodes.concat(fitted.names(), List.of(RowEdit.ROW.name())),
            List.of(),
            fitted.nextId()),
        keyedAsMostOf(edited, fit.output()));
  }

  static TableOutput keyedAsMostOf(PinnedTable table, TableOutput output) {
    TableBuckets buckets = bucketsOfMost(table);
    List<String> names = output.columns().stream().map(TableOutput.Column::name).toList();
    int width = output.ownColumns().size();
    return buckets == null
        ? output.keyedBy(output.keys().stream().filter(key -> key < width).toList())
        : output.keyedBy(buckets.keys().stream().map(names::indexOf).toList());
  }

  static void requireRewritable(TargetTable table) {
    for (TargetTable.Column column : table.columns()) {
      if (column.type() == null) {
        throw new JobException(
            ErrorCode.NOT_SUPPORTED,
            "The table's files cannot be rewritten: column \"%s\" is of a type that cannot be written."
                .formatted(column.name()));
      }
    }
  }
}
