package dev.daybreak.storage.parquet;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.DictionaryColumn;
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

  /** Takes the type that the values are to have. */
  LeafCursor(Type type, ScanContext scan) {
    this.type = type;
    this.scan = scan;
    pages = new ChunkPages(scan);
  }

  void start(FileField.Leaf leaf, Footer.Chunk chunk, Footer footer, GroupPlan plan) {
    FileColumn column = Conversion.decodedAs(leaf.column(), chunk, type, scan);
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

  /** Adds the next entry's value, or a null. */
  void copyTo(NestedWriter out) {
    if (definitions[entry++] != valueLevel) {
      out.addNull();
      return;
    }
    if (values == null) {
      values = Objects.requireNonNull(conversion).apply(stored(), present);
    }
    out.add(type, values, value++);
  }

  private Column stored() {
    stored = stored == null ? Objects.requireNonNull(reader).readValues() : stored;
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
    Column texts = copiesText() && present > 0 ? stored() : null;
    int rows = 0;
    long left = bytes;
    for (int at = entry, next = value; at < count && left >= 0 && rows < most; at++) {
      rows += repetitions[at] == 0 ? 1 : 0;
      if (texts != null && definitions[at] == valueLevel) {
        left -= lengthOf(texts, next++);
      }
    }
    return Math.max(1, rows);
  }

  private static int lengthOf(Column column, int row) {
    return switch (column) {
      case StringColumn texts -> texts.lengths()[row];
      case DictionaryColumn coded -> lengthOf(coded.dictionary().values(), coded.codes()[row]);
      default -> 0;
    };
  }

  /** Passes over the next entry, and those that go on in lists deeper than so many. */
  void skip(int depth) {
    do {
      value += definitions[entry++] == valueLevel ? 1 : 0;
    } while (repetition() > depth);
  }
}
