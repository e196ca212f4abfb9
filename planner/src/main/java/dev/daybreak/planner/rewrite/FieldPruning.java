package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Tells scans which fields of their structs nothing uses. For {@code SELECT address.city}, the
 * scan's column becomes {@code STRUCT(street UNTYPED, city VARCHAR)}, and has null for each street.
 *
 * <p>Fields keep their positions, so no other operator changes. What is needed of a value is
 * written as such a type.
 *
 * <p>Invariant: the answer is the same if a scan gives more fields, as a shared exchange does. So
 * an operator that breaks ties on its columns needs them whole.
 */
public final class FieldPruning {
  private final Map<Symbol, Type> needs = new HashMap<>();

  private FieldPruning() {}

  /** Must come after every rule that could give a column another use. */
  public static Node apply(Node root) {
    if (Nodes.find(root, Node.Scan.class).stream()
        .flatMap(scan -> scan.columns().stream())
        .noneMatch(column -> column.type().nested())) {
      return root;
    }
    FieldPruning pruning = new FieldPruning();
    pruning.needWhole(root.outputs());
    pruning.visit(root);
    return Nodes.rewrite(
        root, node -> node instanceof Node.Scan scan ? pruning.narrowed(scan) : node);
  }

  /** Every use of a symbol is visited before its definition. */
  private void visit(Node node) {
    switch (node) {
      case Node.Scan n -> needWhole(n.filters());
      case Node.Filter n -> needWhole(n.conjuncts());
      case Node.Project n -> pass(n.outputs(), n.exprs());
      case Node.Expand n -> n.projections().forEach(exprs -> pass(n.outputs(), exprs));
      case Node.Union n -> n.inputs().forEach(input -> pass(n.outputs(), input.outputs()));
      case Node.Unnest n -> needElements(n.text(), needOf(n.part()));
      case Node.Join n -> needWhole(Joins.conditions(n));
      case Node.Let _ -> {}
      default -> Nodes.inputs(node).forEach(input -> needWhole(input.outputs()));
    }
    Nodes.inputs(node).reversed().forEach(this::visit);
  }

  private void pass(List<Symbol> outputs, List<? extends Expr> values) {
    for (int i = 0; i < outputs.size(); i++) {
      need(values.get(i), needOf(outputs.get(i)));
    }
  }

  private void needWhole(List<? extends Expr> values) {
    values.forEach(value -> need(value, value.type()));
  }

  private void need(Expr value, Type part) {
    if (value instanceof Symbol symbol) {
      needs.merge(symbol, part, FieldPruning::both);
    } else if (value instanceof Call call && !call.args().isEmpty()) {
      needArguments(call, part);
    }
  }

  private void needArguments(Call call, Type part) {
    List<Expr> args = call.args();
    Expr first = args.getFirst();
    List<Expr> rest = args.subList(1, args.size());
    switch (call.function()) {
      case IS_NULL, IS_NOT_NULL, ARRAY_LENGTH -> need(first, only(first.type(), -1, part));
      case FIELD -> need(first, only(first.type(), NestedExprs.fieldPosition(call), part));
      case ALL_FIELDS ->
          need(
              first,
              mapChildren(
                  first.type(),
                  i ->
                      both(
                          only(first.type().child(i), -1, part),
                          part.nested() ? part.child(i) : part)));
      case ELEMENT -> {
        needElements(first, part);
        needWhole(rest);
      }
      case MAP_VALUE -> {
        need(first, only(first.type(), 1, part));
        needWhole(rest);
      }
      case LET -> need(first, ofParameter(args.getLast(), part));
      case TRANSFORM -> needElements(first, ofParameter(args.getLast(), element(part)));
      case FILTER ->
          needElements(first, both(element(part), ofParameter(args.getLast(), Type.BOOLEAN)));
      case MAKE_NESTED -> {
        for (int i = 0; i < args.size(); i++) {
          need(args.get(i), part.kind() == Type.Kind.STRUCT ? part.child(i) : element(part));
        }
      }
      case CASE, COALESCE ->
          args.forEach(
              arg ->
                  need(
                      arg,
                      arg.type().nested() ? both(part, only(arg.type(), -1, part)) : arg.type()));
      default -> needWhole(args);
    }
  }

  /** What a lambda needs of its first parameter, to give this part of its value. */
  private Type ofParameter(Expr lambda, Type part) {
    List<Symbol> parameters = Lambdas.parametersOf(lambda);
    // They may have the ids of an enclosing lambda's parameters, if this one does not use those.
    Map<Symbol, Type> outer = new HashMap<>();
    parameters.forEach(parameter -> outer.put(parameter, needOf(parameter)));
    parameters.forEach(needs::remove);
    need(Lambdas.apply(lambda, parameters), part);
    Type needed = needOf(parameters.getFirst());
    needs.putAll(outer);
    return needed;
  }

  private void needElements(Expr arrayOrMap, Type part) {
    Type type = arrayOrMap.type();
    need(
        arrayOrMap,
        type.kind() == Type.Kind.ARRAY
            ? only(type, 0, part)
            : only(type, 1, part.nested() ? part.child(1) : part));
  }

  private Type needOf(Symbol symbol) {
    return needs.getOrDefault(symbol, Type.UNTYPED);
  }

  private static Type element(Type part) {
    return part.nested() ? part.element() : part;
  }

  /** A type of which no child is needed, but for this part of one. */
  private static Type only(Type type, int child, Type part) {
    return marked(mapChildren(type, i -> i == child ? part : Type.UNTYPED), true);
  }

  private static Type both(Type a, Type b) {
    return a.equals(Type.UNTYPED)
        ? b
        : b.equals(Type.UNTYPED)
            ? a
            : marked(
                mapChildren(a, i -> both(a.child(i), b.child(i))),
                a.readInPart() && b.readInPart());
  }

  /** A struct that is used whole fails a scan that meets a field which the sample lacked. */
  private static Type marked(Type type, boolean inPart) {
    return inPart && type.kind() == Type.Kind.STRUCT ? type.inPart() : type;
  }

  private static Type mapChildren(Type type, IntFunction<Type> child) {
    return type.nested()
        ? type.holding(IntStream.range(0, type.children().size()).mapToObj(child).toList())
        : type;
  }

  private Node narrowed(Node.Scan scan) {
    List<Symbol> columns =
        scan.columns().stream()
            .map(
                column ->
                    new Symbol(column.id(), column.name(), readable(column.type(), needOf(column))))
            .toList();
    return scan.with(scan.id(), columns, scan.filters(), scan.outputs());
  }

  /**
   * A map keeps its keys. Any other value keeps some leaf, which tells a file's reader where it is
   * null and how long it is.
   */
  private static Type readable(Type type, Type part) {
    boolean hasLeaf =
        part.children().stream().anyMatch(child -> !child.type().equals(Type.UNTYPED));
    Type narrowed =
        mapChildren(
            type,
            i -> {
              Type needed =
                  i == 0 && type.kind() == Type.Kind.MAP
                      ? type.key()
                      : hasLeaf ? part.child(i) : Type.UNTYPED;
              return needed.equals(Type.UNTYPED) && (hasLeaf || i > 0)
                  ? needed
                  : readable(type.child(i), needed);
            });
    return marked(narrowed, !narrowed.readInPart() && (!part.nested() || part.readInPart()));
  }
}
