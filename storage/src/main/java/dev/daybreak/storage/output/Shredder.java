package dev.daybreak.storage.output;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.TableOutput;
import dev.daybreak.storage.parquet.page.Levels;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes a nested column, or a part of one, apart into the levels and values of its leaves. */
final class Shredder {
  /** Makes the buffer of a leaf's values. Leaves come in the order of the file's chunks. */
  interface Leaves {
    ValueBuffer add(TableOutput.Column leaf, List<String> path, LevelBuffer levels);

    NestedLevels levelsUpTo(Levels highest);
  }

  private record Leaf(NestedLevels levels, LeafValues values) {}

  private final TableOutput.Column part;
  private final Type.Kind kind;
  private final List<String> path;
  private final Levels own;
  private final Shredder[] children;
  private final @Nullable Leaf leaf;

  Shredder(TableOutput.Column column, Leaves leaves) {
    this(column, List.of(column.name()), Levels.ROOT.optional(), leaves);
  }

  private Shredder(TableOutput.Column part, List<String> path, Levels own, Leaves leaves) {
    this.part = part;
    kind = part.type().kind();
    this.path = path;
    this.own = own;
    List<String> repeated = ParquetSchema.repeatedGroupOf(part.type()).stream().toList();
    Levels within = repeated.isEmpty() ? own : own.repeated();
    children = new Shredder[part.children().size()];
    for (int i = 0; i < children.length; i++) {
      TableOutput.Column child = part.children().get(i);
      children[i] =
          new Shredder(
              child,
              Nodes.concat(Nodes.concat(path, repeated), List.of(ParquetSchema.nameOf(child, i))),
              child.required() ? within : within.optional(),
              leaves);
    }
    if (part.type().nested()) {
      leaf = null;
    } else {
      var levels = leaves.levelsUpTo(own);
      leaf = new Leaf(levels, new LeafValues(part.type(), leaves.add(part, path, levels)));
    }
  }

  void append(Column column, int from, int to) {
    NestedReader reader = new NestedReader();
    for (int row = from; row < to; row++) {
      if (column.isNull(row)) {
        addNull(0);
      } else {
        add(reader.at(column, row), 0);
      }
    }
    flush(reader);
  }

  private void add(NestedReader reader, int repetition) {
    if (reader.skipNull()) {
      addNull(repetition);
    } else if (leaf != null) {
      leaf.levels.add(repetition, own.definition());
      leaf.values.addNext(reader);
    } else {
      addParts(reader, repetition);
    }
  }

  private void addParts(NestedReader reader, int repetition) {
    if (kind == Type.Kind.STRUCT) {
      addFields(reader, repetition);
    } else {
      addElements(reader, repetition);
    }
  }

  private void addElements(NestedReader reader, int repetition) {
    if (!reader.enter().hasNext()) {
      addAbsent(repetition, own.definition());
    }
    for (int level = repetition; reader.hasNext(); level = own.repetition() + 1) {
      if (kind == Type.Kind.MAP) {
        addFields(reader, level);
      } else {
        children[0].add(reader, level);
      }
    }
    reader.leave();
  }

  private void addFields(NestedReader reader, int repetition) {
    var _ = reader.enter();
    for (Shredder child : children) {
      child.add(reader, repetition);
    }
    reader.leave();
  }

  private void addNull(int repetition) {
    if (part.required()) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          "The table's column \"%s\" is required, and the query gives it a null."
              .formatted(String.join(".", path)));
    }
    addAbsent(repetition, own.definition() - 1);
  }

  private void addAbsent(int repetition, int definition) {
    if (leaf != null) {
      leaf.levels.addAbsent(repetition, definition);
    }
    for (Shredder child : children) {
      child.addAbsent(repetition, definition);
    }
  }

  private void flush(NestedReader reader) {
    if (leaf != null) {
      leaf.values.flush(reader);
    }
    for (Shredder child : children) {
      child.flush(reader);
    }
  }
}
