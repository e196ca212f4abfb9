package dev.daybreak.storage.parquet.page;

import static dev.daybreak.storage.parquet.page.Thrift.required;
import static dev.daybreak.storage.source.MalformedException.require;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.storage.source.MalformedException;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/** Walks the stored pages of a column chunk, and decompresses those that are asked for. */
public final class PageReader extends Pages {
  private static final int USUAL_HEADER_BYTES = 1 << 10;
  private static final int MAX_HEADER_BYTES = 16 << 20;
  private static final int MAX_COPIED_LEVELS = 64 << 10;
  private static final String DAMAGED = "a page header is damaged";

  private final FileColumn column;
  private final Levels highest;
  private final CompressionCodec codec;
  private final ChunkInput input;
  private final Supplier<Buffer> decompressed;
  private final Supplier<Buffer> transcoded;
  private final Buffer dictionaryText;

  /** The header of the page whose body the input stands at. */
  private PageHeader header = new PageHeader();

  private @Nullable PageDictionary dictionary;

  /**
   * Each supplier may give the same buffer every time, if no page outlives the next.
   *
   * @param dictionaryText one that is {@linkplain Buffer#neverOverwritten never overwritten}
   */
  public PageReader(
      FileColumn column,
      Levels highest,
      CompressionCodec codec,
      ChunkInput input,
      Supplier<Buffer> decompressed,
      Supplier<Buffer> transcoded,
      Buffer dictionaryText) {
    this.dictionaryText = dictionaryText;
    this.column = column;
    this.highest = highest;
    this.codec = codec;
    this.input = input;
    this.decompressed = decompressed;
    this.transcoded = transcoded;
  }

  @Override
  int advance() {
    while (true) {
      input.skip(header.getCompressed_page_size());
      require(input.remaining() > 0, "a column has fewer values than its row group has rows");
      header = readHeader();
      int rows = 0;
      if (header.getType() == PageType.DICTIONARY_PAGE) {
        readDictionary();
      } else if (header.getType() == PageType.DATA_PAGE) {
        rows = required(header.getData_page_header()).getNum_values();
      } else if (header.getType() == PageType.DATA_PAGE_V2) {
        rows = required(header.getData_page_header_v2()).getNum_values();
      }
      require(rows >= 0, DAMAGED);
      if (rows > 0) {
        return rows;
      }
    }
  }

  /** A header does not say how long it is, and its statistics can be long. */
  private PageHeader readHeader() {
    long most = Math.min(input.remaining(), MAX_HEADER_BYTES);
    for (long guess = USUAL_HEADER_BYTES; ; guess *= 16) {
      Bytes bytes = input.peek(Math.min(guess, most));
      int length = (int) Math.min(bytes.length(), most);
      try {
        PageHeader next = new PageHeader();
        input.skip(Thrift.read(next, bytes.array(), bytes.start(), length));
        return next;
      } catch (MalformedException e) {
        require(length < most, DAMAGED);
      }
    }
  }

  private void readDictionary() {
    require(dictionary == null, DAMAGED);
    int size = required(header.getDictionary_page_header()).getNum_values();
    if (size != 0) {
      Bytes plain =
          column.type().bytes()
              ? keptBody()
              : decompress(body(false), header.getUncompressed_page_size());
      dictionary = PageDictionary.decode(column, plain, size, dictionaryText);
    }
  }

  /** The page, in a reserved array of its own. It may be too large to be held twice. */
  private Bytes keptBody() {
    Bytes stored = body(false);
    if (codec != CompressionCodec.UNCOMPRESSED) {
      return Decompressor.decompress(
          codec, stored, header.getUncompressed_page_size(), dictionaryText);
    }
    byte[] copy = dictionaryText.ensure(stored.length());
    System.arraycopy(stored.array(), stored.start(), copy, 0, stored.length());
    return new Bytes(copy, 0, stored.length());
  }

  @Override
  PageDictionary dictionary() {
    if (dictionary == null) {
      throw new MalformedException("a page refers to a dictionary that is not there");
    }
    return dictionary;
  }

  @Nullable PageDictionary dictionaryIfAny() {
    return dictionary;
  }

  @Override
  Page load() {
    return header.getType() == PageType.DATA_PAGE
        ? loadV1(required(header.getData_page_header()))
        : loadV2(required(header.getData_page_header_v2()));
  }

  private Page loadV1(DataPageHeader about) {
    Bytes values =
        decompress(
            body(codec == CompressionCodec.UNCOMPRESSED), header.getUncompressed_page_size());
    Bytes repetitions = Bytes.EMPTY;
    if (highest.repetition() > 0) {
      repetitions = levelsAt(values, about.getRepetition_level_encoding());
      values = values.after(Integer.BYTES + repetitions.length());
    }
    Bytes levels = Bytes.EMPTY;
    if (highest.definition() > 0) {
      levels = levelsAt(values, about.getDefinition_level_encoding());
      values = values.after(Integer.BYTES + levels.length());
    }
    return page(about.getNum_values(), required(about.getEncoding()), repetitions, levels, values);
  }

  private static Bytes levelsAt(Bytes rest, @Nullable Encoding encoding) {
    if (encoding != Encoding.RLE) {
      throw new MalformedException(
          ErrorCode.NOT_SUPPORTED, "its nulls have an obsolete encoding. Write the file again");
    }
    return rest.lengthPrefixed();
  }

  private Page loadV2(DataPageHeaderV2 about) {
    boolean lasting =
        codec == CompressionCodec.UNCOMPRESSED
            || !about.isIs_compressed()
            || Math.max(
                    about.getRepetition_levels_byte_length(),
                    about.getDefinition_levels_byte_length())
                > MAX_COPIED_LEVELS;
    Bytes body = body(lasting);
    Bytes repetitions = body.first(about.getRepetition_levels_byte_length());
    Bytes rest = body.after(repetitions.length());
    Bytes levels = rest.first(about.getDefinition_levels_byte_length());
    Bytes values = rest.after(levels.length());
    if (about.isIs_compressed()) {
      int levelBytes = body.length() - values.length();
      values = decompress(values, header.getUncompressed_page_size() - levelBytes);
    }
    return page(
        about.getNum_values(),
        required(about.getEncoding()),
        highest.repetition() == 0 ? Bytes.EMPTY : lasting ? repetitions : repetitions.copy(),
        lasting ? levels : levels.copy(),
        values);
  }

  private Page page(int rows, Encoding encoding, Bytes repetitions, Bytes levels, Bytes values) {
    if (encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY) {
      return new Page(rows, repetitions, levels, values, true);
    }
    Bytes plain = Transcoder.toPlain(encoding, values, rows, column, transcoded.get());
    return new Page(rows, repetitions, levels, plain, false);
  }

  /** The stored page. Unless it must last until the next, it is good only for copying at once. */
  private Bytes body(boolean lasting) {
    int size = header.getCompressed_page_size();
    Bytes body = (lasting ? input.peek(size) : input.borrow(size)).first(size);
    if (header.isSetCrc()) {
      CRC32 checksum = new CRC32();
      checksum.update(body.array(), body.start(), size);
      require((int) checksum.getValue() == header.getCrc(), "a page fails its checksum");
    }
    return body;
  }

  private Bytes decompress(Bytes stored, int size) {
    return Decompressor.decompress(codec, stored, size, decompressed.get());
  }
}
