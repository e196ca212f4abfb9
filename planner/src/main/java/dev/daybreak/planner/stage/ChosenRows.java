package dev.daybreak.planner.stage;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ColumnPruning;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JoinKind;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.plan.WindowFunction;
import dev.daybreak.plan.stage.Sink;
import dev.daybreak.plan.stage.Split;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.RowPlace;
import dev.daybreak.planner.cost.Estimator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stages "the latest row of each key" of a wide table without moving that table. Only the keys, the
 * order and each row's {@linkplain RowPlace#NUMBER number} move. The numbers of the winners then go
 * back to the splits that read them, which read those rows whole.
 *
 * <p>A tie breaks on the other columns, which have not been read. So if any key has one, the work
 * is dropped, and the query is staged as any other.
 *
 * <p>Invariant: each choice depends on the query and on exact counts, since it decides the files.
 */
final class ChosenRows {
  /** Fewer columns cost less to move than a second scan and the numbers' way back do. */
  private static final int LEAST_COLUMNS = 24;

  private static final int COLUMNS_PER_KEY = 4;
  private static final WindowCall.Frame ANY_FRAME =
      new WindowCall.Frame(
          false,
          new WindowCall.Bound(WindowCall.Side.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.Side.CURRENT_ROW, null));

  private final Node root;
  private final Node.TopPerGroup top;
  private final Node.Scan scan;

  /** Of each split, numbered through all splits. */
  private final List<List<FilePiece>> pieces = new ArrayList<>();

  private int pieceCount;

  private ChosenRows(Node root, Node.TopPerGroup top, InputOrder input) {
    this.root = root;
    this.top = top;
    scan = Nodes.find(top, Node.Scan.class).getFirst();
    for (Split split : input.splits(0)) {
      pieces.add(new ArrayList<>());
      for (FilePiece piece : split.parts().getFirst().pieces()) {
        pieces.getLast().add(piece.numbered(pieceCount++));
      }
    }
  }

  /** Null unless the query is of that kind. */
  static @Nullable ChosenRows of(Query query, Estimator estimator) {
    Node root = query.select().root();
    if (!InputOrder.onlyAddsRows(query)
        || !(InputOrder.sourceOf(root) instanceof Node.TopPerGroup top)
        || top.limit() != 1
        || top.partition().isEmpty()
        || top.order().isEmpty()
        || !Nodes.find(top, Node.Unnest.class).isEmpty()
        || !(InputOrder.of(top.input(), estimator) instanceof InputOrder input)
        || !input.isUnbucketedParquet()) {
      return null;
    }
    int narrow = columnsRead(ColumnPruning.apply(top.input(), keysOf(top)));
    if (Math.min(top.outputs().size(), columnsRead(top))
        < Math.max(LEAST_COLUMNS, COLUMNS_PER_KEY * narrow)) {
      return null;
    }
    var chosen = new ChosenRows(root, top, input);
    boolean hasPlaces =
        chosen.scan.columns().stream().map(Symbol::name).anyMatch(RowPlace.PLACE::equals);
    return !hasPlaces && chosen.pieceCount < RowPlace.MAX_PIECES ? chosen : null;
  }

  private static int columnsRead(Node rows) {
    return Nodes.find(rows, Node.Scan.class).getFirst().columns().size();
  }

  private static List<Symbol> keysOf(Node.TopPerGroup top) {
    return Stream.concat(top.partition().stream(), top.order().stream().map(SortKey::symbol))
        .distinct()
        .toList();
  }

  /** Whether what is left of the query is the search for the winners. */
  static boolean isSearch(Node rest) {
    return rest.outputs().stream().anyMatch(column -> column.name().equals(RowPlace.NUMBER));
  }

  /**
   * Cuts the first stage, and gives the rest: a number for each winner, and a null for each tie.
   */
  Node search(Cutter cutter) {
    Symbol number = cutter.ids().symbol(RowPlace.NUMBER, Type.BIGINT);
    Node narrow =
        ColumnPruning.apply(with(number, top.input()), Nodes.concat(keysOf(top), List.of(number)));
    Node some = new Node.TopPerGroup(narrow, top.partition(), top.order(), 2, true);
    Sink byKeys = cutter.sinkBy(top.partition(), some);
    double micros = cutter.costs().micros(some, byKeys);
    List<Split> splits = splits(cutter, null, micros);
    Node.Read read =
        cutter.cut(some, byKeys, splits, cutter.maxRange(splits.size(), micros), false);
    Symbol rank = cutter.ids().symbol("rank", Type.BIGINT);
    Symbol place = cutter.ids().symbol("place", Type.BIGINT);
    Node ranked =
        new Node.Window(
            read,
            top.partition(),
            top.order(),
            List.of(call(rank, WindowFunction.RANK), call(place, WindowFunction.ROW_NUMBER)));
    return new Node.Project(
        Nodes.filter(ranked, List.of(isOne(rank))),
        List.of(cutter.ids().symbol(RowPlace.NUMBER, Type.BIGINT)),
        List.of(
            Call.of(
                Function.CASE, Type.BIGINT, isOne(place), number, new Literal.Null(Type.BIGINT))));
  }

  private static Node with(Symbol number, Node rows) {
    return Objects.requireNonNull(RowPlace.addTo(rows, List.of(number), _ -> true));
  }

  private static WindowCall call(Symbol output, WindowFunction function) {
    return new WindowCall(output, function, null, List.of(), ANY_FRAME, false);
  }

  private static Expr isOne(Symbol number) {
    return Exprs.test(Function.EQUAL, number, Literal.of(Type.BIGINT, 1));
  }

  /** A bucket for each split. Nulls come after the last bound. */
  Sink sinkOf(Node search) {
    return new Sink.Range(
        List.of(SortKey.ascending(search.outputs().getFirst())),
        pieces.stream()
            .map(own -> RowPlace.numberOf(own.getLast().number() + 1, 0))
            .map(end -> List.<Literal>of(Literal.of(Type.BIGINT, end)))
            .toList());
  }

  boolean hasTies(Cutter cutter, Node.Read winners) {
    return cutter.summary(winners).bucketRows()[pieces.size()] > 0;
  }

  /** Whether the query gives a row for each winner, and those are enough for a file a split. */
  boolean fillsFiles(Cutter cutter, Node.Read winners, int weight) {
    return Nodes.find(root, Node.Filter.class).size() == Nodes.find(top, Node.Filter.class).size()
        && cutter.summary(winners).rows() * weight >= InputOrder.FILE_ROWS / 4 * pieces.size();
  }

  /** The query's rows, in the order of its input. */
  Node rows(Cutter cutter, Node.Read winners) {
    Symbol number = cutter.ids().symbol(RowPlace.NUMBER, Type.BIGINT);
    Node chosen =
        new Node.Join(
            JoinKind.SEMI,
            with(number, scan),
            winners,
            List.of(new Node.Join.Key(number, winners.outputs().getFirst(), false)),
            List.of(),
            scan.outputs());
    return Nodes.rewrite(
        root,
        node ->
            switch (node) {
              case Node.Scan _ -> chosen;
              case Node.TopPerGroup first -> first.input();
              default -> node;
            });
  }

  /** Those of the search, or with the winners those of {@link #rows}. */
  List<Split> splits(Cutter cutter, Node.@Nullable Read winners, double micros) {
    List<Split> splits = new ArrayList<>();
    for (int i = 0; i < pieces.size(); i++) {
      splits.add(
          new Split(
              List.of(new Split.TablePart(scan.id(), pieces.get(i))),
              winners == null ? List.of() : List.of(cutter.slice(winners, i, i + 1)),
              1,
              1 + (long) micros / pieces.size(),
              null));
    }
    return splits;
  }
}
