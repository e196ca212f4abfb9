package dev.daybreak.storage.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.column.StringColumn;
import dev.daybreak.engine.memory.Heap;
import dev.daybreak.engine.nested.NestedText;
import dev.daybreak.engine.text.BlobText;
import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** CSV with a header and LF line ends, quoted where DuckDB quotes. */
final class CsvEncoder implements OutputEncoder {
  private static final byte QUOTE = '"';

  private final List<Field> fields;

  private final boolean quotes;
  private final boolean mayBeScanned;

  CsvEncoder(List<Field> fields, OutputFormat format) {
    quotes = format != OutputFormat.LINES;
    mayBeScanned = format != OutputFormat.ROWS;
    this.fields = fields;
  }

  @Override
  public byte[] header() {
    if (!quotes && fields.getFirst().name().isEmpty()) {
      return new byte[0];
    }
    TextWriter text = new TextWriter();
    for (int i = 0; i < fields.size(); i++) {
      byte[] name = fields.get(i).name().getBytes(UTF_8);
      writeString(text, name, 0, name.length);
      text.append(separatorAfter(i));
    }
    return Arrays.copyOf(text.bytes(), text.size());
  }

  @Override
  public ChunkWriter writer(Consumer<Chunk> sink) {
    return new ChunkWriter(fields, new Lines(), sink);
  }

  @Override
  public void footer(Supplier<Stream<byte[]>> chunkMetadata, Consumer<byte[]> blocks) {}

  private byte separatorAfter(int column) {
    return (byte) (column == fields.size() - 1 ? '\n' : ',');
  }

  private void writeString(TextWriter text, byte[] bytes, int start, int length) {
    if (!quotes || !needsQuotes(bytes, start, length)) {
      text.append(bytes, start, length);
      return;
    }
    text.append(QUOTE);
    for (int i = start; i < start + length; i++) {
      if (bytes[i] == QUOTE) {
        text.append(QUOTE);
      }
      text.append(bytes[i]);
    }
    text.append(QUOTE);
  }

  /** The empty string is quoted to tell it from null, and # because some take it for a comment. */
  private static boolean needsQuotes(byte[] bytes, int start, int length) {
    for (int i = start; i < start + length; i++) {
      byte next = bytes[i];
      if (next <= ','
          && (next == ',' || next == QUOTE || next == '\n' || next == '\r' || next == '#')) {
        return true;
      }
    }
    return length == 0;
  }

  private final class Lines implements ChunkWriter.Builder {
    private final Type[] types = fields.stream().map(Field::type).toArray(Type[]::new);
    private final TextWriter text = new TextWriter();
    private final TextWriter blob = new TextWriter();
    private final NestedText nested = new NestedText();

    @Override
    public void append(Column[] columns, int from, int to) {
      for (int row = from; row < to; row++) {
        int start = text.size();
        for (int i = 0; i < types.length; i++) {
          if (!columns[i].isNull(row)) {
            writeValue(types[i], columns[i], row);
          }
          text.append(separatorAfter(i));
        }
        if (mayBeScanned) {
          OutputLimits.checkCsvRecord(text.size() - start - 1);
        }
      }
    }

    private void writeValue(Type type, Column column, int row) {
      if (column instanceof StringColumn bytes && type.kind() == Type.Kind.BINARY) {
        blob.clear();
        BlobText.print(bytes.bytes(), bytes.starts()[row], bytes.lengths()[row], blob);
        writeString(text, blob.bytes(), 0, blob.size());
      } else if (type.nested()) {
        blob.clear();
        nested.print(type, column, row, blob);
        writeString(text, blob.bytes(), 0, blob.size());
      } else if (column instanceof StringColumn strings) {
        writeString(text, strings.bytes(), strings.starts()[row], strings.lengths()[row]);
      } else {
        text.write(type, column, row);
      }
    }

    @Override
    public long encodedBytes() {
      return text.bytes().length;
    }

    @Override
    public Chunk build(int rows) {
      Chunk chunk = new Chunk(Heap.copyOf(text.bytes(), text.size()), new byte[0]);
      text.clear();
      return chunk;
    }
  }
}
