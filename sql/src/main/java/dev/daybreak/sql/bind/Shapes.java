package dev.daybreak.sql.bind;

import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Operators;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.util.Litmus;

/**
 * Numbers the expressions of one SELECT, so that two have one number if they are written alike once
 * their names are resolved. Bound values cannot tell: {@code ILIKE} binds to calls of {@code lower}
 * that the query never wrote.
 */
final class Shapes {
  private final Context context;
  private final Scope scope;
  private final Map<Object, Integer> numbers = new HashMap<>();
  private final IdentityHashMap<SqlNode, Integer> known = new IdentityHashMap<>();
  private final Map<String, Integer> aliases = new HashMap<>();
  private final List<SqlNode> subqueries = new ArrayList<>();

  Shapes(Context context, Scope scope) {
    this.context = context;
    this.scope = scope;
  }

  /** From here on the name stands for this shape, where no column has it. */
  void addAlias(String name, int shape) {
    aliases.put(Names.fold(name), shape);
  }

  /** Two columns of a subquery may have one value, so the name counts too. */
  int of(Column column) {
    return number(List.of(column.value(), Names.fold(column.name())));
  }

  int of(SqlNode node) {
    Integer shape = known.get(node);
    if (shape == null) {
      shape =
          switch (node) {
            case SqlIdentifier name -> ofName(name);
            case SqlCharStringLiteral text -> number("'" + text.getValueAs(String.class));
            case SqlLiteral literal -> number(literal.getTypeName() + " " + literal.getValue());
            case SqlDataTypeSpec type -> ofType(Invocation.typeName(type));
            case SqlNodeList list -> ofParts("list", Invocation.items(list));
            case SqlCall query when query.isA(SqlKind.QUERY) -> ofSubquery(query);
            case SqlCall call -> ofCall(call);
            default -> number(node);
          };
      known.put(node, shape);
    }
    return shape;
  }

  private int ofName(SqlIdentifier name) {
    String folded = Names.fold(name.toString());
    if (name.isSimple() && scope.matching(name).isEmpty() && aliases.containsKey(folded)) {
      context.resolving(name, scope);
      return aliases.get(folded);
    }
    for (Scope each = scope; each != null; each = each.outer()) {
      List<Column> found = each.matching(name);
      if (!found.isEmpty()) {
        return found.size() == 1 ? of(found.getFirst()) : number(name);
      }
    }
    return number("name " + folded);
  }

  private int ofType(String name) {
    return number(name.contains("(") ? name.replace(" ", "") : Coercion.named(name));
  }

  private int ofSubquery(SqlNode query) {
    subqueries.add(query);
    return number(
        subqueries.stream()
            .filter(other -> other.equalsDeep(query, Litmus.IGNORE))
            .findFirst()
            .orElse(query));
  }

  private int ofCall(SqlCall node) {
    Invocation call = Invocation.of(node);
    if (call.window() != null || call.hasAggregateClauses() || call.ignoreNulls()) {
      return number(node);
    }
    if (node.getKind() == SqlKind.AND || node.getKind() == SqlKind.OR) {
      return ofChain(node);
    }
    return call.name().equals(Operators.KEPT_GROUP)
        ? of(call.args().getFirst())
        : ofParts("call " + call.name().replace("!=", "<>"), call.args());
  }

  /** Parentheses within a chain make no difference. */
  private int ofChain(SqlCall chain) {
    return ofParts(chain.getKind().name(), terms(chain, chain.getKind()));
  }

  private static List<SqlNode> terms(SqlNode node, SqlKind kind) {
    return node.getKind() == kind
        ? Invocation.chain(node, kind).stream().flatMap(term -> terms(term, kind).stream()).toList()
        : List.of(node);
  }

  private int ofParts(String head, List<SqlNode> parts) {
    List<Object> shape = new ArrayList<>(List.of(head));
    for (SqlNode part : parts) {
      shape.add(of(part));
    }
    return number(shape);
  }

  private int number(Object shape) {
    return numbers.computeIfAbsent(shape, _ -> numbers.size());
  }
}
