package dev.daybreak.storage.parquet;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.LeafReader;
import dev.daybreak.storage.source.MalformedException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Walks the entries of one leaf. It decodes a block's values only if one of them is copied. */
final class LeafCursor {
  static final String DAMAGED = "the levels of its nested values are damaged";

  private final Type type;
  private final ScanContext scan;
  private final ChunkPages pages;
  private @Nullable LeafReader reader;
  private @Nullable Conversion conversion;
  private int valueLevel;

  // The current block.
  private int[] definitions = {};
  private int[] repetitions = {};
  private int count;
  private int entry;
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
    count = 0;
    entry = 0;
  }

  boolean hasEntry() {
    return entry < count || nextBlock();
  }

  private boolean nextBlock() {
    scan.task().checkCancelled();
    count = Objects.requireNonNull(reader).next();
    entry = 0;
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
      values = decode(Objects.requireNonNull(reader));
    }
    out.add(type, values, value++);
  }

  private Column decode(LeafReader from) {
    int present = from.valueCount();
    return Objects.requireNonNull(conversion).apply(from.readValues(), present);
  }

  /** Passes over the next entry, and those that go on in lists deeper than so many. */
  void skip(int depth) {
    do {
      value += definitions[entry++] == valueLevel ? 1 : 0;
    } while (repetition() > depth);
  }
}
