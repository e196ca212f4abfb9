package dev.daybreak.engine.parse;

import dev.daybreak.engine.column.Bytes;
import java.util.Arrays;
import java.util.function.ToIntFunction;

/** Remembers the numbers that keys stand for, so that few of them have to become a String. */
public final class JsonKeys {
  private static final int MAX_KEY_BYTES = 128;
  private static final int MAX_SLOTS = 1 << 12;
  private static final int PROBES = 4;
  private static final byte[] NONE = {};

  private final ToIntFunction<String> numberOf;
  private byte[][] keys = emptySlots(32);
  private int[] numbers = new int[keys.length];
  private long[] words = new long[keys.length];
  private int count;

  /** Takes a function that always gives a name the same number. */
  public JsonKeys(ToIntFunction<String> numberOf) {
    this.numberOf = numberOf;
  }

  private static byte[][] emptySlots(int count) {
    byte[][] slots = new byte[count][];
    Arrays.fill(slots, NONE);
    return slots;
  }

  public int numberOf(JsonIndex json, int key) {
    int hash = (int) Bytes.hash(json.bytes(), json.start(key), json.length(key));
    for (int probe = 0; probe < PROBES; probe++) {
      int slot = (hash + probe) & (keys.length - 1);
      if (keys[slot].length == 0) {
        return learn(json, key, slot);
      } else if (json.isKey(key, keys[slot], words[slot])) {
        return numbers[slot];
      }
    }
    return numberOf.applyAsInt(json.written(key));
  }

  private int learn(JsonIndex json, int key, int slot) {
    int number = numberOf.applyAsInt(json.written(key));
    if (json.length(key) > 0 && json.length(key) <= MAX_KEY_BYTES) {
      keys[slot] = Arrays.copyOfRange(json.bytes(), json.start(key), json.end(key));
      words[slot] = JsonIndex.wordOf(keys[slot], 0, keys[slot].length);
      numbers[slot] = number;
      if (++count > keys.length / 4 && keys.length < MAX_SLOTS) {
        keys = emptySlots(2 * keys.length);
        numbers = new int[keys.length];
        words = new long[keys.length];
        count = 0;
      }
    }
    return number;
  }
}
