package dev.daybreak.engine.column;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Turns columns of strings into their ids in a {@link StringTable}, looking up each entry of a
 * dictionary only once. A null row gets the id of some string. Used by one thread.
 */
public final class StringCoder {
  private static final int NOT_LOOKED_UP = Integer.MIN_VALUE;

  private final StringTable table;
  private final boolean inserts;
  private final Gatherer gatherer = new Gatherer();
  private final Gatherer picker = new Gatherer();
  private final StringWords words = new StringWords();
  private int[] newCodes = {};
  private int[] newIds = {};
  private int[] idOfCode = {};
  private @Nullable Dictionary remembered;
  private @Nullable Dictionary previous;

  private StringCoder(StringTable table, boolean inserts) {
    this.table = table;
    this.inserts = inserts;
  }

  /** A coder that adds the strings that the table lacks. */
  public static StringCoder inserting(StringTable table) {
    return new StringCoder(table, true);
  }

  /** A coder for a table that no longer changes. It gives {@link StringTable#ABSENT} for a miss. */
  public static StringCoder finding(StringTable table) {
    return new StringCoder(table, false);
  }

  public void code(Column column, int count, int[] ids) {
    if (column instanceof DictionaryColumn coded && remember(coded.dictionary(), count)) {
      translate(coded, count, ids);
    } else if (column.nulls() instanceof boolean[] nulls
        && 2 * Columns.values(column, count) < count) {
      codeSparse(column, nulls, count, ids);
    } else {
      lookUp(gatherer.flatten(column, count), count, ids);
    }
  }

  /** Wide tables have such columns, and grouping sets make batches with no value at all. */
  private void codeSparse(Column column, boolean[] nulls, int count, int[] ids) {
    makeRoom(count);
    int values = 0;
    for (int row = 0; row < count; row++) {
      newCodes[values] = row;
      values += nulls[row] ? 0 : 1;
    }
    int looked = Math.max(1, values);
    lookUp(gatherer.flatten(picker.gather(column, newCodes, looked), looked), looked, newIds);
    Arrays.fill(ids, 0, count, newIds[0]);
    for (int i = 0; i < values; i++) {
      ids[newCodes[i]] = newIds[i];
    }
  }

  private void makeRoom(int count) {
    if (newCodes.length < count) {
      newCodes = new int[Math.max(count, 2 * newCodes.length)];
      newIds = new int[newCodes.length];
    }
  }

  /** Must follow the clearing of the table. */
  public void forgetIds() {
    remembered = null;
  }

  /** A large dictionary earns a translation table only when it comes twice running. */
  @SuppressWarnings("ReferenceEquality")
  private boolean remember(Dictionary dictionary, int count) {
    if (dictionary != remembered && (dictionary == previous || dictionary.size() <= 8L * count)) {
      if (idOfCode.length < dictionary.size()) {
        idOfCode = new int[dictionary.size()];
      }
      Arrays.fill(idOfCode, 0, dictionary.size(), NOT_LOOKED_UP);
      remembered = dictionary;
    }
    previous = dictionary;
    return dictionary == remembered;
  }

  private void translate(DictionaryColumn column, int count, int[] ids) {
    int[] codes = column.codes();
    if (translateKnown(codes, count, ids)) {
      return;
    }
    makeRoom(count);
    int fresh = 0;
    for (int row = 0; row < count; row++) {
      if (idOfCode[codes[row]] == NOT_LOOKED_UP) {
        idOfCode[codes[row]] = StringTable.ABSENT;
        newCodes[fresh++] = codes[row];
      }
    }
    lookUp(
        (StringColumn) gatherer.gather(column.dictionary().values(), newCodes, fresh),
        fresh,
        newIds);
    for (int i = 0; i < fresh; i++) {
      idOfCode[newCodes[i]] = newIds[i];
    }
    translateKnown(codes, count, ids);
  }

  private boolean translateKnown(int[] codes, int count, int[] ids) {
    int[] known = idOfCode;
    int least = 0;
    for (int row = 0; row < count; row++) {
      ids[row] = known[codes[row]];
      least = Math.min(least, ids[row]);
    }
    return least != NOT_LOOKED_UP;
  }

  private void lookUp(StringColumn column, int count, int[] ids) {

    if (inserts) {
      table.insert(column, count, words, ids);
    } else {
      table.find(column, count, words, ids);
    }
  }
}
