package dev.daybreak.engine.column;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongTextSplitterTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cutsBatchesOfLongStringsAndKeepsEveryRowInOrder(boolean coded) {
    List<Type> types = List.of(Type.BIGINT, Type.VARCHAR);
    List<BigInteger> ids = IntStream.range(0, 200).mapToObj(BigInteger::valueOf).toList();
    List<String> kinds = List.of("", "x".repeat(100_000), "y");
    List<String> texts = ids.stream().map(id -> kinds.get(id.intValue() % 3)).toList();
    Column[] columns = {
      RandomRows.column(types.get(0), ids, false), RandomRows.column(types.get(1), texts, coded)
    };
    RowBuffer rows = coded ? RowBuffer.keepingDictionaries(types) : new RowBuffer(types);
    rows.append(new Batch(ids.size(), columns));
    List<Symbol> layout = new RandomRows(0).symbols(types);

    assertEquals(
        RandomRows.collect(types, rows.stream()),
        RandomRows.collect(types, LongTextSplitter.over(layout, rows.stream(), 16)));
    BatchStream cut = LongTextSplitter.over(layout, rows.stream(), Batch.MAX_ROWS);
    for (Batch batch = cut.next(); batch != null; batch = cut.next()) {
      long bytes = new Gatherer().flatten(batch.column(1), batch.rows()).totalBytes(batch.rows());
      assertTrue(bytes < LongTextSplitter.MAX_BATCH_BYTES + 100_000);
    }
  }
}
