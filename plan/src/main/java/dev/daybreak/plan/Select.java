package dev.daybreak.plan;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A checked query, before optimisation.
 *
 * @param columns the output's columns; a symbol of the root may stand more than once
 * @param order the query's ORDER BY, over the root's symbols; a LIMIT is a Sort inside the root
 * @param nextId the first id that the tree does not use
 */
public record Select(
    Node root, List<Symbol> columns, List<String> names, List<SortKey> order, int nextId) {
  public List<Field> fields() {
    return IntStream.range(0, names.size())
        .mapToObj(i -> new Field(names.get(i), columns.get(i).type()))
        .toList();
  }
}
