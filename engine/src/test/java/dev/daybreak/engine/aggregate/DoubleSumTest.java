package dev.daybreak.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.LongColumn;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class DoubleSumTest {
  private static final double[] VALUES = {1e16, 1, 0.25, -1e16, 1e300, 0.5, -1e300};

  private static Column state(double[] values) {
    DoubleSum partial = new DoubleSum();
    partial.ensureCapacity(1);
    long[] bits = Arrays.stream(values).mapToLong(Double::doubleToLongBits).toArray();
    partial.addValues(new int[bits.length], new Column[] {new LongColumn(bits, null)}, bits.length);
    return partial.states(0, 1);
  }

  @Test
  void partialSumsKeepWhatRoundingWouldLoseWhereverTheRowsAreCut() {
    for (int cut = 1; cut < VALUES.length; cut++) {
      DoubleSum total = new DoubleSum();
      total.ensureCapacity(1);
      total.addStates(new int[1], state(Arrays.copyOfRange(VALUES, 0, cut)), 1);
      total.addStates(new int[1], state(Arrays.copyOfRange(VALUES, cut, VALUES.length)), 1);

      long bits = ((LongColumn) total.results(0, 1)).values()[0];
      assertThat(Double.longBitsToDouble(bits)).as("cut at %d", cut).isEqualTo(1.75);
    }
  }
}
