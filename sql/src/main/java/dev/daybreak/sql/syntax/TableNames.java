package dev.daybreak.sql.syntax;

import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.AsOf;
import dev.daybreak.sql.syntax.Expression.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Finds the tables that a query reads. */
public final class TableNames {
  public static final String CATALOG = "spark_catalog";

  private final Set<String> known;
  private final boolean hasCatalog;
  private Origin origin;
  private final Set<String> used = new LinkedHashSet<>();

  private TableNames(Set<String> known, boolean hasCatalog, Origin origin) {
    this.known = known;
    this.hasCatalog = hasCatalog;
    this.origin = origin;
  }

  public static Set<String> usedBy(Script script, Set<String> known, boolean hasCatalog) {
    TableNames names = new TableNames(known, hasCatalog, script.origin());
    Set<String> views = new HashSet<>();
    for (Script.Definition definition : script.defined()) {
      names.origin = definition.origin();
      names.visit(definition.statement(), Sets.difference(views, definition.laterViews()));
      if (definition.statement() instanceof Statement.View view) {
        views.add(Names.fold(view.name()));
      }
    }
    names.origin = script.origin();
    names.visit(script.query(), views);
    return names.used;
  }

  /** The names of tables and views in a statement, less those that its own WITH defines. */
  public static List<Name> within(Syntax statement, SqlText text) {
    List<Name> names = new ArrayList<>();
    visit(statement, Set.of(), text, (name, _) -> names.add(name));
    return names;
  }

  /** The known table that a name means. A match in the same case wins. */
  public static String resolve(
      Name written, Set<String> known, Set<String> withNames, Origin origin) {
    Name name = TimeTravel.settled(written, origin);
    return Stream.of(isOutside(name, known, origin) ? name.toString() : qualified(name, origin))
        .flatMap(
            wanted ->
                known.contains(wanted)
                    ? Stream.of(wanted)
                    : known.stream().filter(NameCase.sameAs(wanted)).sorted())
        .findFirst()
        .orElseThrow(
            () ->
                origin
                    .text()
                    .unknown(name, "table", name.toString(), Sets.union(known, withNames)));
  }

  /** The name that a table would have in the catalog. */
  public static String qualified(Name written, Origin origin) {
    Name name = TimeTravel.settled(written, origin);
    return name.isSimple() && origin.namespace() != null
        ? origin.namespace() + "." + name
        : withoutCatalog(name, 2);
  }

  public static String schema(Name name) {
    return withoutCatalog(name, 1);
  }

  /** A pool has one catalog, which answers to the name of Spark's own. */
  static String withoutCatalog(Name name, int leastParts) {
    List<String> parts = name.parts();
    return parts.size() > leastParts && NameCase.same(parts.getFirst(), CATALOG)
        ? String.join(".", parts.subList(1, parts.size()))
        : name.toString();
  }

  /** Whether a name means one of the job's own tables, which hides any in the catalog. */
  public static boolean isOutside(Name name, Set<String> known, Origin origin) {
    String versioned = TimeTravel.settled(name, origin).toString();
    String table = AsOf.without(versioned);
    return origin.outside() == null
        ? known.stream().anyMatch(NameCase.sameAs(table).or(NameCase.sameAs(versioned)))
        : origin.outside().contains(Names.fold(table));
  }

  private void visit(Syntax root, Set<String> views) {
    visit(
        root,
        views,
        origin.text(),
        (name, withNames) -> {
          if (isOutside(name, known, origin)
              || !views.contains(Names.fold(qualified(name, origin)))) {
            used.add(tableOf(name, withNames));
          }
        });
  }

  /** It recurses only for a WITH, since a chain is as deep as it is long. */
  private static void visit(
      Syntax root, Set<String> withNames, SqlText text, BiConsumer<Name, Set<String>> table) {
    for (Syntax node :
        Traverser.<Syntax>forTree(
                each -> each instanceof Query.With ? List.of() : SyntaxTrees.children(each))
            .depthFirstPreOrder(root)) {
      switch (node) {
        case Query.With with -> {
          Set<String> visible = new HashSet<>(withNames);
          for (Query.Definition item : items(with, text)) {
            if (with.recursive()) {
              visible.add(Names.fold(item.name()));
            }
            visit(item.query(), visible, text, table);
            visible.add(Names.fold(item.name()));
          }
          visit(with.body(), visible, text, table);
        }
        case Source.Named(var _, var name) when !withNames.contains(Names.fold(name.toString())) ->
            table.accept(name, withNames);
        default -> {}
      }
    }
  }

  private String tableOf(Name name, Set<String> withNames) {
    boolean inCatalog =
        hasCatalog
            && (!name.isSimple() || origin.namespace() != null)
            && !isOutside(name, known, origin);
    String last = TimeTravel.settled(name, origin).last();
    return inCatalog
        ? qualified(name, origin)
        : resolve(TimeTravel.withLast(name, AsOf.without(last)), known, withNames, origin)
            + AsOf.suffixOf(last);
  }

  /** The queries that a WITH names. */
  public static List<Query.Definition> items(Query.With with, SqlText text) {
    Set<String> names = new HashSet<>();
    for (Query.Definition item : with.definitions()) {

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
