package dev.daybreak.storage.parquet;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.nested.NestedWriter;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Type;
import dev.daybreak.storage.source.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Puts one part of a nested value together from the entries of its leaves. The first leaf's levels
 * say where it is null and where a list ends, and the others' must agree.
 */
final class Assembler {
  private final Type type;
  private final ScanContext scan;

  /** One for each of the type's children, made when a file first has it. */
  private final @Nullable Assembler[] made;

  private @Nullable LeafCursor own;

  // How the current file has this part.
  private final @Nullable Assembler[] children;
  private LeafCursor[] leaves = {};
  private int definition;
  private int depth;
  private boolean isLeaf;
  private boolean readsChildren;
  private @Nullable String misfit;

  Assembler(Type type, ScanContext scan) {
    this.type = type;
    this.scan = scan;
    made = new Assembler[type.children().size()];
    children = new Assembler[made.length];
  }

  /** Starts on a row group, given the chunk of the whole column. */
  void start(Projection projection, Footer.Chunk column, Footer footer, GroupPlan plan) {
    FileField field = projection.field();
    definition = field.levels().definition();
    depth = field.levels().repetition();
    isLeaf = field instanceof FileField.Leaf;
    misfit = field instanceof FileField.Group group ? misfitOf(group) : null;
    readsChildren = projection.readsChildren();
    Arrays.fill(children, null);
    List<LeafCursor> used = new ArrayList<>();
    for (int i = 0; i < projection.children().size(); i++) {
      if (projection.children().get(i) instanceof Projection inner) {
        Assembler child =
            made[i] instanceof Assembler earlier ? earlier : new Assembler(inner.type(), scan);
        child.start(inner, column, footer, plan);
        used.addAll(List.of(child.leaves));
        made[i] = child;
        children[i] = child;
      }
    }
    if (!readsChildren) {
      FileField.Leaf leaf = projection.leaves().findFirst().orElseThrow();
      own = own == null ? new LeafCursor(type, scan) : own;
      own.start(leaf, column.leaves().get(leaf.position()), footer, plan);
      used.add(own);
    }
    leaves = used.toArray(LeafCursor[]::new);
  }

  /** A field that the sample missed must not be dropped from a struct that is read whole. */
  private @Nullable String misfitOf(FileField.Group group) {
    if (group.type().kind() != type.kind()) {
      return Conversion.cannotBecome(group.type(), type);
    }
    if (!scan.inferred() || type.kind() != Type.Kind.STRUCT || type.readInPart()) {
      return null;
    }
    Set<String> known =
        type.children().stream()
            .map(field -> NameCase.fold(field.name()))
            .collect(Collectors.toSet());
    return group.children().stream()
        .map(FileField::name)
        .filter(name -> !known.contains(NameCase.fold(name)))
        .findFirst()
        .map(
            "it has a field \"%s\" that the sampled files lack. Declare the table's columns"
                ::formatted)
        .orElse(null);
  }

  /**
   * Adds the next value.
   *
   * @param repetition the level at which it begins
   * @param least the definition level of what holds it
   */
  void read(NestedWriter out, int repetition, int least) {
    if (isLeaf) {
      leaves[0].copyTo(out, repetition, least);
    } else {
      readGroup(out, repetition, least);
    }
  }

  private void readGroup(NestedWriter out, int repetition, int least) {
    int defined = leaves[0].definition(repetition);
    MalformedException.require(defined >= least, LeafCursor.DAMAGED);
    if (defined < definition) {
      skipAbsent(repetition, defined);
      out.addNull();
    } else if (misfit != null) {
      throw new MalformedException(misfit);
    } else {
      out.open();
      if (type.kind() == Type.Kind.STRUCT) {
        readChildren(out, repetition, definition, depth);
      } else if (defined == definition) {
        skipAbsent(repetition, defined);
      } else {
        readElements(out, repetition);
      }
      out.close();
    }
  }

  private void readElements(NestedWriter out, int repetition) {
    int level = repetition;
    do {
      if (type.kind() == Type.Kind.MAP) {
        requireKey(level);
        out.open();
        readChildren(out, level, definition + 1, depth + 1);
        out.close();
      } else {
        readChildren(out, level, definition + 1, depth + 1);
      }
      level = depth + 1;
    } while (leaves[0].repetition() == level);
  }

  private void requireKey(int repetition) {
    MalformedException.require(
        !(children[0] instanceof Assembler key)
            || key.leaves[0].definition(repetition) >= key.definition,
        "a map has a null key");
  }

  private void readChildren(NestedWriter out, int repetition, int least, int childDepth) {
    for (Assembler child : children) {
      if (child == null) {
        out.addNull();
      } else {
        child.read(out, repetition, least);
      }
    }
    if (!readsChildren) {
      leaves[0].skip(childDepth);
    }
  }

  /** A null or an empty list has one entry in each leaf. */
  private void skipAbsent(int repetition, int defined) {
    for (LeafCursor leaf : leaves) {
      MalformedException.require(leaf.definition(repetition) == defined, LeafCursor.DAMAGED);
      leaf.skip(Integer.MAX_VALUE);
    }
  }

  /** How many of a whole column's next rows have at most so much text before their last. */
  int rowsWithin(long bytes) {
    int texts = 0;
    for (LeafCursor leaf : leaves) {
      texts += leaf.copiesText() ? 1 : 0;
    }
    int rows = Batch.MAX_ROWS;
    for (LeafCursor leaf : leaves) {
      rows = leaf.rowsWithin(rows, bytes / Math.max(1, texts));
    }
    return rows;
  }

  /** Passes over rows of a whole column. */
  void skipRows(int rows) {
    for (LeafCursor leaf : leaves) {
      for (int row = 0; row < rows; row++) {
        var _ = leaf.definition(0);
        leaf.skip(0);
      }
    }
  }

  /** Fails if a leaf has entries beyond its row group's last row. */
  void requireEnd() {
    MalformedException.require(
        Arrays.stream(leaves).noneMatch(LeafCursor::hasEntry), LeafCursor.DAMAGED);
  }
}
