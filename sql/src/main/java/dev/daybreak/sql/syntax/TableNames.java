package dev.daybreak.sql.syntax;

import com.google.common.collect.Sets;
import dev.daybreak.plan.ErrorCode;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;

/** Finds the tables that a query reads. */
public final class TableNames {
  private final Set<String> known;
  private final SqlText text;
  private final Set<String> used = new LinkedHashSet<>();

  private TableNames(Set<String> known, SqlText text) {
    this.known = known;
    this.text = text;
  }

  public static Set<String> usedBy(SqlNode query, Set<String> known, SqlText text) {
    TableNames names = new TableNames(known, text);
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
        .filter(wanted::equalsIgnoreCase)
        .sorted()
        .findFirst()
        .orElseThrow(() -> text.unknown(name, "table", wanted, Sets.union(known, withNames)));
  }

  private void visit(SqlNode node, Set<String> withNames) {
    if (node instanceof SqlWith with) {
      Set<String> visible = new HashSet<>(withNames);
      for (SqlWithItem item : items(with, text)) {
        visit(item.query, visible);
        visible.add(Names.fold(item.name.getSimple()));
      }
      visit(with.body, visible);
      return;
    }
    if (node instanceof SqlSelect select && select.getFrom() != null) {
      visitFrom(select.getFrom(), withNames);
    }
    Parser.children(node).forEach(child -> visit(child, withNames));
  }

  /** The queries that a WITH names. */
  public static List<SqlWithItem> items(SqlWith with, SqlText text) {
    List<SqlWithItem> items =
        Parser.children(with.withList).stream().map(SqlWithItem.class::cast).toList();
    if (items.getFirst().recursive.booleanValue()) {
      throw text.unsupported(with, "WITH RECURSIVE");
    }
    Set<String> names = new HashSet<>();
    for (SqlWithItem item : items) {
      if (!names.add(Names.fold(item.name.getSimple()))) {
        throw text.error(
            ErrorCode.SYNTAX_ERROR, item.name, "This WITH already has a query of that name.");
      }
    }
    return items;
  }

  private void visitFrom(SqlNode from, Set<String> withNames) {
    if (from instanceof SqlJoin join) {
      visitFrom(join.getLeft(), withNames);
      visitFrom(join.getRight(), withNames);
    } else if (from instanceof SqlCall alias && alias.getKind() == SqlKind.AS) {
      visitFrom(alias.operand(0), withNames);
    } else if (from instanceof SqlIdentifier name
        && !withNames.contains(Names.fold(String.join(".", name.names)))) {
      used.add(resolve(name, known, withNames, text));
    }
  }
}
