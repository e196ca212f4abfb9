package dev.daybreak.sql.tree;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.Judged;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.SqlText;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The places where a statement names a table whose rows {@linkplain Judged depend on the columns
 * that are read}. Each is one scan to Spark, though binding may copy it, as for a subquery.
 */
public final class Mentions {
  /** Why Spark reads a column that no operator here uses. */
  public enum Note {
    READ,
    MAYBE_READ,
    /** It sorts by it, unless what follows makes the order meaningless. */
    SORTED;

    private String columnName() {
      return "\0" + name();
    }
  }

  private static final Pattern PLACEMENT =
      Pattern.compile(
          "(?i)\\b(?:DISTRIBUTE\\s+BY|(?:REPARTITION|REBALANCE)\\w*\\s*\\()(?s:.*?)(?=\\*/|;|\\b(?:SELECT|WHERE|JOIN|GROUP|ON)\\b|\\z)");
  private static final Pattern WORD = Pattern.compile("(?U)`[^`]+`|\\w+");

  private final TreeContext context;
  private final Map<Integer, Integer> byScan = new HashMap<>();
  private final Map<SqlText, Set<String>> placedBy = new IdentityHashMap<>();

  Mentions(TreeContext context) {
    this.context = context;
  }

  public void add(Node.Scan scan, TableSchema table) {
    if (Judged.matters(table)) {
      byScan.put(scan.id(), scan.id());
    }
  }

  /** Null for a scan of any other table. */
  public @Nullable Integer of(Node.Scan scan) {
    return byScan.get(scan.id());
  }

  public boolean areIn(Node tree) {
    return !byScan.isEmpty()
        && Nodes.find(tree, Node.Scan.class).stream().anyMatch(scan -> of(scan) != null);
  }

  int idOfCopy(Node.Scan scan) {
    int id = context.ids.fresh();
    if (of(scan) instanceof Integer mention) {
      byScan.put(id, mention);
    }
    return id;
  }

  /** A copy of a view's tree with mentions of its own, but for those below a Python function. */
  public Node anew(Node tree) {
    return renewed(Trees.copy(tree, context), new HashMap<>(), new HashMap<>());
  }

  private Node renewed(
      Node copy, Map<Integer, Integer> mentions, Map<Integer, Node.Shared> stored) {
    if (copy instanceof Node.Scan scan) {
      byScan.computeIfPresent(scan.id(), (id, old) -> mentions.computeIfAbsent(old, _ -> id));
    }
    if (!(copy instanceof Node.Shared use)) {
      return Nodes.mapInputs(copy, input -> renewed(input, mentions, stored));
    }
    if (!context.storedHeights.containsKey(use.id())
        || use.input() instanceof Node.Foreign
        || !areIn(use)) {
      return use;
    }
    Node.Shared own = stored.get(use.id());
    if (own == null) {
      Node input = renewed(Trees.copy(use.input(), context), mentions, stored);
      own = new Node.Shared(context.ids.fresh(), input, use.outputs());
      context.storedHeights.put(own.id(), context.storedHeights.get(use.id()));
      stored.put(use.id(), own);
    }
    return new Node.Shared(own.id(), own.input(), use.outputs());
  }

  /** The same rows. A projection that the optimizer drops has the note. */
  public Node noted(Node rows, Note note, List<? extends Expr> values) {
    if (values.isEmpty() || !areIn(rows)) {
      return rows;
    }
    Map<Symbol, Expr> notes = new LinkedHashMap<>();
    Exprs.symbols(values).stream()
        .filter(rows.outputs()::contains)
        .forEach(column -> notes.put(context.ids.symbol(note.columnName(), column.type()), column));
    return new Node.Project(Nodes.extend(rows, notes), rows.outputs(), List.copyOf(rows.outputs()));
  }

  public static @Nullable Note noteOf(Symbol column) {
    return Arrays.stream(Note.values())
        .filter(note -> column.name().equals(note.columnName()))
        .findFirst()
        .orElse(null);
  }

  public static @Nullable Note noteOf(Node.Project project) {
    return project.outputs().stream()
        .flatMap(column -> Stream.ofNullable(noteOf(column)))
        .findFirst()
        .orElse(null);
  }

  /** The folded words that follow a DISTRIBUTE BY, or a hint to that effect. */
  public Set<String> placedBy(SqlText text) {
    return byScan.isEmpty()
        ? Set.of()
        : placedBy.computeIfAbsent(
            text,
            _ ->
                PLACEMENT
                    .matcher(text.sql())
                    .results()
                    .flatMap(clause -> WORD.matcher(clause.group()).results())
                    .map(word -> Names.fold(word.group().replace("`", "")))
                    .collect(Collectors.toSet()));
  }
}
