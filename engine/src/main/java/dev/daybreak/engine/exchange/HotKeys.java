package dev.daybreak.engine.exchange;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Columns;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.stage.StageSummary;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds keys that have a large share of a stream, from a sample of their hashes. Hashes are dealt
 * to a few seats, and each seat holds a majority vote.
 */
final class HotKeys {
  private static final int SAMPLE_ONE_IN = 37;
  private static final int SEATS = 64;
  private static final int HOT_ONE_IN = 32;
  private static final int HITS_BEFORE_NAMING = 16;
  private static final int MAX_CODE_POINTS = 64;

  private final List<Symbol> keys;
  private final int[] positions;
  private final long[] holders = new long[SEATS];
  private final long[] votes = new long[SEATS];
  private final long[] hits = new long[SEATS];
  private final String[] names = new String[SEATS];
  private long rows;
  private int nextRow;

  HotKeys(List<Symbol> keys, List<Symbol> layout) {
    this.keys = keys;
    this.positions = Columns.positions(keys, layout);
  }

  void observe(Batch batch, long[] hashes) {
    for (; nextRow < batch.rows(); nextRow += SAMPLE_ONE_IN) {
      int seat = (int) hashes[nextRow] & (SEATS - 1);
      if (holders[seat] != hashes[nextRow] && --votes[seat] >= 0) {
        continue;
      }
      if (holders[seat] != hashes[nextRow]) {
        holders[seat] = hashes[nextRow];
        votes[seat] = 0;
        hits[seat] = 0;
      }
      votes[seat]++;
      if (++hits[seat] == HITS_BEFORE_NAMING) {
        names[seat] = name(batch, nextRow);
      }
    }
    nextRow -= batch.rows();
    rows += batch.rows();
  }

  List<StageSummary.HotKey> hottest() {
    return IntStream.range(0, SEATS)
        .filter(
            seat -> hits[seat] >= Math.max(HITS_BEFORE_NAMING, rows / SAMPLE_ONE_IN / HOT_ONE_IN))
        .mapToObj(seat -> new StageSummary.HotKey(names[seat], hits[seat] * SAMPLE_ONE_IN))
        .sorted(Comparator.comparingLong(StageSummary.HotKey::rows).reversed())
        .limit(4)
        .toList();
  }

  /** Such as {@code region = 'NORTH', day = 2026-01-31}. */
  private String name(Batch batch, int row) {
    return IntStream.range(0, positions.length)
        .mapToObj(
            i ->
                keys.get(i).name()
                    + " = "
                    + text(Constants.valueAt(batch.column(positions[i]), row, keys.get(i).type())))
        .collect(Collectors.joining(", "));
  }

  private static String text(Literal value) {
    return switch (value) {
      case Literal.Null _ -> "NULL";
      case Literal.Text text -> "'" + start(text.value(), MAX_CODE_POINTS) + "'";
      default ->
          text(Constants.evaluate(Call.of(Function.CAST, Type.VARCHAR, value))).replace("'", "");
    };
  }

  /** At most the given number of a text's first code points. */
  private static String start(String text, int codePoints) {
    return text.codePointCount(0, text.length()) <= codePoints
        ? text
        : text.substring(0, text.offsetByCodePoints(0, codePoints));
  }
}
