package dev.daybreak.storage.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A copy of a record's stripped fields, in which a null is empty. It can be filled again. */
final class RowText {
  /** A longer field is no amount, and only its two ends can make it a label. */
  private static final int MAX_FIELD_BYTES = 128;

  private static final int WHOLE_RECORD_BYTES = 1024;

  final int[] starts;
  final int[] lengths;

  /** Has room after the last field, so that fields can be read as longs. */
  byte[] bytes = {};

  RowText(int width) {
    starts = new int[width];
    lengths = new int[width];
  }

  /** Copies the record that lies between two positions. */
  void fill(CsvTokenizer record, byte[] text, int from, int to, Spelling spelling) {
    for (int field = 0; field < starts.length; field++) {
      int start = record.start(field);
      int length = record.length(field);
      int end =
          length <= 0 || spelling.isDeclaredNull(text, start, length) ? start : start + length;
      while (start < end && isSpace(text[start])) {
        start++;
      }
      while (start < end && isSpace(text[end - 1])) {
        end--;
      }
      starts[field] = start - from;
      lengths[field] = end - start;
    }
    if (to - from <= WHOLE_RECORD_BYTES) {
      makeRoom(to - from);
      System.arraycopy(text, from, bytes, 0, to - from);
    } else {
      copyEnds(text, from);
    }
  }

  private static boolean isSpace(byte next) {
    return (next & 0xFF) <= ' ';
  }

  private void copyEnds(byte[] text, int from) {
    for (int field = 0, used = 0; field < starts.length; used += lengths[field++]) {
      int kept = Math.min(lengths[field], MAX_FIELD_BYTES);
      int start = from + starts[field];
      makeRoom(used + kept);
      System.arraycopy(text, start + lengths[field] - kept, bytes, used, kept);
      System.arraycopy(text, start, bytes, used, kept / 2);
      starts[field] = used;
      lengths[field] = kept;
    }
  }

  private void makeRoom(int size) {
    if (size + Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, size + size / 2 + Long.BYTES);
    }
  }

  List<String> fields() {
    return IntStream.range(0, starts.length)
        .mapToObj(field -> new String(bytes, starts[field], lengths[field], UTF_8).strip())
        .toList();
  }

  void write(DataOutput out) throws IOException {
    for (int field = 0; field < starts.length; field++) {
      out.writeShort(lengths[field]);
      out.write(bytes, starts[field], lengths[field]);
    }
  }

  static RowText read(DataInput in, int width) throws IOException {
    var row = new RowText(width);
    for (int field = 0, used = 0; field < width; used += row.lengths[field++]) {
      row.starts[field] = used;
      row.lengths[field] = in.readShort();
      row.makeRoom(used + row.lengths[field]);
      in.readFully(row.bytes, used, row.lengths[field]);
    }
    return row;
  }
}
