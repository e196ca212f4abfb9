package dev.daybreak.storage.table;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.storage.source.Bounds;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The row groups of some of a table's files, packed small because every job logs them.
 *
 * <p>After a version byte come zigzag varints: the number of columns with bounds, and their
 * positions; then for each file its position and its number of groups; for each group its offset
 * and rows; and for each column a set of flags, followed by the bounds that they announce.
 */
final class Layout {
  private static final int VERSION = 1;
  private static final int HAS_MIN = 1;
  private static final int HAS_MAX = 2;
  private static final int MAY_HAVE_NULLS = 4;
  private static final int MAY_HAVE_VALUES = 8;

  /** A row group, with bounds by column name. */
  record Group(long offset, long rows, Map<String, Bounds> bounds) {
    Bounds boundsOf(Symbol column) {
      return bounds.getOrDefault(column.name(), Bounds.UNKNOWN);
    }
  }

  private Layout() {}

  /** Packs groups by file position, with the bounds of these columns, as far as they are longs. */
  static String pack(Map<Integer, List<Group>> files, List<Field> all, List<Field> bounded) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.write(VERSION);
    write(out, bounded.size());
    bounded.forEach(column -> write(out, all.indexOf(column)));
    files.forEach(
        (file, groups) -> {
          write(out, file);
          write(out, groups.size());
          for (Group group : groups) {
            write(out, group.offset);
            write(out, group.rows);
            bounded.forEach(
                column -> write(out, group.bounds.getOrDefault(column.name(), Bounds.UNKNOWN)));
          }
        });
    return Base64.getEncoder().encodeToString(out.toByteArray());
  }

  /** The groups of each file that has any recorded, by the file's position. */
  static Map<Integer, List<Group>> unpack(PinnedTable table) {
    Map<Integer, List<Group>> files = new HashMap<>();
    ByteBuffer in = ByteBuffer.wrap(Base64.getDecoder().decode(table.layout()));
    if (!in.hasRemaining()) {
      return files;
    }
    if (in.get() != VERSION) {
      throw new IllegalStateException("A newer version of Daybreak pinned this table");
    }
    List<Field> bounded = new ArrayList<>();
    for (long left = read(in); left > 0; left--) {
      bounded.add(table.schema().columns().get((int) read(in)));
    }
    while (in.hasRemaining()) {
      List<Group> groups = new ArrayList<>();
      files.put((int) read(in), groups);
      for (long left = read(in); left > 0; left--) {
        Group group = new Group(read(in), read(in), new HashMap<>());
        bounded.forEach(column -> group.bounds.put(column.name(), readBounds(in, column)));
        groups.add(group);
      }
    }
    return files;
  }

  private static void write(ByteArrayOutputStream out, Bounds bounds) {
    Long min = asLong(bounds.min());
    Long max = asLong(bounds.max());
    write(
        out,
        (min == null ? 0 : HAS_MIN)
            | (max == null ? 0 : HAS_MAX)
            | (bounds.mayHaveNulls() ? MAY_HAVE_NULLS : 0)
            | (bounds.mayHaveValues() ? MAY_HAVE_VALUES : 0));
    if (min != null) {
      write(out, min);
    }
    if (max != null) {
      write(out, max);
    }
  }

  private static Bounds readBounds(ByteBuffer in, Field column) {
    long flags = read(in);
    return new Bounds(
        (flags & HAS_MIN) == 0 ? null : Literal.of(column.type(), read(in)),
        (flags & HAS_MAX) == 0 ? null : Literal.of(column.type(), read(in)),
        (flags & MAY_HAVE_NULLS) != 0,
        (flags & MAY_HAVE_VALUES) != 0);
  }

  private static @Nullable Long asLong(@Nullable Literal bound) {
    return bound instanceof Literal.Exact(var _, var value) && value.bitLength() < Long.SIZE
        ? value.longValue()
        : null;
  }

  private static void write(ByteArrayOutputStream out, long value) {
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      out.write((int) rest | 0x80);
    }
    out.write((int) rest);
  }

  private static long read(ByteBuffer in) {
    long value = 0;
    byte next;
    int shift = 0;
    do {
      next = in.get();
      value |= (next & 0x7FL) << shift;
      shift += 7;
    } while (next < 0);
    return (value >>> 1) ^ -(value & 1);
  }
}
