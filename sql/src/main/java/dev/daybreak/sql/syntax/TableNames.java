package dev.daybreak.sql.syntax;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.NameCase;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;

/** Finds the tables that a query reads. */
public final class TableNames {
  private final Set<String> known;
  private final boolean hasCatalog;
  private final SqlText text;
  private final Set<String> used = new LinkedHashSet<>();

  private TableNames(Set<String> known, boolean hasCatalog, SqlText text) {
    this.known = known;
    this.hasCatalog = hasCatalog;
    this.text = text;
  }

  public static Set<String> usedBy(
      SqlNode query, Set<String> known, boolean hasCatalog, SqlText text) {
    TableNames names = new TableNames(known, hasCatalog, text);
    names.visit(query, Set.of());
    return names.used;
  }

  /** The known table that a name means. A match in the same case wins. */
  public static String resolve(
      SqlIdentifier name, Set<String> known, Set<String> withNames, SqlText text) {
    String wanted = String.join(".", name.names);
    if (known.contains(wanted)) {
      return wanted;
    }
    return known.stream()
        .filter(NameCase.sameAs(wanted))
        .sorted()
        .findFirst()
        .orElseThrow(() -> text.unknown(name, "table", wanted, Sets.union(known, withNames)));
  }

  private void visit(SqlNode node, Set<String> withNames) {
    // Calcite puts an ORDER BY outside the WITH, whose names it sees.
    if ((node instanceof SqlOrderBy ordered ? ordered.query : node) instanceof SqlWith with) {
      Set<String> visible = new HashSet<>(withNames);
      for (SqlWithItem item : items(with, text)) {
        visit(item.query, visible);
        visible.add(Names.fold(item.name.getSimple()));
      }
      visit(with.body, visible);
      if (node instanceof SqlOrderBy ordered) {
        visit(ordered.orderList, visible);
      }
      return;
    }
    tablesOf(node)
        .filter(name -> !withNames.contains(Names.fold(String.join(".", name.names))))
        .forEach(name -> used.add(tableOf(name, withNames)));
    Parser.children(node).forEach(child -> visit(child, withNames));
  }

  private String tableOf(SqlIdentifier name, Set<String> withNames) {
    String wanted = String.join(".", name.names);
    boolean inCatalog =
        hasCatalog && !name.isSimple() && known.stream().noneMatch(NameCase.sameAs(wanted));
    return inCatalog ? wanted : resolve(name, known, withNames, text);
  }

  /** The queries that a WITH names. */
  public static List<SqlWithItem> items(SqlWith with, SqlText text) {
    List<SqlWithItem> items =
        Parser.children(with.withList).stream().map(SqlWithItem.class::cast).toList();

    Set<String> names = new HashSet<>();
    for (SqlWithItem item : items) {
      if (item.recursive.booleanValue() && timesRead(item.query, item.name.getSimple()) > 0) {
        throw text.unsupported(
            item.name, "A query that reads itself (for numbers or dates, use generate_series)");
      }
      if (!names.add(Names.fold(item.name.getSimple()))) {
        throw text.error(
            ErrorCode.SYNTAX_ERROR, item.name, "This WITH already has a query of that name.");
      }
    }
    return items;
  }

  /** How often a name stands for a table, in the query and its subqueries. */
  public static long timesRead(SqlNode node, String table) {
    // A chain is as deep as it is long, and a stream for each of its links would fill the stack.
    return Streams.stream(Traverser.forTree(Parser::children).depthFirstPreOrder(node))
        .flatMap(TableNames::tablesOf)
        .filter(name -> NameCase.same(name.toString(), table))
        .count();
  }

  /** The names in the FROM of a SELECT. */
  private static Stream<SqlIdentifier> tablesOf(SqlNode node) {
    return node instanceof SqlSelect select
            && select.getFrom() != null
            && !Dialect.isNoTable(select.getFrom())
        ? tablesIn(select.getFrom())
        : Stream.empty();
  }

  private static Stream<SqlIdentifier> tablesIn(SqlNode from) {
    return switch (from) {
      case SqlIdentifier name -> Stream.of(name);
      case SqlJoin join ->
          Stream.concat(tablesIn(join.getLeft()).toList().stream(), tablesIn(join.getRight()));
      case SqlCall call when call.isA(Set.of(SqlKind.AS, SqlKind.PIVOT, SqlKind.UNPIVOT)) ->
          tablesIn(call.operand(0));
      default -> Stream.empty();
    };
  }
}
