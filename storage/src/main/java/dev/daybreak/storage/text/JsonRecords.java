package dev.daybreak.storage.text;

import static dev.daybreak.storage.source.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.text.TextWriter;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.Utf8;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** The objects on the lines that begin in a piece. A nested value is kept as its JSON text. */
final class JsonRecords implements Records {
  private static final int MAX_RECORD_BYTES = 16 << 20;
  private static final int MAX_REMEMBERED_NAMES = 20_000;
  private static final int MAX_REMEMBERED_CHARS = 1 << 19;
  private static final String ONE_A_LINE = "each line must hold one whole JSON object";
  static final String AN_ARRAY =
      "it begins an array, but " + ONE_A_LINE + ". Convert the file with: jq -c '.[]'";

  /** A factory keeps the names that its parsers have met, so each reads about this much text. */
  private static final int BYTES_PER_FACTORY = 1 << 20;

  private final TextFile file;
  private final long end;
  private final TextWindow text;
  private final Columns columns;
  private final Spelling spelling;
  private final Map<String, Integer> columnByName = new HashMap<>();
  private final TextWriter values = new TextWriter();
  private final Utf8 utf8 = new Utf8();
  private int rememberedChars;
  private @Nullable JsonFactory factory;
  private long factoryOffset;

  /** The columns that the current object has named. */
  private final BitSet given = new BitSet();

  JsonRecords(TextFile file, long start, long end, TextWindow text, Columns columns) {
    this.file = file;
    this.text = text;
    this.columns = columns;
    spelling = new Spelling(file.options().nullText());
    try {
      if (start == 0) {
        text.begin();
      } else if (hasLine()) {
        text.moveTo(lineEnd());
      }
    } catch (MalformedException e) {
      throw file.located(e, text.offset(), "");
    }
    // The first line is the first piece's, even if that piece ends within a byte-order mark.
    this.end = start == 0 ? Math.max(end, text.offset() + 1) : end;
  }

  /** Brings a whole line into the window, unless the text is over. */
  private boolean hasLine() {
    while (lineEnd() < 0) {
      text.fill(MAX_RECORD_BYTES);
    }
    return !text.exhausted();
  }

  /** The position after the current line, or -1 if it is not all in the window. */
  private int lineEnd() {
    byte[] bytes = text.bytes();
    for (int at = text.position(), limit = text.limit(); at < limit; at++) {
      if (bytes[at] == '\n' || bytes[at] == '\r') {
        return at + 1;
      }
    }
    return text.ended() ? text.limit() : -1;
  }

  @Override
  public int read(Cells cells) {
    cells.clear();
    values.clear();
    int rows = 0;
    try {
      while (rows == 0 && text.offset() < end && hasLine()) {
        rows = readWindow(cells);
      }
    } catch (MalformedException e) {
      throw file.located(e, text.offset(), "");
    } catch (JacksonException e) {
      String problem =
          "it is not valid JSON (%s)"
              .formatted(e.getOriginalMessage().lines().findFirst().orElse(""));
      throw file.located(new MalformedException(problem), text.offset(), "");
    }
    cells.bytes = values.bytes();
    cells.semicolons = false;
    return rows;
  }

  /** One parser serves many lines, so each object is checked to end on the line where it began. */
  private int readWindow(Cells cells) {
    byte[] bytes = text.bytes();
    int base = text.position();
    int rows = 0;
    require(base + 1 >= text.limit() || (bytes[base] != 0 && bytes[base + 1] != 0), ONE_A_LINE);
    try (JsonParser parser =
        factory().createParser(ObjectReadContext.empty(), bytes, base, text.limit() - base)) {
      for (int after = lineEnd();
          after > text.position() && rows < cells.capacity && text.offset() < end;
          after = lineEnd()) {
        if (!isBlank(text.position(), after)) {
          TextWindow.requireWithin(after - text.position(), MAX_RECORD_BYTES);
          utf8.require(bytes, text.position(), after - text.position());
          JsonToken first = parser.nextToken();
          require(first != JsonToken.START_ARRAY, AN_ARRAY);
          require(first == JsonToken.START_OBJECT, ONE_A_LINE);
          cells.offsets[rows] = text.offset();
          readObject(parser, base, cells, rows++);
          long objectEnd = base + parser.currentLocation().getByteOffset();
          require(
              objectEnd >= base && objectEnd <= after && isBlank((int) objectEnd, after),
              ONE_A_LINE);
        }
        text.moveTo(after);
      }
    }
    return rows;
  }

  private JsonFactory factory() {
    if (factory == null || text.offset() - factoryOffset > BYTES_PER_FACTORY) {
      factory = JsonFactory.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();
      factoryOffset = text.offset();
    }
    return factory;
  }

  private boolean isBlank(int from, int to) {
    for (int at = from; at < to; at++) {
      byte next = text.bytes()[at];
      if (next != ' ' && next != '\t' && next != '\r' && next != '\n') {
        return false;
      }
    }
    return true;
  }

  private void readObject(JsonParser parser, int base, Cells cells, int row) {
    given.clear();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      int column = columnOf(name);
      JsonToken token = parser.nextToken();
      if (column >= 0 && !columns.sampling()) {
        if (given.get(column)) {
          throw new MalformedException(
              "the key \"%s\" comes twice in one object, if case is ignored".formatted(name));
        }
        given.set(column);
      }
      if (column < 0
          || token == JsonToken.VALUE_NULL
          || cells.lengths.get(column)[row] != Cells.NULL) {
        parser.skipChildren();
        continue;
      }
      int start = values.size();
      if (token.isStructStart()) {
        int from = base + (int) parser.currentLocation().getByteOffset() - 1;
        int to = base + (int) parser.skipChildren().currentLocation().getByteOffset();
        values.append(text.bytes(), from, to - from);
      } else if (columns.isMixed(column) && NestedJson.spellsNestedValue(parser)) {
        String quoted = NestedJson.jsonOf(parser);
        append(quoted.toCharArray(), 0, quoted.length(), values);
      } else {
        append(
            parser.getStringCharacters(),
            parser.getStringOffset(),
            parser.getStringLength(),
            values);
      }
      if (spelling.isDeclaredNull(values.bytes(), start, values.size() - start)) {
        continue;
      }
      if (token == JsonToken.VALUE_STRING && values.size() > start) {
        columns.sawString(column, row);
      }
      cells.starts.get(column)[row] = start;
      cells.lengths.get(column)[row] = values.size() - start;
    }
  }

  private int columnOf(String name) {
    Integer known = columnByName.get(name);
    if (known == null) {
      known = columns.columnOf(Records.nameOf(name));
      if (columnByName.size() < MAX_REMEMBERED_NAMES && rememberedChars < MAX_REMEMBERED_CHARS) {
        rememberedChars += name.length();
        columnByName.put(name, known);
      }
    }
    return known;
  }

  /** Appends a string as UTF-8. */
  static void append(char[] characters, int start, int length, TextWriter values) {
    int at = start;
    for (; at < start + length && characters[at] < 0x80; at++) {
      values.append((byte) characters[at]);
    }
    if (at < start + length) {
      try {
        ByteBuffer rest =
            UTF_8.newEncoder().encode(CharBuffer.wrap(characters, at, start + length - at));
        values.append(rest.array(), rest.arrayOffset(), rest.limit());
      } catch (CharacterCodingException e) {
        throw new MalformedException("a string holds half of a surrogate pair");
      }
    }
  }
}
