package dev.daybreak.storage.parquet;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
import dev.daybreak.engine.column.Gatherer;
import dev.daybreak.engine.column.LongColumn;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.LeafReader;
import dev.daybreak.storage.source.MalformedException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Walks the entries of one leaf. It decodes a block's values only to copy or measure them. */
final class LeafCursor {
  static final String DAMAGED = "the levels of its nested values are damaged";

  private final Type type;
  private final ScanContext scan;
  private final ChunkPages pages;
  private final Gatherer flattener = new Gatherer();
  private @Nullable LeafReader reader;
  private @Nullable Conversion conversion;
  private int valueLevel;
  private boolean repeated;

  // The current block.
  private int[] definitions = {};
  private int[] repetitions = {};
  private int count;
  private int present;
  private int entry;
  private @Nullable Column stored;
  private @Nullable Column values;
  private int value;

  // The same values, if they have one of the usual forms.
  private long @Nullable [] integers;
  private @Nullable StringColumn texts;

  /** Takes the type that the values are to have. */
  LeafCursor(Type type, ScanContext scan) {
    this.type = type;
    this.scan = scan;
    pages = new ChunkPages(scan);
  }

  void start(FileField.Leaf leaf, Footer.Chunk chunk, Footer footer, GroupPlan plan) {
    FileColumn column = Conversion.decodedAs(leaf.column(), chunk, type);
    if (reader == null || !reader.column().equals(column)) {
      reader = new LeafReader(column, scan.batchRows());
      conversion = new Conversion(column.type(), type, scan);
      definitions = reader.definitions();
      repetitions = reader.repetitions();
    }
    reader.start(
        pages.open(column, leaf.levels(), chunk, footer, plan), leaf.levels(), chunk.entries());
    valueLevel = leaf.levels().definition();
    repeated = leaf.levels().repetition() > 0;
    count = 0;
    entry = 0;
  }

  boolean hasEntry() {
    return entry < count || nextBlock();
  }

  private boolean nextBlock() {
    scan.task().checkCancelled();
    count = Objects.requireNonNull(reader).next();
    present = reader.valueCount();
    entry = 0;
    stored = null;
    values = null;
    integers = null;
    texts = null;
    value = 0;
    return count > 0;
  }

  /** The definition level of the next entry, which must have this repetition level. */
  int definition(int repetition) {
    MalformedException.require(hasEntry() && repetitions[entry] == repetition, DAMAGED);
    return definitions[entry];
  }

  /** The repetition level of the next entry, or 0 at the chunk's end. */
  int repetition() {
    return hasEntry() ? repetitions[entry] : 0;
  }

  /** Adds the next entry's value, or a null. What holds it has the definition level given. */
  void copyTo(NestedWriter out, int repetition, int least) {
    int defined = definition(repetition);
    entry++;
    if (defined != valueLevel) {
      MalformedException.require(defined >= least, DAMAGED);
      out.addNull();
    } else if (integers instanceof long[] known) {
      out.addLong(known[value++]);
    } else if (texts instanceof StringColumn known) {
      out.addBytes(known.bytes(), known.starts()[value], known.lengths()[value++]);
    } else {
      out.add(type, values(), value++);
    }
  }

  private Column values() {
    if (values == null) {
      values = Objects.requireNonNull(conversion).apply(stored(), present);
      if (values.nulls() == null) {
        integers = values instanceof LongColumn longs && !type.floating() ? longs.values() : null;
        texts = values instanceof StringColumn strings && copiesText() ? strings : null;
      }
    }
    return values;
  }

  private Column stored() {
    if (stored == null) {
      Column read = Objects.requireNonNull(reader).readValues();
      stored = read instanceof DictionaryColumn ? flattener.flatten(read, present) : read;
    }
    return stored;
  }

  boolean copiesText() {
    return type.bytes() && !type.nested();
  }

  /**
   * How many of the next rows a batch may take, from 1 to {@code most}. All but its last lie in the
   * current block, since nothing tells how long later ones are, and have at most so much text.
   */
  int rowsWithin(int most, long bytes) {
    if ((!repeated && !copiesText()) || !hasEntry()) {
      return most;
    }
    int end = count;
    if (copiesText() && present > 0 && stored() instanceof StringColumn text) {
      long left = bytes;
      int fitting = value;
      while (fitting < present && (left -= text.lengths()[fitting]) >= 0) {
        fitting++;
      }
      end = fitting < present ? entryOf(fitting) + 1 : count;
    }
    int rows = 0;
    for (int at = entry; at < end; at++) {
      rows += (repetitions[at] - 1) >>> 31;
    }
    return Math.clamp(rows, 1, most);
  }

  /** The entry that has one of the block's later values. */
  private int entryOf(int wanted) {
    int at = entry - 1;
    for (int next = value; next <= wanted; ) {
      next += definitions[++at] == valueLevel ? 1 : 0;
    }
    return at;
  }

  /** Passes over the next entry, and those that go on in lists deeper than so many. */
  void skip(int depth) {
    do {
      value += definitions[entry++] == valueLevel ? 1 : 0;
    } while (repetition() > depth);
  }
}
