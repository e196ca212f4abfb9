package dev.daybreak.engine.column;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowBufferTest {
  @Test
  void codedRowsShareTheirTextAlsoOnceTheBufferHasLeftCodes() {
    List<Type> types = List.of(Type.VARCHAR);
    int rows = Batch.MAX_ROWS;
    String longText = "x".repeat(4000);
    Column entry = RandomRows.column(Type.VARCHAR, List.of(longText), false);
    Dictionary dictionary = new Dictionary((StringColumn) entry, 1);
    Column repeated = new DictionaryColumn(dictionary, new int[rows], null);
    RowBuffer buffer = RowBuffer.keepingDictionaries(types);
    List<String> expected = new ArrayList<>();
    for (int batch = 0; batch < 9; batch++) {
      int first = batch * rows;
      List<String> values =
          batch / 3 == 1
              ? IntStream.range(first, first + rows).mapToObj(row -> "note " + row).toList()
              : Collections.nCopies(rows, longText);
      Column column = batch / 3 == 1 ? RandomRows.column(Type.VARCHAR, values, false) : repeated;
      buffer.append(new Batch(rows, new Column[] {column}));
      expected.addAll(values);
    }

    assertInstanceOf(StringColumn.class, buffer.column(0));
    assertTrue(buffer.retainedBytes() < 2 << 20, buffer.retainedBytes() + " bytes");
    for (int row = 0; row < expected.size(); row++) {
      assertEquals(expected.get(row), RandomRows.valueAt(buffer.column(0), row, Type.VARCHAR));
    }
  }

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
