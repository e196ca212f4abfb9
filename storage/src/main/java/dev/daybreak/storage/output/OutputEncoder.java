package dev.daybreak.storage.output;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.table.TableOutput;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes an output file as a header, then chunks, then a footer.
 *
 * <p>Invariant: the file's bytes depend on its rows alone. They do not depend on how rows come in
 * batches, on the columns' physical form, or on how many writers share the work.
 */
public sealed interface OutputEncoder
    permits ParquetEncoder, CsvEncoder, CompressedLines, OrcEncoder {
  /** A chunk never spans a multiple of this many rows, so writers can start at any multiple. */
  int CHUNK_ROWS = 1 << 16;

  static OutputEncoder of(OutputFormat format, List<Field> fields) {
    return switch (format) {
      case PARQUET -> new ParquetEncoder(fields);
      case SNAPPY_PARQUET -> ParquetEncoder.with(SnappyEncoder::new, fields);
      case GZIP_PARQUET -> ParquetEncoder.with(GzipEncoder::new, fields);
      case PLAIN_PARQUET -> ParquetEncoder.with(PageCodec.None::new, fields);
      case ZSTD_ORC, SNAPPY_ORC, ZLIB_ORC, PLAIN_ORC -> new OrcEncoder(fields.getFirst(), format);
      case GZIP_LINES -> lines(fields, new GzipEncoder()::compress);
      case ZSTD_LINES -> lines(fields, new ZstdEncoder()::compress);
      case BZIP2_LINES -> lines(fields, CompressedLines::bzip2);
      case DEFLATE_LINES -> lines(fields, new GzipEncoder()::zlib);
      case SNAPPY_LINES -> lines(fields, CompressedLines.inBlocks(new SnappyEncoder()::compress));
      case LZ4_LINES -> lines(fields, CompressedLines.inBlocks(CompressedLines::lz4));
      case CSV, LINES, ROWS -> new CsvEncoder(fields, format);
      case FILE_LIST -> new CsvEncoder(fields, OutputFormat.LINES);
    };
  }

  /** Of a data file of a table, whose columns have field ids. */
  static OutputEncoder of(TableOutput table) {
    return new ParquetEncoder(table);
  }

  private static OutputEncoder lines(List<Field> fields, BiConsumer<ByteSink, ByteSink> codec) {
    return new CompressedLines(new CsvEncoder(fields, OutputFormat.LINES), codec);
  }

  byte[] header();

  /** A writer of rows that start at a multiple of {@link #CHUNK_ROWS} of the whole output. */
  ChunkWriter writer(Consumer<Chunk> sink);

  /**
   * The end of a file whose chunks, of which there may be none, have this metadata. It can outgrow
   * memory, so the metadata is read in passes and the bytes come in blocks.
   */
  void footer(Supplier<Stream<byte[]>> chunkMetadata, Consumer<byte[]> blocks);

  /** A footer that is known to be small. */
  default byte[] footer(List<byte[]> chunkMetadata) {
    ByteSink all = new ByteSink();
    footer(chunkMetadata::stream, block -> all.write(block, 0, block.length));
    return all.toArray();
  }
}
