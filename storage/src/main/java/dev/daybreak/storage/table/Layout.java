package dev.daybreak.storage.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Interrupts;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.storage.source.Bounds;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The row groups of some of a table's files, packed small because every job logs them.
 *
 * <p>After a version byte come zigzag varints: the number of columns with bounds, and their
 * positions; then for each file its position and its number of groups; for each group its offset
 * and rows; and for each column a set of flags, followed by the bounds that they announce. Version
 * 2 adds bounds of text, each as its length and its UTF-8.
 */
final class Layout {
  private static final int VERSION = 1;
  private static final int VERSION_WITH_TEXT = 2;
  private static final int HAS_MIN = 1;
  private static final int HAS_MAX = 2;
  private static final int MAY_HAVE_NULLS = 4;
  private static final int MAY_HAVE_VALUES = 8;

  /** About what each character of a layout takes in the heap, once it is unpacked. */
  private static final int UNPACKED_BYTES = 48;

  /** Each estimate of a scan needs them, in each step of each job that shares the pinned table. */
  private static final Cache<PinnedTable, Map<Integer, List<Group>>> UNPACKED =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .weakKeys()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 32 / UNPACKED_BYTES)
          .weigher((PinnedTable table, Map<Integer, List<Group>> _) -> table.layout().length() + 1)
          .build();

  /** A row group, with bounds by column name. */
  record Group(long offset, long rows, Map<String, Bounds> bounds) {
    Bounds boundsOf(Symbol column) {
      return bounds.getOrDefault(column.name(), Bounds.UNKNOWN);
    }
  }

  private Layout() {}

  /** Packs groups by file position, with the bounds of these columns that are longs or text. */
  static String packWithText(
      Map<Integer, List<Group>> files, List<Field> all, List<Field> bounded) {
    var packer = new Packer(all, bounded, VERSION_WITH_TEXT);
    files.forEach(packer::add);
    return packer.packed();
  }

  /** Packs one file's groups at a time, so that the others need not be held. */
  static final class Packer {
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();
    private final List<Field> bounded;
    private final int version;

    /** It takes the bounds of these columns as far as they are longs. */
    Packer(List<Field> all, List<Field> bounded) {
      this(all, bounded, VERSION);
    }

    private Packer(List<Field> all, List<Field> bounded, int version) {
      this.bounded = bounded;
      this.version = version;
      out.write(version);
      write(out, bounded.size());
      bounded.forEach(column -> write(out, all.indexOf(column)));
    }

    void add(int file, List<Group> groups) {
      write(out, file);
      write(out, groups.size());
      for (Group group : groups) {
        write(out, group.offset);
        write(out, group.rows);
        bounded.forEach(
            column ->
                write(out, group.bounds.getOrDefault(column.name(), Bounds.UNKNOWN), version));
      }
    }

    String packed() {
      return Base64.getEncoder().encodeToString(out.toByteArray());
    }
  }

  /** The groups of each file that has any recorded, by the file's position. */
  static Map<Integer, List<Group>> unpack(PinnedTable table) {
    Map<Integer, List<Group>> files = UNPACKED.getIfPresent(table);
    if (files == null) {
      files = Collections.unmodifiableMap(readAll(table));
      UNPACKED.put(table, files);
    }
    return files;
  }

  private static Map<Integer, List<Group>> readAll(PinnedTable table) {
    Map<Integer, List<Group>> files = new HashMap<>();
    ByteBuffer in = ByteBuffer.wrap(Base64.getDecoder().decode(table.layout()));
    if (!in.hasRemaining()) {
      return files;
    }
    int version = in.get();
    if (version != VERSION && version != VERSION_WITH_TEXT) {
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
        Interrupts.check();
        Group group = new Group(read(in), read(in), new HashMap<>());
        bounded.forEach(column -> group.bounds.put(column.name(), readBounds(in, column)));
        groups.add(group);
      }
    }
    return files;
  }

  private static void write(ByteArrayOutputStream out, Bounds bounds, int version) {
    Literal min = packable(bounds.min(), version);
    Literal max = packable(bounds.max(), version);
    write(
        out,
        (min == null ? 0 : HAS_MIN)
            | (max == null ? 0 : HAS_MAX)
            | (bounds.mayHaveNulls() ? MAY_HAVE_NULLS : 0)
            | (bounds.mayHaveValues() ? MAY_HAVE_VALUES : 0));
    write(out, min);
    write(out, max);
  }

  private static Bounds readBounds(ByteBuffer in, Field column) {
    long flags = read(in);
    return new Bounds(
        (flags & HAS_MIN) == 0 ? null : readBound(in, column.type()),
        (flags & HAS_MAX) == 0 ? null : readBound(in, column.type()),
        (flags & MAY_HAVE_NULLS) != 0,
        (flags & MAY_HAVE_VALUES) != 0);
  }

  private static @Nullable Literal packable(@Nullable Literal bound, int version) {
    return switch (bound) {
      case Literal.Exact exact when exact.value().bitLength() < Long.SIZE -> bound;
      case Literal.Text text
          when version == VERSION_WITH_TEXT && text.type().equals(Type.VARCHAR) ->
          bound;
      case null, default -> null;
    };
  }

  private static Literal readBound(ByteBuffer in, Type type) {
    if (!type.bytes()) {
      return Literal.of(type, read(in));
    }
    byte[] text = new byte[(int) read(in)];
    in.get(text);
    return Literal.of(new String(text, UTF_8));
  }

  private static void write(ByteArrayOutputStream out, @Nullable Literal bound) {
    if (bound instanceof Literal.Exact exact) {
      write(out, exact.value().longValue());
    } else if (bound instanceof Literal.Text text) {
      byte[] bytes = text.value().getBytes(UTF_8);
      write(out, bytes.length);
      out.writeBytes(bytes);
    }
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
