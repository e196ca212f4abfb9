package dev.daybreak.storage.text;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The sums of some rows of a CSV file, by column and by kind of row. Those of two pieces of a file
 * add up to those of both.
 */
final class RowSums {
  /** Labels or gaps in more ways than this are ordinary values, and are not told apart. */
  private static final int MAX_WAYS = 16;

  /** In a wide file with many nulls, every row has gaps of its own. */
  private static final int MAX_SUMS_BY_GAPS = 4096;

  /**
   * The columns in which rows have labels, such as {@code Total}, and those that they leave empty.
   * Each level of a report's subtotals is a kind of its own.
   */
  record Kind(BitSet labels, BitSet gaps) {}

  /** For each column, a sum for each of the two decimal marks. */
  final class Sums {
    private final AmountSum[] sums = new AmountSum[2 * width];

    Sums() {
      for (int i = 0; i < sums.length; i++) {
        String mark = i % 2 == 0 ? "." : ",";
        sums[i] = new AmountSum(mark);
        if (!declaredMark.isEmpty() && !declaredMark.equals(mark)) {
          sums[i].addWord();
        }
      }
    }

    List<AmountSum> of(int column) {
      return List.of(sums[2 * column], sums[2 * column + 1]);
    }

    /** Whether one of the row's fields and a sum of its column pass the test. */
    boolean any(List<String> row, BiPredicate<AmountSum, String> test) {
      return IntStream.range(0, sums.length).anyMatch(i -> test.test(sums[i], row.get(i / 2)));
    }

    private void add(RowText row) {
      for (int i = 0; i < width; i++) {
        AmountSum point = sums[2 * i];
        AmountSum comma = sums[2 * i + 1];
        if (row.lengths[i] > 0 && !(point.hasWords() && comma.hasWords())) {
          AmountShape.add(row.bytes, row.starts[i], row.lengths[i], point, comma);
        }
      }
    }

    private void add(Sums more) {
      for (int i = 0; i < sums.length; i++) {
        sums[i].add(more.sums[i]);
      }
    }
  }

  final int width;

  /** Empty if none is declared. */
  private final String declaredMark;

  private final Map<Kind, Sums> kinds = new LinkedHashMap<>();
  private final Set<BitSet> labelWays = new HashSet<>();
  private final Set<BitSet> gapWays = new HashSet<>();
  private final BitSet optional = new BitSet();
  private final TotalLabels labels = new TotalLabels();

  /** Of the row that is being added. */
  private final Kind current = new Kind(new BitSet(), new BitSet());

  /** Of the rows with neither a label nor a gap. */
  private @Nullable Sums plain;

  private boolean sawTotal;

  RowSums(int width, String declaredMark) {
    this.width = width;
    this.declaredMark = declaredMark;
  }

  RowSums newEmpty() {
    return new RowSums(width, declaredMark);
  }

  boolean isEmpty() {
    return kinds.isEmpty();
  }

  boolean sawTotal() {
    return sawTotal;
  }

  /** Whether some row has left the column empty. */
  boolean isOptional(int column) {
    return optional.get(column);
  }

  Sums all() {
    var all = new Sums();
    kinds.values().forEach(all::add);
    return all;
  }

  <K> Map<K, Sums> by(Function<Kind, K> key) {
    Map<K, Sums> grouped = new LinkedHashMap<>();
    kinds.forEach(
        (kind, sums) -> grouped.computeIfAbsent(key.apply(kind), _ -> new Sums()).add(sums));
    return grouped;
  }

  void add(RowText row) {
    for (int i = 0; i < width; i++) {
      TotalLabels.Label label = labels.labelOf(row.bytes, row.starts[i], row.lengths[i]);
      if (label != TotalLabels.Label.NONE) {
        current.labels.set(i);
        sawTotal |= label == TotalLabels.Label.TOTAL;
      } else if (row.lengths[i] == 0) {
        current.gaps.set(i);
      }
    }
    if (current.labels.isEmpty() && current.gaps.isEmpty()) {
      plain = plain == null ? sumsOf(current) : plain;
      plain.add(row);
    } else {
      sumsOf(current).add(row);
      current.labels.clear();
      current.gaps.clear();
    }
  }

  void add(RowSums more) {
    more.kinds.forEach((kind, sums) -> sumsOf(kind).add(sums));
    optional.or(more.optional);
    sawTotal |= more.sawTotal;
  }

  private Sums sumsOf(Kind kind) {
    if (kinds.get(kind) instanceof Sums known) {
      return known;
    }
    optional.or(kind.gaps);
    var kept = new Kind(new BitSet(), new BitSet());
    if (admit(kind.labels, labelWays, MAX_WAYS)) {
      kept.labels.or(kind.labels);
    } else {
      kept.labels.set(0, width);
    }
    if (admit(kind.gaps, gapWays, mostGapWays())) {
      kept.gaps.or(kind.gaps);
    }
    return kinds.computeIfAbsent(kept, _ -> new Sums());
  }

  private int mostGapWays() {
    return Math.min(MAX_WAYS, MAX_SUMS_BY_GAPS / width);
  }

  private static boolean admit(BitSet way, Set<BitSet> ways, int most) {
    return way.isEmpty()
        || ways.contains(way)
        || (ways.size() < most && ways.add((BitSet) way.clone()));
  }

  void write(DataOutput out) throws IOException {
    out.writeInt(width);
    out.writeUTF(declaredMark);
    out.writeBoolean(sawTotal);
    write(out, optional);
    Map<Kind, Sums> told =
        gapWays.size() < mostGapWays() ? kinds : by(kind -> new Kind(kind.labels, new BitSet()));
    out.writeInt(told.size());
    for (Map.Entry<Kind, Sums> kind : told.entrySet()) {
      write(out, kind.getKey().labels);
      write(out, kind.getKey().gaps);
      for (AmountSum sum : kind.getValue().sums) {
        sum.write(out);
      }
    }
  }

  private static void write(DataOutput out, BitSet columns) throws IOException {
    byte[] bits = columns.toByteArray();
    out.writeShort(bits.length);
    out.write(bits);
  }

  static RowSums read(DataInput in) throws IOException {
    var rows = new RowSums(in.readInt(), in.readUTF());
    rows.sawTotal = in.readBoolean();
    rows.optional.or(readColumns(in));
    for (int left = in.readInt(); left > 0; left--) {
      for (AmountSum sum : rows.sumsOf(new Kind(readColumns(in), readColumns(in))).sums) {
        sum.addWritten(in);
      }
    }
    return rows;
  }

  private static BitSet readColumns(DataInput in) throws IOException {
    byte[] bits = new byte[in.readShort()];
    in.readFully(bits);
    return BitSet.valueOf(bits);
  }
}
