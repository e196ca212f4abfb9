package dev.daybreak.engine.expr;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Literal;
import java.util.Arrays;
import java.util.List;

/**
 * Runs a costly kernel of one text only once for each distinct value in a batch. Unlike {@link
 * PerEntry} it needs no dictionary, so it also serves computed text, such as the host of a URL.
 */
final class DistinctRows implements Kernel {
  private static final int FEWEST_ROWS = 64;

  /** After a batch that is mostly distinct, so many are not looked at. */
  private static final int BATCHES_SKIPPED = 32;

  private final Kernel kernel;
  private final int arg;
  private final Gatherer flattener = new Gatherer();
  private final Gatherer picker = new Gatherer();
  private final Gatherer spreader = new Gatherer();

  /** By hash, the number of a distinct value, plus 1. A collision only repeats some work. */
  private short[] known = {};

  private int[] firstRows = {};
  private int[] numbers = {};
  private int skips;

  private DistinctRows(Kernel kernel, int arg) {
    this.kernel = kernel;
    this.arg = arg;
  }

  /** The kernel itself, unless all of its arguments but one text are constant. */
  static Kernel around(Kernel kernel, Call call) {
    List<Expr> varying = call.args().stream().filter(arg -> !(arg instanceof Literal)).toList();
    return varying.size() == 1 && varying.getFirst().type().string()
        ? new DistinctRows(kernel, call.args().indexOf(varying.getFirst()))
        : kernel;
  }

  @Override
  public List<Result> results() {
    return kernel.results();
  }

  @Override
  public Column apply(Column[] args, int rows) {
    if (rows >= FEWEST_ROWS && --skips < 0) {
      int count = number(flattener.flatten(args[arg], rows), rows);
      skips = count > rows / 2 ? BATCHES_SKIPPED : 0;
      if (skips == 0) {
        Column[] distinct = args.clone();
        distinct[arg] = picker.gather(args[arg], firstRows, count);
        return spreader.gather(kernel.apply(distinct, count), numbers, rows);
      }
    }
    return kernel.apply(args, rows);
  }

  /** Gives each row its value's number, and says how many there are. */
  private int number(StringColumn text, int rows) {
    if (numbers.length < rows) {
      numbers = new int[Batch.capacity(rows)];
      firstRows = new int[numbers.length];
      known = new short[4 * Integer.highestOneBit(numbers.length)];
    }
    Arrays.fill(known, (short) 0);
    int count = 0;
    for (int row = 0; row < rows; row++) {
      long hash =
          text.isNull(row) ? 1 : Bytes.hash(text.bytes(), text.starts()[row], text.lengths()[row]);
      int slot = Long.hashCode(hash) & (known.length - 1);
      if (known[slot] == 0 || !same(text, firstRows[known[slot] - 1], row)) {
        firstRows[count++] = row;
        known[slot] = (short) count;
      }
      numbers[row] = known[slot] - 1;
    }
    return count;
  }

  private static boolean same(StringColumn text, int a, int b) {
    if (text.isNull(a) || text.isNull(b)) {
      return text.isNull(a) == text.isNull(b);
    }
    int[] starts = text.starts();
    return Arrays.equals(
        text.bytes(),
        starts[a],
        starts[a] + text.lengths()[a],
        text.bytes(),
        starts[b],
        starts[b] + text.lengths()[b]);
  }
}
