package dev.daybreak.storage.parquet;

import static dev.daybreak.storage.parquet.page.Thrift.required;
import static dev.daybreak.storage.source.MalformedException.require;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.PinnedFile;
import dev.daybreak.storage.parquet.page.Buffer;
import dev.daybreak.storage.parquet.page.Bytes;
import dev.daybreak.storage.parquet.page.ChunkStatistics;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.StatisticsTrust;
import dev.daybreak.storage.parquet.page.Storage;
import dev.daybreak.storage.parquet.page.Thrift;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.LittleEndian;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.source.ReadBudget;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.Versions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/** Reads and checks the footer of one file, usually in one request. */
final class FooterReader {
  private static final int TAIL_BYTES = 16 << 10;

  /** A file this small is read whole with its footer. */
  private static final int SMALL_FILE_BYTES = 64 << 10;

  /** Of a footer that is fetched for another process. */
  private static final int MAX_FETCHED_BYTES = 64 << 10;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A parsed footer takes over ten times its bytes, which no reservation counts. */
  private static final long MAX_HELD_BYTES = Math.min(4 << 20, HEAP_BYTES / 256);

  /**
   * Of the bytes of footers, from before they are read until they are parsed. Usual ones are not
   * counted, so they never wait for a slow prefix: a thousand threads can each hold one.
   */
  private static final ReadBudget FETCHED = new ReadBudget(HEAP_BYTES / 8, HEAP_BYTES / 16_384);

  /** Of footers that are being parsed. None waits for the store meanwhile. */
  private static final ReadBudget PARSING = new ReadBudget(4 * MAX_HELD_BYTES, TAIL_BYTES);

  private static final int MAGIC_BYTES = 4;
  private static final int TRAILER_BYTES = Integer.BYTES + MAGIC_BYTES;
  private static final long MAX_GROUP_ROWS = 1L << 32;
  private static final long MAX_ENTRIES = 1L << 40;
  private static final int MAX_DICTIONARY_HEADER_BYTES = 100;

  /** Before 1.2.9 it left a dictionary page's header out of its chunk's size: PARQUET-816. */
  private static final Pattern EARLY_PARQUET_MR =
      Pattern.compile("parquet-mr(?! version (?!0\\.|1\\.[01]\\.|1\\.2\\.[0-8]\\b)\\d).*");

  private static final String WITHIN = "\0";
  static final String DAMAGED = "its Parquet footer is damaged";
  private static final Footer.Chunk NOT_READ =
      new Footer.Chunk(0, 0, 0, CompressionCodec.UNCOMPRESSED, Bounds.UNKNOWN, 0);

  private final FileMetaData metadata;
  private final long fileSize;
  private final boolean understatesChunks;
  private final WriterMarks marks;
  private final StatisticsTrust trust;
  private final List<FileColumn> columns = new ArrayList<>();

  /** For each top-level column, the position of its first leaf among a row group's chunks. */
  private final List<Integer> firstLeaves = new ArrayList<>();

  private final Map<Integer, FileField.Group> nested = new HashMap<>();
  private final List<SchemaElement> leaves = new ArrayList<>();

  private FooterReader(FileMetaData metadata, long fileSize) {
    this.metadata = metadata;
    this.fileSize = fileSize;
    String writer = String.valueOf(metadata.getCreated_by());
    understatesChunks = EARLY_PARQUET_MR.matcher(writer).matches();
    marks = new WriterMarks(metadata);
    trust = StatisticsTrust.of(writer);
  }

  static Footer read(ObjectStore store, PinnedFile file) {
    return read(store, file, new byte[0]);
  }

  /** Takes the file's last bytes, and reads any that it needs beyond them. */
  static Footer read(ObjectStore store, PinnedFile file, byte[] known) {
    return located(store, file, () -> parse(store, file, known));
  }

  /** The file from the start of its footer on; nothing if that is long. */
  static byte[] fetch(ObjectStore store, PinnedFile file) {
    Bytes tail = tail(store, file, (int) Math.min(file.size(), TAIL_BYTES));
    long length = (long) footerLength(tail, file.size()) + TRAILER_BYTES;
    if (length > MAX_FETCHED_BYTES) {
      return new byte[0];
    }
    if (length > tail.length()) {
      tail = tail(store, file, (int) length);
    }
    return Arrays.copyOfRange(tail.array(), tail.end() - (int) length, tail.end());
  }

  private static Footer parse(ObjectStore store, PinnedFile file, byte[] known) {
    require(
        file.size() >= MAGIC_BYTES + TRAILER_BYTES,
        "it is too short to be a Parquet file. If it is none, declare the format");
    Bytes tail =
        known.length >= TRAILER_BYTES
            ? new Bytes(Arrays.copyOf(known, known.length + Buffer.PADDING), 0, known.length)
            : tail(store, file, file.size() <= SMALL_FILE_BYTES ? (int) file.size() : TAIL_BYTES);
    int length = footerLength(tail, file.size());
    try (ReadBudget.Share fetched = FETCHED.newShare();
        ReadBudget.Share parsed = PARSING.newShare()) {
      fetched.take(Math.min(length, LargeFooter.WINDOW_BYTES));
      if (length > MAX_HELD_BYTES) {
        return indexed(store, file, length);
      }
      if (length + TRAILER_BYTES > tail.length()) {
        tail = tail(store, file, length + TRAILER_BYTES);
      }
      parsed.take(length);
      return held(tail, length, file.size());
    }
  }

  private static Footer held(Bytes tail, int length, long fileSize) {
    FileMetaData metadata = new FileMetaData();
    Thrift.read(metadata, tail.array(), tail.end() - TRAILER_BYTES - length, length);
    FooterReader reader = new FooterReader(metadata, fileSize);
    reader.readColumns();
    return new Footer(
        reader.columns,
        reader.nested,
        reader.readGroups(required(metadata.getRow_groups()), 0),
        List.of(),
        tail.length() == fileSize ? tail : null,
        reader.marks.index());
  }

  private static Footer indexed(ObjectStore store, PinnedFile file, int length) {
    LargeFooter large =
        new LargeFooter(
            store,
            file,
            file.size() - TRAILER_BYTES - length,
            length,
            group -> offsetOf(group, file.size()));
    FooterReader reader = new FooterReader(large.withoutGroups(), file.size());
    reader.readColumns();
    List<Footer.Section> sections =
        large.sections().stream()
            .map(
                section ->
                    new Footer.Section(
                        section.minOffset(),
                        section.maxOffset(),
                        () ->
                            located(
                                store,
                                file,
                                () ->
                                    reader.readGroups(
                                        large.groupsOf(section), section.firstNumber()))))
            .toList();
    return new Footer(
        reader.columns, reader.nested, List.of(), sections, null, reader.marks.index());
  }

  private static <T> T located(ObjectStore store, PinnedFile file, Supplier<T> read) {
    try {
      return read.get();
    } catch (MalformedException e) {
      Versions.requireUnchanged(store, file);
      throw e.at(file.url());
    }
  }

  private static Bytes tail(ObjectStore store, PinnedFile file, int length) {
    byte[] bytes = new byte[length + Buffer.PADDING];
    store.read(file.url(), file.etag(), file.size() - length, bytes, 0, length);
    return new Bytes(bytes, 0, length);
  }

  private static int footerLength(Bytes tail, long fileSize) {
    String magic = new String(tail.array(), tail.end() - MAGIC_BYTES, MAGIC_BYTES, US_ASCII);
    if (magic.equals("PARE")) {
      throw new MalformedException(ErrorCode.NOT_SUPPORTED, "it is encrypted");
    }
    require(
        magic.equals("PAR1"),
        "it does not end as a Parquet file does. If it is not cut short, declare the format");
    int length = LittleEndian.getInt(tail.array(), tail.end() - TRAILER_BYTES);
    require(length > 0 && length <= fileSize - MAGIC_BYTES - TRAILER_BYTES, DAMAGED);
    return length;
  }

  /** The schema is a tree, listed depth first. */
  private void readColumns() {
    List<SchemaElement> schema = required(metadata.getSchema());
    require(!schema.isEmpty(), DAMAGED);
    for (int at = 1; at < schema.size(); ) {
      int first = at;
      firstLeaves.add(leaves.size());
      for (long open = 1; open > 0; open--, at++) {
        require(at < schema.size() && schema.get(at).getNum_children() >= 0, DAMAGED);
        SchemaElement element = schema.get(at);
        open += element.getNum_children();
        if (element.getNum_children() == 0 && element.isSetType()) {
          leaves.add(element);
        }
      }
      addColumn(schema.subList(first, at), firstLeaves.getLast());
    }
    require(columns.size() == schema.getFirst().getNum_children(), DAMAGED);
  }

  private void addColumn(List<SchemaElement> tree, int firstLeaf) {
    FileColumn column = columnOf(tree.getFirst(), firstLeaf);
    // What a footer says of a column by its name does not hold for a field of that name.
    if (NestedSchema.isNested(tree.getFirst())
        && !marks.hidesTypesIn(column.name())
        && NestedSchema.of(tree, (leaf, i) -> columnOf(leaf.setName(WITHIN), firstLeaf + i))
            instanceof FileField.Group group) {
      nested.put(columns.size(), group);
      column = column.withType(group.type()).withStorage(Storage.NESTED);
    }
    columns.add(column);
  }

  private FileColumn columnOf(SchemaElement element, int leaf) {
    FileColumn column = ParquetTypes.columnOf(element, marks);
    return column.storage() == Storage.STRING
            && PlainBytes.areBinary(element, leaf, metadata, marks)
        ? column.withType(Type.BINARY)
        : column;
  }

  private List<Footer.Group> readGroups(List<RowGroup> described, int firstNumber) {
    List<Footer.Group> groups = new ArrayList<>();
    for (RowGroup group : described) {
      long rows = group.getNum_rows();
      require(rows >= 0 && rows <= MAX_GROUP_ROWS, DAMAGED);
      if (rows == 0) {
        continue;
      }
      require(!leaves.isEmpty() && group.getColumnsSize() == leaves.size(), DAMAGED);
      List<Footer.Chunk> chunks = new ArrayList<>(columns.size());
      for (int i = 0; i < columns.size(); i++) {
        chunks.add(columns.get(i).storage() == Storage.UNREADABLE ? NOT_READ : readChunk(group, i));
      }
      groups.add(
          new Footer.Group(firstNumber + groups.size(), offsetOf(group, fileSize), rows, chunks));
    }
    return groups;
  }

  private Footer.Chunk readChunk(RowGroup group, int column) {
    int first = firstLeaves.get(column);
    return nested.get(column) instanceof FileField field
        ? Footer.Chunk.ofLeaves(
            field
                .leaves()
                .map(
                    leaf ->
                        readChunk(
                            group,
                            first + leaf.position(),
                            leaf.column(),
                            leaf.levels().repetition() > 0))
                .toList())
        : readChunk(group, first, columns.get(column), false);
  }

  private Footer.Chunk readChunk(RowGroup group, int leaf, FileColumn column, boolean repeated) {
    ColumnMetaData about = aboutOf(required(group.getColumns()).get(leaf));
    long start = startOf(about, fileSize);
    long length = about.getTotal_compressed_size();
    require(length > 0 && length <= fileSize - start, DAMAGED);
    length =
        understatesChunks
            ? Math.min(length + MAX_DICTIONARY_HEADER_BYTES, fileSize - start)
            : length;
    long entries = about.getNum_values();
    require(
        entries >= group.getNum_rows() && entries <= (repeated ? MAX_ENTRIES : group.getNum_rows()),
        DAMAGED);
    require(about.getType() == leaves.get(leaf).getType(), DAMAGED);
    FileColumn stored = column.withInfinities(marks.hasInfinities(column, about));
    boolean typeOrder =
        leaf < metadata.getColumn_ordersSize()
            && required(metadata.getColumn_orders()).get(leaf).isSetTYPE_ORDER();
    return new Footer.Chunk(
        start,
        length,
        Math.clamp(about.getTotal_uncompressed_size(), length, 1L << 48),
        required(about.getCodec()),
        ChunkStatistics.boundsOf(stored, about, typeOrder, trust),
        about.isSetStatistics()
            ? Math.clamp(
                required(about.getStatistics()).getDistinct_count(), 0, group.getNum_rows())
            : 0,
        stored.storage() == Storage.NULL || ChunkStatistics.claimsOnlyNulls(stored, about),
        stored.infinities(),
        entries,
        List.of());
  }

  private static ColumnMetaData aboutOf(ColumnChunk chunk) {
    if (!chunk.isSetMeta_data() || chunk.isSetCrypto_metadata() || chunk.isSetFile_path()) {
      throw new MalformedException(
          ErrorCode.NOT_SUPPORTED, "a column is encrypted, or lies in another file");
    }
    return required(chunk.getMeta_data());
  }

  private static long offsetOf(RowGroup group, long fileSize) {
    return startOf(aboutOf(required(group.getColumns()).getFirst()), fileSize);
  }

  /** Some writers give a dictionary offset of zero to mean that there is none. */
  private static long startOf(ColumnMetaData about, long fileSize) {
    long dictionary = about.getDictionary_page_offset();
    long data = about.getData_page_offset();
    long start = dictionary > 0 && (dictionary < data || data == 0) ? dictionary : data;
    require(start >= MAGIC_BYTES && start < fileSize, DAMAGED);
    return start;
  }
}
