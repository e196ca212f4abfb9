package dev.daybreak.planner.rewrite;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.RowPlace;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Names the rows of {@code SELECT uuid(), * FROM t} by their {@link RowPlace}. They are then not
 * hashed, and do not move to be told from their equals.
 *
 * <p>Invariant: this changes the values that are drawn, so it depends on no estimate or pool.
 */
public final class PlacedDraws {
  private PlacedDraws() {}

  public static Node rewrite(Node node, Map<String, PinnedTable> tables, Ids ids) {
    if (!(node instanceof Node.Window(Node.Project hashed, var partition, _, _))
        || partition.size() != 1
        || !partition.getFirst().name().equals(RowPlace.ANY_NAME)
        || !partition.getFirst().equals(hashed.outputs().getLast())) {
      return node;
    }
    List<Symbol> place =
        List.of(ids.symbol(RowPlace.FILE, Type.BIGINT), ids.symbol(RowPlace.PLACE, Type.BIGINT));
    List<Expr> others = hashed.exprs().subList(0, hashed.exprs().size() - 1);
    return RowPlace.addTo(
                hashed.input(),
                place,
                scan -> hasEachFileOnce(Objects.requireNonNull(tables.get(scan.table()))))
            instanceof Node rows
        ? new Node.Project(rows, node.outputs(), Nodes.<Expr>concat(others, place))
        : node;
  }

  private static boolean hasEachFileOnce(PinnedTable table) {
    return table.files().stream().map(PinnedFile::url).distinct().count() == table.files().size();
  }
}
