package dev.daybreak.sql.syntax;

import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.NameCase;
import dev.daybreak.sql.syntax.Expression.Name;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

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

  public static Set<String> usedBy(Script script, Set<String> known, boolean hasCatalog) {
    TableNames names = new TableNames(known, hasCatalog, script.text());
    Set<String> views = new HashSet<>();
    for (Syntax statement : SyntaxTrees.children(script)) {
      names.visit(statement, views);
      if (statement instanceof Statement.View view) {
        views.add(Names.fold(view.name()));
      }
    }
    return names.used;
  }

  /** The known table that a name means. A match in the same case wins. */
  public static String resolve(Name name, Set<String> known, Set<String> withNames, SqlText text) {
    String wanted = name.toString();
    if (known.contains(wanted)) {
      return wanted;
    }
    return known.stream()
        .filter(NameCase.sameAs(wanted))
        .sorted()
        .findFirst()
        .orElseThrow(() -> text.unknown(name, "table", wanted, Sets.union(known, withNames)));
  }

  /** It recurses only for a WITH, since a chain is as deep as it is long. */
  private void visit(Syntax root, Set<String> withNames) {
    for (Syntax node :
        Traverser.<Syntax>forTree(
                each -> each instanceof Query.With ? List.of() : SyntaxTrees.children(each))
            .depthFirstPreOrder(root)) {
      switch (node) {
        case Query.With with -> {
          Set<String> visible = new HashSet<>(withNames);
          for (Query.Definition item : items(with, text)) {
            visit(item.query(), visible);
            visible.add(Names.fold(item.name()));
          }
          visit(with.body(), visible);
        }
        case Source.Named(var _, var name) when !withNames.contains(Names.fold(name.toString())) ->
            used.add(tableOf(name, withNames));
        default -> {}
      }
    }
  }

  private String tableOf(Name name, Set<String> withNames) {
    String wanted = name.toString();
    boolean inCatalog =
        hasCatalog && !name.isSimple() && known.stream().noneMatch(NameCase.sameAs(wanted));
    return inCatalog ? wanted : resolve(name, known, withNames, text);
  }

  /** The queries that a WITH names. */
  public static List<Query.Definition> items(Query.With with, SqlText text) {
    Set<String> names = new HashSet<>();
    for (Query.Definition item : with.definitions()) {
      if (with.recursive() && timesRead(item.query(), item.name()) > 0) {
        throw text.unsupported(
            item, "A query that reads itself (for numbers or dates, use generate_series)");
      }
      if (!names.add(Names.fold(item.name()))) {
        throw text.error(
            ErrorCode.SYNTAX_ERROR, item, "This WITH already has a query of that name.");
      }
    }
    return with.definitions();
  }

  /** How often a name stands for a table, in the query and its subqueries. */
  public static long timesRead(Query query, String table) {
    return SyntaxTrees.find(query, Source.Named.class)
        .filter(source -> NameCase.same(source.name().toString(), table))
        .count();
  }
}
