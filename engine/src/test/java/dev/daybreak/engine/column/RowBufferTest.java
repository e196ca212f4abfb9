package dev.daybreak.engine.column;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.daybreak.plan.Type;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowBufferTest {
  @Test
  void givesBackWhatWasAppendedInAnyMixOfForms() {
    for (int seed = 0; seed < 60; seed++) {
      RandomRows data = new RandomRows(seed);
      List<Type> types = data.types(4);
      RowBuffer buffer =
          seed % 2 == 0 ? new RowBuffer(types) : RowBuffer.keepingDictionaries(types);
      for (int round = 0; round < 2; round++) {
        List<List<Object>> rows = data.rows(types, data.oneOf(1, 500, 9000));
        BatchStream input = data.stream(types, rows);
        buffer.clear();
        for (Batch batch = input.next(); batch != null; batch = input.next()) {
          buffer.append(batch);
        }
        assertEquals(rows, RandomRows.collect(types, buffer.stream()), "seed " + seed);
      }
    }
  }
}
