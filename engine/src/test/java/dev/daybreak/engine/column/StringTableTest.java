package dev.daybreak.engine.column;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StringTableTest {
  private final Random random = new Random(3);

  /** The table grows until its slots have few bits of hash, so that unlike strings share them. */
  @Test
  void shortAndLongStringsKeepTheirIdsWhileTheTableGrows() {
    StringTable table = new StringTable();
    for (int mostPadding : new int[] {90, 10, 30}) {
      table.clear();
      Map<String, Integer> known = new HashMap<>();
      for (int batch = 0; batch < 150; batch++) {
        boolean inserts = batch % 3 != 0;
        StringHeap strings = new StringHeap();
        int[] expected = new int[1 + random.nextInt(Batch.MAX_ROWS)];
        for (int row = 0; row < expected.length; row++) {
          int number = random.nextInt(1 << random.nextInt(12, 20));
          String text = "-".repeat(number % mostPadding) + number;
          strings.add(text.getBytes(US_ASCII), 0, text.length());
          if (inserts) {
            known.putIfAbsent(text, known.size());
          }
          expected[row] = known.getOrDefault(text, StringTable.ABSENT);
        }
        int[] ids = new int[expected.length];
        StringCoder coder = inserts ? StringCoder.inserting(table) : StringCoder.finding(table);
        coder.code(strings.view(null), ids.length, ids);
        assertArrayEquals(expected, ids);
      }
    }
  }
}
