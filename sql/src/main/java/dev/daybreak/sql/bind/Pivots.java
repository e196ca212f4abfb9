package dev.daybreak.sql.bind;

import com.google.common.collect.Streams;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.syntax.ColumnNames;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlPivot;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUnpivot;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeName;

/** PIVOT, which is a grouping with a filter for each new column, and UNPIVOT. */
final class Pivots {
  private final Context context;

  Pivots(Context context) {
    this.context = context;
  }

  /** Groups by the columns that the clause does not name. */
  Table pivot(Table source, SqlPivot pivot, Scope scope) {
    SqlParserPos at = pivot.getParserPosition();
    Set<String> used =
        pivot.usedColumnNames().stream().map(Names::fold).collect(Collectors.toSet());
    List<SqlNode> keys =
        source.names().stream()
            .filter(name -> !used.contains(Names.fold(name)))
            .<SqlNode>map(name -> new SqlIdentifier(name, at))
            .toList();
    List<SqlNode> axes = Invocation.items(pivot.axisList);
    List<SqlNode> items = new ArrayList<>(keys);
    for (SqlNode entry : Invocation.items(pivot.inList)) {
      List<SqlNode> values = valuesOf(entry, axes.size());
      values.forEach(value -> requireNoColumn(value, source));
      SqlNode matches =
          IntStream.range(0, axes.size())
              .<SqlNode>mapToObj(
                  i ->
                      SqlStdOperatorTable.IS_NOT_DISTINCT_FROM.createCall(
                          at, axes.get(i), values.get(i)))
              .reduce((a, b) -> SqlStdOperatorTable.AND.createCall(at, a, b))
              .orElseThrow();
      for (SqlNode aggregate : Invocation.items(pivot.aggList)) {
        String name = nameOf(entry, values);
        if (aggregate.getKind() == SqlKind.AS || pivot.aggList.size() > 1) {
          name += "_" + nameOf(aggregate, List.of(aggregate));
        }
        items.add(
            SqlStdOperatorTable.AS.createCall(
                at,
                SqlStdOperatorTable.FILTER.createCall(at, unnamed(aggregate), matches),
                new SqlIdentifier(name, at)));
      }
    }
    SqlSelect select =
        new SqlSelect(
            at,
            null,
            new SqlNodeList(items, at),
            null,
            null,
            new SqlNodeList(keys, at),
            null,
            null,
            null,
            null,
            null,
            null,
            null);
    return new SelectBinder(context, source, scope).bind(select, null);
  }

  /** To DuckDB a name in the list is text, even if a column has it. */
  private void requireNoColumn(SqlNode value, Table source) {
    if (value instanceof SqlIdentifier name
        && !Scope.EMPTY.nested(source.columns()).matching(name).isEmpty()) {
      throw context.text.error(
          ErrorCode.SYNTAX_ERROR,
          value,
          "PIVOT takes a list of values, and this is a column. Text takes single quotes.");
    }
  }

  /** Gives each row once for every column in the list. */
  Table unpivot(Table source, SqlUnpivot unpivot) {
    if (unpivot.measureList.size() != 1 || unpivot.axisList.size() != 1) {
      throw context.text.unsupported(unpivot, "UNPIVOT into several columns of values");
    }
    List<Column> turned = new ArrayList<>();
    List<String> labels = new ArrayList<>();
    for (SqlNode entry : Invocation.items(unpivot.inList)) {
      Column column =
          FromBinder.column(source, (SqlIdentifier) valuesOf(entry, 1).getFirst(), context.text);
      turned.add(column);
      labels.add(entry.getKind() == SqlKind.AS ? nameOf(entry, List.of()) : column.name());
    }
    List<Column> kept =
        source.columns().stream()
            .filter(column -> !column.qualifiedOnly() && !turned.contains(column))
            .toList();
    Relation rows = new Relation(context, source.node());
    List<Symbol> values = rows.compute(Coercion.unify(turned.stream().map(Column::value).toList()));
    List<List<Expr>> projections = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      List<Expr> row = new ArrayList<>(kept.stream().map(Column::value).toList());
      row.add(Literal.of(labels.get(i)));
      row.add(values.get(i));
      if (!source.order().isEmpty()) {
        source.order().forEach(key -> row.add(key.symbol()));
        row.add(Build.bigint(i));
      }
      projections.add(row);
    }
    context.count((long) projections.size() * projections.getFirst().size());
    List<Symbol> outputs = context.symbolsLike(projections.getFirst());
    Node node = new Node.Expand(rows.node(), outputs, projections);
    if (!unpivot.includeNulls) {
      node = Nodes.filter(node, List.of(Build.isNotNull(outputs.get(kept.size() + 1))));
    }
    List<String> names =
        Nodes.concat(
            kept.stream().map(Column::name).toList(),
            Stream.of(unpivot.axisList, unpivot.measureList)
                .map(list -> list.getFirst().toString())
                .toList());
    // The source's order lasts, and within each of its rows that of the list counts.
    List<SortKey> order =
        Streams.zip(
                outputs.stream().skip(names.size()),
                Nodes.concat(source.order(), List.of(SortKey.ascending(outputs.getLast())))
                    .stream(),
                (copy, key) -> key.on(copy))
            .toList();
    return new Table(node, Table.of(node, names).columns(), order)
        .beside(Column.tablesBeside(source.columns()));
  }

  private List<SqlNode> valuesOf(SqlNode entry, int count) {
    List<SqlNode> values =
        unnamed(entry) instanceof SqlNodeList list
            ? Invocation.items(list)
            : List.of(unnamed(entry));
    if (values.size() != count) {
      throw context.text.error(
          ErrorCode.SYNTAX_ERROR, entry, "This entry must have %d value(s).".formatted(count));
    }
    return values;
  }

  private static SqlNode unnamed(SqlNode entry) {
    return entry.getKind() == SqlKind.AS ? ((SqlCall) entry).operand(0) : entry;
  }

  private static String nameOf(SqlNode entry, List<SqlNode> values) {
    List<SqlNode> parts =
        entry.getKind() == SqlKind.AS ? Invocation.items(entry).subList(1, 2) : values;
    return parts.stream()
        .flatMap(
            part ->
                part instanceof SqlNodeList list
                    ? Invocation.items(list).stream()
                    : Stream.of(part))
        .map(
            part ->
                part instanceof SqlCharStringLiteral text
                    ? text.getValueAs(String.class)
                    : part instanceof SqlLiteral truth && truth.getTypeName() == SqlTypeName.BOOLEAN
                        ? Names.fold(truth.toString())
                        : ColumnNames.of(part))
        .collect(Collectors.joining("_"));
  }
}
