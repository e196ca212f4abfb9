package dev.daybreak.storage.text;

import dev.daybreak.plan.table.SparkReader;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.storage.source.MalformedException;
import java.io.IOException;
import java.io.InputStream;

/**
 * A file of one JSON object, or of an array of them, with each object on a line of its own. Only
 * line breaks and the array's punctuation are replaced, so offsets stay.
 */
final class JsonDocument extends InputStream {
  /** What stands for the line breaks within an object. JSON has no place for either. */
  private static final byte HIDDEN_LF = 0x0B;

  private static final byte HIDDEN_CR = 0x0C;

  private final InputStream text;
  private int depth;
  private boolean inArray;
  private boolean inString;
  private boolean escaped;
  private boolean begun;

  JsonDocument(InputStream text) {
    this.text = text;
  }

  static boolean isRead(TextFile file) {
    return file.kind().format() == TableFormat.JSONL
        && file.options().reader() instanceof SparkReader reader
        && reader.flag("multiline");
  }

  /** Does the same in place to one line, if that is an array, and says whether it is. */
  static boolean unfold(byte[] bytes, int start, int after) {
    int at = start;
    while (at < after && (bytes[at] == ' ' || bytes[at] == '\t')) {
      at++;
    }
    if (at == after || bytes[at] != '[') {
      return false;
    }
    var line = new JsonDocument(InputStream.nullInputStream());
    do {
      bytes[at] = line.next(bytes[at]);
    } while (line.depth > 0 && ++at < after);
    MalformedException.require(
        line.depth == 0 && bytes[at] == '\n',
        "its array does not end on this line. For one over many lines, give the option multiLine");
    return true;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] bytes, int from, int most) throws IOException {
    int count = text.read(bytes, from, most);
    MalformedException.require(count >= 0 || depth == 0, "it ends within an object or an array");
    for (int at = from; at < from + count; at++) {
      bytes[at] = next(bytes[at]);
    }
    return count;
  }

  private byte next(byte character) {
    if (inString) {
      inString = escaped || character != '"';
      escaped = !escaped && character == '\\';
      return character;
    }
    inString = character == '"';
    if (character == '[' || character == '{') {
      if (depth++ == 0) {
        // Spark reads only the first, and says nothing.
        MalformedException.require(
            !begun, "it has several JSON values. Leave out the option multiLine");
        begun = true;
        inArray = character == '[';
        return inArray ? (byte) ' ' : character;
      }
    } else if (character == ']' || character == '}') {
      return --depth == 0 && inArray && character == ']' ? (byte) '\n' : character;
    }
    return character == ',' && inArray && depth == 1
        ? (byte) '\n'
        : character == '\n' ? HIDDEN_LF : character == '\r' ? HIDDEN_CR : character;
  }

  /** Gives an object its line breaks back. */
  static void restore(byte[] bytes, int from, int to) {
    for (int at = from; at < to; at++) {
      bytes[at] =
          bytes[at] == HIDDEN_LF ? (byte) '\n' : bytes[at] == HIDDEN_CR ? (byte) '\r' : bytes[at];
    }
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
