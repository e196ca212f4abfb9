package dev.daybreak.storage.parquet.page;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.storage.source.GzipMembers;
import dev.daybreak.storage.source.LittleEndian;
import dev.daybreak.storage.source.MalformedException;
import dev.daybreak.storage.store.NativeCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;

/** The codecs of Parquet pages. */
final class Decompressor {
  static final String DAMAGED = "a page does not decompress to its stated size";
  private static final int HADOOP_FRAME_HEADER = 8;

  private Decompressor() {}

  static Bytes decompress(CompressionCodec codec, Bytes input, int size, Buffer buffer) {
    if (codec == CompressionCodec.UNCOMPRESSED || input.length() == 0) {
      return input;
    }
    // A few bytes must not be able to ask for a large array.
    MalformedException.require(size <= input.length() * greatestRatio(codec), DAMAGED);
    if (codec == CompressionCodec.ZSTD) {
      NativeCode.requireZstd();
    }
    byte[] out = buffer.ensure(size);
    long made;
    try {
      made =
          switch (codec) {
            case SNAPPY -> SnappyDecoder.decompress(input, out, size);
            case ZSTD ->
                Zstd.decompressByteArray(
                    out, 0, size, input.array(), input.start(), input.length());
            case GZIP -> drain(new GzipMembers(streamOf(input), 1 << 16), out, size);
            case BROTLI -> drain(new BrotliInputStream(streamOf(input)), out, size);
            case LZ4_RAW -> lz4(input, out, 0, size);
            case LZ4 -> oldLz4(input, out, size);
            case UNCOMPRESSED, LZO ->
                throw new MalformedException(
                    ErrorCode.NOT_SUPPORTED,
                    "it is compressed with %s. Write it with snappy, zstd, gzip or LZ4"
                        .formatted(codec));
          };
    } catch (IOException | ZstdException | LZ4Exception e) {
      throw new MalformedException(DAMAGED);
    }
    MalformedException.require(made == size, DAMAGED);
    return new Bytes(out, 0, size);
  }

  /** What each format's longest match, in its shortest form, can expand to. */
  private static long greatestRatio(CompressionCodec codec) {
    return switch (codec) {
      case SNAPPY -> 32;
      case LZ4, LZ4_RAW -> 256;
      case GZIP -> 1100;
      case ZSTD, UNCOMPRESSED, LZO -> 1 << 16;
      case BROTLI -> 1 << 21;
    };
  }

  private static InputStream streamOf(Bytes input) {
    return new ByteArrayInputStream(input.array(), input.start(), input.length());
  }

  private static int drain(InputStream stream, byte[] out, int size) throws IOException {
    try (stream) {
      int made = stream.readNBytes(out, 0, size);
      return stream.read() < 0 ? made : -1;
    }
  }

  private static int lz4(Bytes input, byte[] out, int at, int room) {
    return LZ4Factory.fastestInstance()
        .safeDecompressor()
        .decompress(input.array(), input.start(), input.length(), out, at, room);
  }

  /** Under this one name, Hadoop wrote frames and early Arrow a bare block. Nothing says which. */
  private static int oldLz4(Bytes input, byte[] out, int size) {
    try {
      if (hadoopLz4(input, out, size) == size) {
        return size;
      }
    } catch (MalformedException | LZ4Exception notFrames) {
      // It is a bare block, or it fails as one too.
    }
    return lz4(input, out, 0, size);
  }

  /** Hadoop frames blocks: a big-endian size, then parts that each have their compressed size. */
  private static int hadoopLz4(Bytes input, byte[] out, int size) {
    ByteCursor frames = new ByteCursor(input);
    int made = 0;
    while (frames.remaining() >= HADOOP_FRAME_HEADER) {
      int blockSize = bigEndianInt(frames);
      MalformedException.require(blockSize >= 0 && blockSize <= size - made, DAMAGED);
      for (int end = made + blockSize; made < end; ) {
        int length = bigEndianInt(frames);
        int start = frames.take(length);
        made += lz4(new Bytes(input.array(), start, start + length), out, made, end - made);
      }
    }
    return made;
  }

  private static int bigEndianInt(ByteCursor input) {
    return Integer.reverseBytes(LittleEndian.getInt(input.array(), input.take(Integer.BYTES)));
  }
}
