package dev.daybreak.engine.aggregate;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.RandomRows;
import dev.daybreak.plan.AggregateCall;
import dev.daybreak.plan.AggregateFunction;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupTableTest {
  private static final int ROWS = 1000;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void growsOnlyAsItForesawWithTextOfHundredsOfBytes(boolean textIsKey) {
    RandomRows data = new RandomRows(0);
    List<Symbol> layout = data.symbols(List.of(Type.VARCHAR, Type.BIGINT));
    Symbol key = layout.get(textIsKey ? 0 : 1);
    Symbol value = layout.get(textIsKey ? 1 : 0);
    AggregateCall max =
        AggregateCall.of(data.symbol(value.type()), AggregateFunction.MAX, List.of(value), false);
    var node = new Node.Aggregate(RandomRows.leaf(layout), List.of(key), List.of(max), false);
    GroupTable table = new GroupTable(new AggregateShape(node));
    for (int from = 0; from < 40 * ROWS; from += ROWS) {
      List<BigInteger> ids =
          IntStream.range(from, from + ROWS).mapToObj(BigInteger::valueOf).toList();
      List<String> texts = ids.stream().map(id -> "segment/".repeat(60) + id).toList();
      Column[] columns = {
        RandomRows.column(Type.VARCHAR, texts, false), RandomRows.column(Type.BIGINT, ids, false)
      };
      long foreseen = table.peakBytesOfNextBatch();
      table.add(new Batch(ROWS, columns));
      assertTrue(
          table.retainedBytes() <= Math.max(foreseen, 4 << 20),
          "%d bytes were foreseen, and %d taken".formatted(foreseen, table.retainedBytes()));
    }
  }
}
