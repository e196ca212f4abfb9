package dev.daybreak.storage.parquet;

import static dev.daybreak.storage.source.MalformedException.require;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.parquet.page.Thrift;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TProtocol;
import shaded.parquet.org.apache.thrift.protocol.TProtocolUtil;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/**
 * A footer that is too large to hold, since it takes ten times its size once it is parsed. One pass
 * notes where its row groups are described, and they are read again, a few at a time, when needed.
 */
final class LargeFooter {
  static final int WINDOW_BYTES = 4 << 20;
  private static final int SECTION_BYTES = 256 << 10;

  /** The most that is parsed at once: one row group, or all that is not a row group. */
  private static final int MAX_PARSED_BYTES = 64 << 20;

  private static final int MAX_DEPTH = 64;

  /** Thrift's types of fields, whose class the Parquet library leaves out. */
  private static final byte STOP = 0;

  private static final byte LIST = 15;

  /** In Thrift's compact protocol, a list of no structs. */
  private static final byte EMPTY_LIST = 0x0C;

  /**
   * Some bytes of the footer that describe whole row groups.
   *
   * @param firstNumber how many row groups that have rows come before them
   * @param minOffset the least place in the file at which one of them starts
   */
  record Section(long at, int length, int firstNumber, long minOffset, long maxOffset) {}

  private final ObjectStore store;
  private final PinnedFile file;
  private final long start;
  private final long end;
  private final List<Section> sections = new ArrayList<>();
  private long groupsStart;
  private long groupsEnd;

  /** Makes the pass. {@code offsetOf} says where in the file a row group starts. */
  LargeFooter(
      ObjectStore store,
      PinnedFile file,
      long start,
      int length,
      ToLongFunction<RowGroup> offsetOf) {
    this.store = store;
    this.file = file;
    this.start = start;
    this.end = start + length;
    Input input = new Input();
    int longest = Math.min(length, MAX_PARSED_BYTES);
    try {
      TProtocol protocol = new TCompactProtocol(new TIOStreamTransport(input), longest, longest);
      protocol.readStructBegin();
      for (TField field; (field = protocol.readFieldBegin()).type != STOP; ) {
        if (field.id == FileMetaData._Fields.ROW_GROUPS.getThriftFieldId() && field.type == LIST) {
          indexGroups(protocol, input, offsetOf);
        } else {
          TProtocolUtil.skip(protocol, field.type, MAX_DEPTH);
        }
      }
    } catch (StoreException | MalformedException e) {
      throw e;
    } catch (TException | RuntimeException | StackOverflowError e) {
      throw new MalformedException(FooterReader.DAMAGED);
    }
    require(groupsEnd > 0, FooterReader.DAMAGED);
  }

  private void indexGroups(TProtocol protocol, Input input, ToLongFunction<RowGroup> offsetOf)
      throws TException {
    require(groupsEnd == 0, FooterReader.DAMAGED);
    groupsStart = input.position;
    int left = protocol.readListBegin().size;
    for (int number = 0; left > 0; ) {
      long at = input.position;
      int firstNumber = number;
      long minOffset = Long.MAX_VALUE;
      long maxOffset = 0;
      for (; left > 0 && input.position - at < SECTION_BYTES; left--) {
        RowGroup group = new RowGroup();
        group.read(protocol);
        if (group.getNum_rows() != 0) {
          number++;
          minOffset = Math.min(minOffset, offsetOf.applyAsLong(group));
          maxOffset = Math.max(maxOffset, offsetOf.applyAsLong(group));
        }
      }
      sections.add(
          new Section(at, parsable(input.position - at), firstNumber, minOffset, maxOffset));
    }
    groupsEnd = input.position;
  }

  private static int parsable(long bytes) {
    if (bytes > MAX_PARSED_BYTES) {
      throw new MalformedException(
          ErrorCode.LIMIT_EXCEEDED,
          "its footer takes over %d MiB for the schema or for one row group. Write it with fewer columns"
              .formatted(MAX_PARSED_BYTES >> 20));
    }
    return (int) bytes;
  }

  List<Section> sections() {
    return sections;
  }

  /** The footer as it would be without row groups. */
  FileMetaData withoutGroups() {
    int before = (int) (groupsStart - start);
    int after = (int) (end - groupsEnd);
    byte[] bytes = new byte[parsable(before + 1L + after)];
    store.read(file.url(), file.etag(), start, bytes, 0, before);
    bytes[before] = EMPTY_LIST;
    store.read(file.url(), file.etag(), groupsEnd, bytes, before + 1, after);
    FileMetaData metadata = new FileMetaData();
    Thrift.read(metadata, bytes, 0, bytes.length);
    return metadata;
  }

  List<RowGroup> groupsOf(Section section) {
    byte[] bytes = new byte[section.length];
    store.read(file.url(), file.etag(), section.at, bytes, 0, bytes.length);
    List<RowGroup> groups = new ArrayList<>();
    for (int at = 0; at < bytes.length; ) {
      groups.add(new RowGroup());
      at += Thrift.read(groups.getLast(), bytes, at, bytes.length - at);
    }
    return groups;
  }

  /** The footer's bytes, through a window. */
  private final class Input extends InputStream {
    private final byte[] window = new byte[WINDOW_BYTES];
    private long position = start;
    private int next;
    private int limit;

    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int at, int length) {
      if (position == end) {
        return -1;
      }
      if (next == limit) {
        next = 0;
        limit = (int) Math.min(WINDOW_BYTES, end - position);
        store.read(file.url(), file.etag(), position, window, 0, limit);
      }
      int count = Math.min(length, limit - next);
      System.arraycopy(window, next, into, at, count);
      next += count;
      position += count;
      return count;
    }
  }
}
