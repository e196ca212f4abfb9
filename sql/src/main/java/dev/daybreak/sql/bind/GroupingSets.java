package dev.daybreak.sql.bind;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Nodes;
import dev.daybreak.sql.bind.Keys.Key;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Limits;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/** Writes out a GROUP BY clause as the list of its sets of keys. */
final class GroupingSets {
  private final Function<SqlNode, Key> bindKey;

  GroupingSets(Function<SqlNode, Key> bindKey) {
    this.bindKey = bindKey;
  }

  List<Set<Key>> of(List<SqlNode> items) {
    List<Set<Key>> sets = List.of(Set.of());
    for (SqlNode item : items) {
      sets = product(sets, setsOf(item));
    }
    return sets;
  }

  private List<Set<Key>> setsOf(SqlNode item) {
    List<SqlNode> parts = Invocation.items(item);
    return switch (item.getKind()) {
      case GROUPING_SETS -> parts.stream().flatMap(part -> setsOf(part).stream()).toList();
      case ROLLUP ->
          IntStream.rangeClosed(0, parts.size())
              .mapToObj(count -> of(parts.subList(0, count)).getFirst())
              .toList();
      case CUBE -> {
        List<Set<Key>> sets = List.of(Set.of());
        for (SqlNode part : parts) {
          sets = product(sets, List.of(setsOf(part).getFirst(), Set.of()));
        }
        yield sets;
      }
      case GROUP_BY_DISTINCT -> of(parts).stream().distinct().toList();
      case ROW -> of(parts);
      default -> item instanceof SqlNodeList ? of(parts) : List.of(Set.of(bindKey.apply(item)));
    };
  }

  private static List<Set<Key>> product(List<Set<Key>> left, List<Set<Key>> right) {
    if ((long) left.size() * right.size() > Limits.GROUPING_SETS) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "There are more than %d grouping sets.".formatted(Limits.GROUPING_SETS));
    }
    return left.stream()
        .flatMap(a -> right.stream().<Set<Key>>map(b -> new LinkedHashSet<>(Nodes.concat(a, b))))
        .toList();
  }
}
