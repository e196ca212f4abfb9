package dev.daybreak.storage.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.Sieve;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.expr.Predicate;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FileMetadata;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.plan.table.RowPlace;
import dev.daybreak.storage.source.ConstantColumns;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.source.RowSource;
import dev.daybreak.storage.source.ScanRequest;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import net.jpountz.xxhash.XXHashFactory;
import org.jspecify.annotations.Nullable;

/** Runs a scan's tests in turn, and decodes each column only at the rows that are left by then. */
final class LateDecoding {
  private final List<Sieve> steps;
  private final int firstKeyFilter;

  /** For each step, and then for the outputs, the positions of its columns among the scan's. */
  private final int[][] needs;

  // These are by position in the scan's columns.
  /** The position among the source's columns, or -1 for a partition column. */
  private final int[] inSource;

  private final int[] lastNeededBy;
  private final Gatherer[] gatherers;
  private final Column[] partitionValues;

  /** The columns that have been decoded for the current batch, at the rows that are left. */
  private final @Nullable Column[] decoded;

  private final List<Symbol> symbols;
  private final String table;

  /** The position of any {@link RowPlace#PLACE} or {@link RowPlace#NUMBER}, or -1. */
  private final int placeColumn;

  private final long[] places;
  private final int[] left = new int[Batch.MAX_ROWS];
  private final int[] passed = new int[Batch.MAX_ROWS];
  private @Nullable String folder;
  private int pieceNumber;

  /** The key filters come after the scan's own. */
  LateDecoding(Node.Scan scan, ScanRequest request, List<Sieve> keyFilters, TaskContext task) {
    symbols = scan.columns();
    steps = Nodes.concat(inSteps(scan.filters(), task), keyFilters);
    firstKeyFilter = steps.size() - keyFilters.size();
    needs =
        Stream.concat(steps.stream().map(Sieve::columns), Stream.of(scan.outputs()))
            .map(columns -> Columns.positions(columns, symbols))
            .toArray(int[][]::new);
    lastNeededBy = new int[symbols.size()];
    for (int step = 0; step < needs.length; step++) {
      for (int column : needs[step]) {
        lastNeededBy[column] = step;
      }
    }
    inSource = symbols.stream().mapToInt(request.columns()::indexOf).toArray();
    gatherers = symbols.stream().map(_ -> new Gatherer()).toArray(Gatherer[]::new);
    partitionValues = new Column[symbols.size()];
    decoded = new Column[symbols.size()];
    table = request.schema().url();
    List<String> names = symbols.stream().map(Symbol::name).toList();
    placeColumn = Math.max(names.indexOf(RowPlace.PLACE), names.indexOf(RowPlace.NUMBER));
    places = new long[placeColumn < 0 ? 0 : Batch.MAX_ROWS];
  }

  /** The filters in order, cut before each that needs a column that those before it did not. */
  private static List<Sieve> inSteps(List<Expr> filters, TaskContext task) {
    List<Sieve> steps = new ArrayList<>();
    Set<Symbol> read = new HashSet<>();
    for (int from = 0, to; from < filters.size(); from = to) {
      read.addAll(Exprs.symbols(filters.get(from)));
      to = from + 1;
      while (to < filters.size() && read.containsAll(Exprs.symbols(filters.get(to)))) {
        to++;
      }
      List<Expr> step = filters.subList(from, to);
      steps.add(Predicate.of(step, List.copyOf(Exprs.symbols(step)), task));
    }
    return steps;
  }

  void release() {
    steps.forEach(Sieve::release);
  }

  /** The rows to come are from this piece. */
  void enter(FilePiece piece) {
    PinnedFile file = piece.file();
    pieceNumber = piece.number();
    String before = folder;
    folder = Partitions.folderOf(file.url());
    for (int i = 0; i < inSource.length; i++) {
      if (symbols.get(i).name().equals(FileMetadata.NAME)) {
        partitionValues[i] =
            ConstantColumns.of(
                Constants.evaluate(
                    FileMetadata.of(escaped(file.url()), file.size(), file.modifiedMs())));
      } else if (symbols.get(i).name().equals(RowPlace.FILE)) {
        partitionValues[i] = ConstantColumns.of(Literal.of(Type.BIGINT, hashOf(file.url())));
      } else if (symbols.get(i).name().equals(RowPlace.TURN)) {
        partitionValues[i] = ConstantColumns.of(Literal.of(RowPlace.turnOf(file)));
      } else if (i != placeColumn && inSource[i] < 0 && !folder.equals(before)) {
        partitionValues[i] = ConstantColumns.of(Partitions.valueOf(symbols.get(i), folder));
      }
    }
  }

  /** A copy of a table in another folder has the same hashes. */
  private long hashOf(String url) {
    byte[] path =
        (url.startsWith(table) ? "." + url.substring(table.length()) : url).getBytes(UTF_8);
    return XXHashFactory.safeInstance().hash64().hash(path, 0, path.length, 0);
  }

  private static String escaped(String url) {
    try {
      return new URI(null, null, "/." + url, null).toString().substring(2);
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The outputs for those of the source's current rows that pass, or null if none does. */
  @Nullable Batch read(RowSource source, int rows) {
    Arrays.fill(decoded, null);
    if (placeColumn >= 0) {
      source.places(places, rows);
      for (int row = 0; row < rows; row++) {
        places[row] = RowPlace.numberOf(pieceNumber, places[row]);
      }
      decoded[placeColumn] = new LongColumn(places, null);
    }
    int count = rows;
    for (int step = source.allPass() ? firstKeyFilter : 0; step < steps.size(); step++) {
      int kept = steps.get(step).select(batch(step, source, count < rows, count), passed);
      if (kept == 0) {
        return null;
      }
      if (kept < count) {
        narrow(step, count < rows, kept);
        count = kept;
      }
    }
    return batch(steps.size(), source, count < rows, count);
  }

  private Batch batch(int step, RowSource source, boolean narrowed, int count) {
    Column[] columns = new Column[needs[step].length];
    for (int i = 0; i < columns.length; i++) {
      int column = needs[step][i];
      Column values =
          inSource[column] < 0 && column != placeColumn ? partitionValues[column] : decoded[column];
      if (values == null) {
        values = source.read(inSource[column], narrowed ? left : null, count);
        decoded[column] = values;
      }
      columns[i] = values;
    }
    return new Batch(count, columns);
  }

  /** Rows ascend, so a gatherer can pick from its own last result. */
  private void narrow(int step, boolean narrowed, int kept) {
    for (int column = 0; column < decoded.length; column++) {
      Column values = decoded[column];
      if (values != null && lastNeededBy[column] > step) {
        decoded[column] = gatherers[column].gather(values, passed, kept);
      }
    }
    if (!narrowed) {
      System.arraycopy(passed, 0, left, 0, kept);
      return;
    }
    for (int i = 0; i < kept; i++) {
      left[i] = left[passed[i]];
    }
  }
}
