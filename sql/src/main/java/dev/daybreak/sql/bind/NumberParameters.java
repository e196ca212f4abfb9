package dev.daybreak.sql.bind;

import com.google.common.collect.Sets;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A parameter arrives as text whatever it was given as, so no type error shows that 9 was meant as
 * a number. Beside folders' digits of one width it can mean nothing else. This follows both through
 * a bound query, and compares them as numbers where they meet.
 */
final class NumberParameters {
  private enum Origin {
    FOLDER,
    PARAMETER,
    OTHER
  }

  private static final Set<Origin> NUMBERS = Set.of(Origin.FOLDER, Origin.PARAMETER);
  private static final Set<AggregateFunction> PICKING =
      Set.of(
          AggregateFunction.MIN,
          AggregateFunction.MAX,
          AggregateFunction.ARG_MIN,
          AggregateFunction.ARG_MAX);

  private final Context context;
  private final Map<Symbol, Set<Origin>> origins = new HashMap<>();
  private final IdentityHashMap<Node, Node> rewritten = new IdentityHashMap<>();

  private NumberParameters(Context context) {
    this.context = context;
  }

  static Node compareAsNumbers(Node root, Context context) {
    return context.numberParameters.isEmpty() ? root : new NumberParameters(context).rewrite(root);
  }

  private Node rewrite(Node node) {
    Node result = rewritten.get(node);
    if (result == null) {
      Node overNewInputs = Nodes.mapInputs(node, this::rewrite);
      follow(node);
      result = Trees.mapExprs(overNewInputs, this::rewrite);
      rewritten.put(node, result);
    }
    return result;
  }

  private Expr rewrite(Expr expr) {
    if (!(expr instanceof Call call)) {
      return expr;
    }
    List<Expr> args = call.args().stream().map(this::rewrite).toList();
    Expr unchanged = new Call(call.function(), args, call.type());
    if (args.size() < 2 || args.stream().skip(1).noneMatch(arg -> meet(args.getFirst(), arg))) {
      return unchanged;
    }
    return switch (call.function()) {
      case EQUAL, NOT_EQUAL, NOT_DISTINCT, LESS, LESS_EQUAL, GREATER, GREATER_EQUAL ->
          asNumbers(call.function(), args);
      case IN -> in(args.getFirst(), args.subList(1, args.size()));
      case LEAST -> args.size() == 2 ? firstIf(Function.LESS_EQUAL, args) : unchanged;
      case GREATEST -> args.size() == 2 ? firstIf(Function.GREATER_EQUAL, args) : unchanged;
      default -> unchanged;
    };
  }

  /** Two values of the same origins may be copies of one, as in a correlated subquery's join. */
  private boolean meet(Expr left, Expr right) {
    Set<Origin> a = originsOf(left);
    Set<Origin> b = originsOf(right);
    return !a.isEmpty() && !b.isEmpty() && !a.equals(b) && Sets.union(a, b).equals(NUMBERS);
  }

  /** The other items, such as 'all', are still compared as text. */
  private Expr in(Expr value, List<Expr> items) {
    List<Expr> numbers = new ArrayList<>(List.of(value));
    List<Expr> texts = new ArrayList<>(List.of(value));
    items.forEach(item -> (meet(value, item) ? numbers : texts).add(item));
    Expr test = asNumbers(Function.IN, numbers);
    return texts.size() == 1 ? test : Build.or(test, new Call(Function.IN, texts, Type.BOOLEAN));
  }

  private static Expr firstIf(Function comparison, List<Expr> pair) {
    return Build.ifElse(
        Build.or(Build.isNull(pair.getLast()), asNumbers(comparison, pair)),
        pair.getFirst(),
        pair.getLast());
  }

  private static Expr asNumbers(Function comparison, List<Expr> args) {
    return Exprs.test(
        comparison, args.stream().map(arg -> Coercion.to(Type.BIGINT, arg)).toArray(Expr[]::new));
  }

  private void follow(Node node) {
    switch (node) {
      case Node.Scan n -> {
        TableSchema table = Objects.requireNonNull(context.tables.get(n.table()));
        // Of several widths, 7 and 007 may be two codes, and the column's order is in doubt.
        n.columns().stream()
            .filter(column -> table.digits().contains(column.name()))
            .filter(column -> !table.text().doubts().containsKey(column.name()))
            .forEach(column -> origins.put(column, Set.of(Origin.FOLDER)));
      }
      case Node.Values n -> n.rows().forEach(row -> flow(row, n.outputs()));
      case Node.Project n -> flow(n.exprs(), n.outputs());
      case Node.Expand n -> n.projections().forEach(row -> flow(row, n.outputs()));
      case Node.Union n -> n.inputs().forEach(input -> flow(input.outputs(), n.outputs()));
      case Node.Shared n -> flow(n.input().outputs(), n.outputs());
      case Node.Aggregate n ->
          n.calls().forEach(call -> pick(call.function(), call.args(), call.output()));
      case Node.Window n ->
          n.calls().forEach(call -> pick(call.aggregate(), call.args(), call.output()));
      default -> {}
    }
  }

  /** Without an aggregate it is a window function, which gives one of its texts or no text. */
  private void pick(@Nullable AggregateFunction function, List<? extends Expr> args, Symbol to) {
    if (function == null) {
      args.stream().filter(arg -> arg.type().equals(to.type())).forEach(arg -> give(to, arg));
    } else if (PICKING.contains(function)) {
      give(to, args.getFirst());
    }
  }

  private void flow(List<? extends Expr> values, List<Symbol> outputs) {
    for (int i = 0; i < outputs.size(); i++) {
      give(outputs.get(i), values.get(i));
    }
  }

  private void give(Symbol output, Expr value) {
    origins.merge(output, originsOf(value), (a, b) -> Set.copyOf(Sets.union(a, b)));
  }

  /** Empty for a value that is always null, or fails. */
  private Set<Origin> originsOf(Expr value) {
    if (!value.type().equals(Type.VARCHAR)) {
      return Set.of(Origin.OTHER);
    }
    return switch (value) {
      case Symbol symbol -> origins.getOrDefault(symbol, Set.of(Origin.OTHER));
      case Literal.Null _ -> Set.of();
      case Call call when call.function() == Function.ERROR -> Set.of();
      case Literal _ ->
          Set.of(context.numberParameters.contains(value) ? Origin.PARAMETER : Origin.OTHER);
      case Call call -> {
        List<Expr> choices = choicesOf(call);
        Set<Origin> all = EnumSet.noneOf(Origin.class);
        choices.forEach(choice -> all.addAll(originsOf(choice)));
        yield choices.isEmpty() ? Set.of(Origin.OTHER) : all;
      }
    };
  }

  /** The arguments of which the call gives one, if it is such a call. */
  private static List<Expr> choicesOf(Call call) {
    List<Expr> args = call.args();
    return switch (call.function()) {
      case CASE ->
          IntStream.range(0, args.size())
              .filter(i -> i % 2 == 1 || i == args.size() - 1)
              .mapToObj(args::get)
              .toList();
      // A literal's cast to VARCHAR is bound as a COALESCE of it twice, and asks for text.
      case COALESCE -> args.getFirst().equals(args.getLast()) ? List.of() : args;
      case LEAST, GREATEST -> args;
      default -> List.of();
    };
  }
}
