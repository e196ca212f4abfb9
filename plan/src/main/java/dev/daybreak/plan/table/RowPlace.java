package dev.daybreak.plan.table;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Columns that any scan can give and no table lists. A file and a place name a row, however its
 * file is cut and whichever other files are read.
 */
public final class RowPlace {
  /** A hash of the file's path below its table. */
  public static final String FILE = "\0file";

  /**
   * The file's {@link #turnOf turn}. Sorted by this and their place, rows are as Spark reads them.
   */
  public static final String TURN = "\0turn";

  /** The row's number in its file, or in a text its offset. */
  public static final String PLACE = "\0place";

  /** Its place, and above that its {@link FilePiece#number}. A scan gives only one of the two. */
  public static final String NUMBER = "\0number";

  private static final int PLACE_BITS = 40;
  public static final int MAX_PIECES = 1 << (Long.SIZE - 1 - PLACE_BITS);

  /**
   * The name of a hash of a whole row, where only draws with no seed of their own use it. Any other
   * name of the row will do for those.
   */
  public static final String ANY_NAME = "row hash for any seed";

  /** Of that hash where a draw has a seed. */
  public static final String HASH_NAME = "row hash";

  /** Of a row's place among all rows. */
  public static final String ID_NAME = "row id";

  private static final Set<String> UNLISTED = Set.of(FILE, TURN, PLACE, NUMBER, FileMetadata.NAME);

  private RowPlace() {}

  /** A text by which larger files come first, and those of one size by their URLs. */
  public static String turnOf(PinnedFile file) {
    return (Long.MAX_VALUE - file.size()) + file.url();
  }

  public static long numberOf(int piece, long place) {
    return ((long) piece << PLACE_BITS) + place;
  }

  /** Whether a column only tells rows apart. It is made of all the others, which Spark's is not. */
  public static boolean namesRows(Symbol column) {
    return List.of(ANY_NAME, HASH_NAME, ID_NAME).contains(column.name());
  }

  /** Whether a scan's column is one of these, or the {@link FileMetadata}. */
  public static boolean isUnlisted(String column) {
    return UNLISTED.contains(column);
  }

  /** The rows with these columns too. Null unless each is a row of a scan that suits. */
  public static @Nullable Node addTo(Node rows, List<Symbol> place, Predicate<Node.Scan> suits) {
    List<Symbol> outputs = Nodes.concat(rows.outputs(), place);
    return switch (rows) {
      case Node.Scan scan
          when suits.test(scan)
              && scan.columns().stream().noneMatch(column -> column.name().equals(PLACE)) ->
          scan.with(scan.id(), Nodes.concat(scan.columns(), place), scan.filters(), outputs);
      case Node.Filter filter when addTo(filter.input(), place, suits) instanceof Node input ->
          new Node.Filter(input, filter.conjuncts(), outputs);
      case Node.Project project when addTo(project.input(), place, suits) instanceof Node input ->
          new Node.Project(input, outputs, Nodes.<Expr>concat(project.exprs(), place));
      default -> null;
    };
  }
}
