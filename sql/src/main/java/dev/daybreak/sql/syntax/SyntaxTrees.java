package dev.daybreak.sql.syntax;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.daybreak.sql.syntax.Expression.Aliased;
import dev.daybreak.sql.syntax.Expression.AliasedColumns;
import dev.daybreak.sql.syntax.Expression.Case;
import dev.daybreak.sql.syntax.Expression.Cast;
import dev.daybreak.sql.syntax.Expression.Constant;
import dev.daybreak.sql.syntax.Expression.EveryColumn;
import dev.daybreak.sql.syntax.Expression.Exists;
import dev.daybreak.sql.syntax.Expression.In;
import dev.daybreak.sql.syntax.Expression.LikeAny;
import dev.daybreak.sql.syntax.Expression.Member;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.NamedArgument;
import dev.daybreak.sql.syntax.Expression.Quantified;
import dev.daybreak.sql.syntax.Expression.Row;
import dev.daybreak.sql.syntax.Expression.Star;
import dev.daybreak.sql.syntax.Expression.Subquery;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Walks syntax trees. */
public final class SyntaxTrees {
  private SyntaxTrees() {}

  /** The parts of one kind, at any depth and in written order. It needs no stack. */
  public static <T extends Syntax> Stream<T> find(Syntax root, Class<T> kind) {
    return Streams.stream(Traverser.forTree(SyntaxTrees::children).depthFirstPreOrder(root))
        .filter(kind::isInstance)
        .map(kind::cast);
  }

  public static List<Syntax> children(Syntax node) {
    Children parts = new Children();
    return (switch (node) {
          case Name _,
              Constant _,
              EveryColumn _,
              Window.Reference _,
              Source.Bound _,
              Statement.Command _,
              Statement.Setting _,
              Statement.Reset _,
              Statement.ShowSettings _,
              Statement.Use _,
              Statement.DropTemporary _,
              Statement.DropView _,
              Statement.Tuning _,
              Statement.Repair _ ->
              parts;
          case Script n -> parts.add(n.definitions()).add(n.query());
          case RowChange n -> parts.add(n.parts());
          case CatalogStatement n -> parts.add(n.parts());
          case Statement.View n -> parts.add(n.columns()).add(n.query());
          case Statement.SetVariables n -> parts.add(n.row());
          case Statement.Export n -> parts.add(n.query());
          case Statement.Explain n -> parts.add(n.query());
          case Statement.Variable n -> parts.add(n.value());
          case Statement.ValueFunction n -> parts.addDefaults(n.parameters()).add(n.body());
          case Statement.TableFunction n -> parts.addDefaults(n.parameters()).add(n.body());
          case AliasedColumns n -> parts.add(n.generator()).add(n.names());
          case Invocation n -> parts.add(n.args()).add(n.order()).add(n.filter()).add(n.window());
          case Star n -> parts.add(n.owner()).add(n.excluded()).add(n.replaced());
          case Cast n -> parts.add(n.value());
          case Case n -> parts.add(n.subject()).add(n.whens()).add(n.thens()).add(n.otherwise());
          case Row n -> parts.add(n.items());
          case Member n -> parts.add(n.owner());
          case Expression.Lambda n -> parts.add(n.body());
          case Aliased n -> parts.add(n.value()).add(n.name());
          case NamedArgument n -> parts.add(n.value());
          case Subquery n -> parts.add(n.query());
          case Exists n -> parts.add(n.query());
          case In n -> parts.add(n.value()).add(n.among());
          case Quantified n -> parts.add(n.value()).add(n.among());
          case LikeAny n -> parts.add(n.value()).add(n.patterns()).add(n.escape());
          case OrderItem n -> parts.add(n.value());
          case GroupingItem.Rollup n -> parts.add(n.items());
          case GroupingItem.Cube n -> parts.add(n.items());
          case GroupingItem.Alternatives n -> parts.add(n.items());
          case Window.Specification n -> {
            parts.add(n.base()).add(n.partition()).add(n.order());
            yield n.frame() == null
                ? parts
                : parts.add(n.frame().start().offset()).add(n.frame().end().offset());
          }
          case Query.Block n ->
              parts
                  .add(n.distinctOn())
                  .add(n.items())
                  .add(n.from())
                  .add(n.where())
                  .add(n.groupBy() == null ? List.of() : n.groupBy().items())
                  .add(n.having())
                  .add(n.windows().stream().map(Window.Declaration::window).toList())
                  .add(n.qualify());
          case Query.Frame n -> parts.add(n.parts());
          case Query.Changed n -> parts.add(n.change().parts());
          case Query.Values n -> parts.add(n.rows().stream().flatMap(List::stream).toList());
          case Query.SetOperation n -> parts.add(n.left()).add(n.right());
          case Query.Ordered n ->
              parts.add(n.query()).add(n.order()).add(n.offset()).add(n.limit());
          case Query.With n -> parts.add(n.definitions()).add(n.body());
          case Query.Definition n -> parts.add(n.columns()).add(n.query());
          case Source.Named n -> parts.add(n.name());
          case Source.Files _ -> parts;
          case Source.Derived n -> parts.add(n.query());
          case Source.Generated n -> parts.add(n.call());
          case Source.Renamed n -> parts.add(n.source()).add(n.alias()).add(n.columns());
          case Source.Join n -> parts.add(n.left()).add(n.right()).add(n.on()).add(n.using());
          case Source.Pivot n ->
              parts.add(n.source()).add(n.aggregates()).add(n.axes()).add(n.entries());
          case Source.Unpivot n ->
              parts
                  .add(n.source())
                  .add(n.measures())
                  .add(n.axis())
                  .add(n.columns().stream().flatMap(List::stream).toList());
        })
        .all;
  }

  private static final class Children {
    final List<Syntax> all = new ArrayList<>();

    Children add(@Nullable Syntax part) {
      return part == null ? this : add(List.of(part));
    }

    Children addDefaults(List<Statement.Slot> slots) {
      slots.forEach(slot -> add(slot.otherwise()));
      return this;
    }

    Children add(List<? extends Syntax> parts) {
      all.addAll(parts);
      return this;
    }
  }
}
