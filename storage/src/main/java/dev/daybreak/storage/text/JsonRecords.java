package dev.daybreak.storage.text;

import static dev.daybreak.storage.source.MalformedException.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.engine.column.Bytes;
import dev.daybreak.engine.parse.JsonIndex;
import dev.daybreak.engine.parse.JsonKeys;
import dev.daybreak.engine.parse.JsonValues;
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
import tools.jackson.core.util.JsonRecyclerPools;

/**
 * The objects on the lines that begin in a piece. A nested value is kept as its JSON text, unless
 * its column can encode it at once. Jackson reads the lines that a {@link JsonIndex} declines.
 */
final class JsonRecords implements Records {
  private static final int MAX_RECORD_BYTES = 16 << 20;
  private static final int MAX_REMEMBERED_NAMES = 20_000;
  private static final int MAX_REMEMBERED_CHARS = 1 << 19;
  private static final byte[] MARK = "\uFEFF".getBytes(UTF_8);
  private static final String ONE_A_LINE = "each line must hold one whole JSON object";
  private static final String AN_ARRAY =
      "it begins an array, but " + ONE_A_LINE + ". Convert the file with: jq -c '.[]'";

  /** A factory keeps the names that its parsers have met, so each reads about this much text. */
  private static final int BYTES_PER_FACTORY = 1 << 20;

  private final TextFile file;
  private long end;
  private final TextWindow text;
  private final Columns columns;
  private final Spelling spelling;
  private final Map<String, Integer> columnByName = new HashMap<>();
  private final TextWriter values = new TextWriter();
  private final JsonIndex json = new JsonIndex();
  private final JsonKeys keys = new JsonKeys(this::columnOf);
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
    int at = EightBytes.lineBreak(text.bytes(), text.position(), text.limit());
    return at < text.limit() ? at + 1 : text.ended() ? text.limit() : -1;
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

  private int readWindow(Cells cells) {
    byte[] bytes = text.bytes();
    int rows = 0;
    for (int after = lineEnd();
        after > text.position() && rows < cells.capacity && text.offset() < end;
        after = lineEnd()) {
      int start = text.position();
      // Files that were joined have their marks within.
      while (after - start >= MARK.length && Bytes.hasAt(bytes, start, MARK)) {
        start += MARK.length;
      }
      if (file.options().readBySpark() && JsonDocument.unfold(bytes, start, after)) {
        // The next piece begins after this line as the file has it.
        end = Math.max(end, text.offset() + after - text.position());
        continue;
      }
      if (!isBlank(start, after)) {
        require(start + 1 >= after || (bytes[start] != 0 && bytes[start + 1] != 0), ONE_A_LINE);
        TextWindow.requireWithin(after - start, MAX_RECORD_BYTES);
        utf8.require(bytes, start, after - start);
        cells.offsets[rows] = text.offset();
        given.clear();
        if (json.read(bytes, start, after) && json.kind(JsonIndex.ROOT) == JsonIndex.OBJECT) {
          readIndexed(cells, rows++);
        } else {
          readLine(start, after, cells, rows++);
        }
      }
      text.moveTo(after);
    }
    return rows;
  }

  /**
   * The parser sees the lines after this one too, so that an object over several is named as such.
   */
  private void readLine(int base, int after, Cells cells, int row) {
    try (JsonParser parser =
        factory()
            .createParser(ObjectReadContext.empty(), text.bytes(), base, text.limit() - base)) {
      JsonToken first = parser.nextToken();
      require(first != JsonToken.START_ARRAY, AN_ARRAY);
      require(first == JsonToken.START_OBJECT, ONE_A_LINE);
      readObject(parser, base, cells, row);
      long objectEnd = base + parser.currentLocation().getByteOffset();
      require(
          objectEnd >= base && objectEnd <= after && isBlank((int) objectEnd, after), ONE_A_LINE);
    }
  }

  private JsonFactory factory() {
    if (factory == null || text.offset() - factoryOffset > BYTES_PER_FACTORY) {
      factory =
          JsonFactory.builder()
              .recyclerPool(JsonRecyclerPools.threadLocalPool())
              .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
              .build();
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

  private void readIndexed(Cells cells, int row) {
    int last = json.after(JsonIndex.ROOT);
    for (int key = JsonIndex.firstIn(JsonIndex.ROOT); key < last; key = json.nextKey(key)) {
      int column = keys.numberOf(json, key);
      int value = JsonIndex.valueOf(key);
      if (isRepeated(column)) {
        throw repeated(json.written(key));
      } else if (json.kind(value) == JsonIndex.NULL || !isWanted(cells, column, row)) {
        continue;
      }
      int start = values.size();
      if (json.isNested(value)
          && !spelling.isDeclaredNull(json.bytes(), json.start(value), json.length(value))
          && columns.encodes(column, row, json, value, values)) {
        place(cells, column, row, start);
        continue;
      }
      if (NestedJson.maySpellNestedValue(json, value) && columns.isMixed(column)) {
        try (JsonParser parser =
            NestedJson.parserOf(json.bytes(), json.start(value) - 1, json.length(value) + 2)) {
          parser.nextToken();
          appendScalar(parser, column);
        }
      } else {
        JsonValues.writeContent(json, value, values);
      }
      keep(cells, column, row, start, json.isString(value));
    }
  }

  private void readObject(JsonParser parser, int base, Cells cells, int row) {
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      int column = columnOf(name);
      JsonToken token = parser.nextToken();
      if (isRepeated(column)) {
        throw repeated(name);
      } else if (token == JsonToken.VALUE_NULL || !isWanted(cells, column, row)) {
        parser.skipChildren();
        continue;
      }
      int start = values.size();
      if (token.isStructStart()) {
        int from = base + (int) parser.currentLocation().getByteOffset() - 1;
        int to = base + (int) parser.skipChildren().currentLocation().getByteOffset();
        values.append(text.bytes(), from, to - from);
      } else {
        appendScalar(parser, column);
      }
      keep(cells, column, row, start, token == JsonToken.VALUE_STRING);
    }
  }

  /** Notes that the object names a column, and says whether it has before. */
  private boolean isRepeated(int column) {
    if (column < 0 || columns.sampling()) {
      return false;
    }
    boolean before = given.get(column);
    given.set(column);
    return before;
  }

  private static MalformedException repeated(String key) {
    return new MalformedException(
        "the key \"%s\" comes twice in one object, if case is ignored".formatted(key));
  }

  private static boolean isWanted(Cells cells, int column, int row) {
    return column >= 0 && cells.lengths.get(column)[row] == Cells.NULL;
  }

  private void appendScalar(JsonParser parser, int column) {
    if (columns.isMixed(column) && NestedJson.spellsNestedValue(parser)) {
      String quoted = NestedJson.jsonOf(parser);
      append(quoted.toCharArray(), 0, quoted.length(), values);
    } else {
      append(
          parser.getStringCharacters(), parser.getStringOffset(), parser.getStringLength(), values);
    }
  }

  /** Makes a cell of the text that was appended from a position, unless that stands for null. */
  private void keep(Cells cells, int column, int row, int start, boolean string) {
    if (!spelling.isDeclaredNull(values.bytes(), start, values.size() - start)) {
      if (string && values.size() > start) {
        columns.sawString(column, row);
      }
      place(cells, column, row, start);
    }
  }

  private void place(Cells cells, int column, int row, int start) {
    cells.starts.get(column)[row] = start;
    cells.lengths.get(column)[row] = values.size() - start;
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
