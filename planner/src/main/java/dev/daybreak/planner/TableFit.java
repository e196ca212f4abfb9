package dev.daybreak.planner;

import static java.util.Objects.requireNonNull;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.plan.table.TableWrite;
import dev.daybreak.plan.table.TargetTable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A query whose columns have been matched by name to those of the table that it writes, and cast to
 * their types.
 */
record TableFit(Select select, TableOutput output) {
  /** Takes a query that is not optimised, so that no plan can change which rows share a file. */
  static TableFit of(Select select, TableWrite write, @Nullable TargetTable table) {

    List<TableOutput.Column> columns = columnsFor(select, table);
    if (columns.stream().map(TableOutput.Column::id).distinct().count() < columns.size()) {
      throw invalid("Two of the query's columns %s name the same one.".formatted(select.names()));
    }
    var partitioning = TablePartitioning.of(columns, write.partitionBy(), table);
    if (table != null) {
      requireEveryColumn(table, select);
    }
    List<Integer> partition = partitioning.positions();
    TableWrite.Mode mode = requireNonNull(write.mode());

    return new TableFit(
        partitioning.withDerived(cast(select, columns)),
        new TableOutput(
            mode,
            table == null ? null : table.version(),
            columns,
            partition,
            TableKeys.of(select, partition),
            partitioning.derived(),
            null,
            List.of(),
            table != null && table.hashedNames(),
            select.fields().stream()
                .filter(
                    field -> table == null && !field.type().equals(TableCasts.storedType(field)))
                .toList(),
            List.of()));
  }

  /** A column that was left out by mistake would be null in every row, with no sign of it. */
  private static void requireEveryColumn(TargetTable table, Select select) {
    List<String> missing =
        table.columns().stream()
            // No query can give a type that cannot be written.
            .filter(column -> column.type() != null || !column.omissible())
            .filter(
                column ->
                    select.names().stream().noneMatch(name -> NameCase.same(name, column.name())))
            .map(
                column ->
                    column.type() == null ? column.name() : column.name() + " " + column.type())
            .toList();
    if (!missing.isEmpty()) {
      throw new JobException(
          ErrorCode.UNKNOWN_NAME,
          """
          The query leaves out the table's columns %s. Add them, as NULL::TYPE AS name if one is \
          to be null. An input with any declared column has only those that are declared."""
              .formatted(missing));
    }
  }

  private static List<TableOutput.Column> columnsFor(Select select, @Nullable TargetTable table) {
    List<Field> fields = select.fields();
    if (table == null) {
      return TableOutput.numbered(
          fields.stream()
              .map(field -> new Field(field.name(), TableCasts.storedType(field)))
              .toList());
    }
    return IntStream.range(0, fields.size())
        .mapToObj(
            i -> columnFor(fields.get(i), isNull(select.root(), select.columns().get(i)), table))
        .toList();
  }

  private static TableOutput.Column columnFor(Field field, boolean onlyNull, TargetTable table) {
    TargetTable.Column column =
        table.columns().stream()
            .filter(each -> NameCase.same(each.name(), field.name()))
            .findFirst()
            .orElseThrow(
                () ->
                    new JobException(
                        ErrorCode.UNKNOWN_NAME,
                        "The table has no column \"%s\", only %s. Rename it in the query, or write to a new table."
                            .formatted(
                                field.name(),
                                table.columns().stream().map(TargetTable.Column::name).toList())));
    Type type = column.type();
    if (type == null) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "The table's column \"%s\" is of a type that cannot be written."
              .formatted(column.name()));
    }
    if (!onlyNull && !TableCasts.fits(field, type)) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          "Column \"%s\" is %s in the query, and %s in the table. Cast it."
              .formatted(field.name(), field.type(), type));
    }
    return new TableOutput.Column(
        column.id(), column.name(), type, column.required(), column.children());
  }

  /** How many of the query's columns the table would refuse. */
  static int misfits(Select select, TargetTable table) {
    int misfits = 0;
    List<Field> fields = select.fields();
    for (int i = 0; i < fields.size(); i++) {
      try {
        var _ = columnFor(fields.get(i), isNull(select.root(), select.columns().get(i)), table);
      } catch (JobException _) {
        misfits++;
      }
    }
    return misfits;
  }

  private static Select cast(Select select, List<TableOutput.Column> columns) {
    Ids ids = new Ids(select.nextId());
    List<Symbol> outputs = new ArrayList<>(select.root().outputs());
    List<Expr> exprs = new ArrayList<>(outputs);
    List<Symbol> written = new ArrayList<>(select.columns());
    for (int i = 0; i < columns.size(); i++) {
      TableOutput.Column column = columns.get(i);
      if (!written.get(i).type().equals(column.type())) {
        exprs.add(
            isNull(select.root(), written.get(i))
                ? new Literal.Null(column.type())
                : TableCasts.cast(written.get(i), column.name(), column.type()));
        outputs.add(ids.symbol(column.name(), column.type()));
        written.set(i, outputs.getLast());
      }
    }
    return new Select(
        written.equals(select.columns())
            ? select.root()
            : new Node.Project(select.root(), outputs, exprs),
        written,
        columns.stream().map(TableOutput.Column::name).toList(),
        select.order(),
        ids.next());
  }

  /** Whether a column is a constant null, as all of a file with no rows are. It fits any type. */
  private static boolean isNull(Node node, Expr column) {
    if (!(column instanceof Symbol) || !node.outputs().contains(column)) {
      return column instanceof Literal.Null;
    }
    return switch (node) {
      case Node.Project n -> isNull(n.input(), n.exprs().get(n.outputs().indexOf(column)));
      case Node.Filter n -> isNull(n.input(), column);
      case Node.Sort n -> isNull(n.input(), column);
      case Node.Aggregate n -> isNull(n.input(), column);
      case Node.Let n -> isNull(n.body(), column);
      default -> false;
    };
  }

  private static JobException invalid(String message) {
    return new JobException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
