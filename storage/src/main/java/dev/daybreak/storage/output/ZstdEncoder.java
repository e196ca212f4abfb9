package dev.daybreak.storage.output;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.store.NativeCode;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.apache.parquet.format.CompressionCodec;

/**
 * Compresses with the zstd that is bundled. Its bytes change between versions, and at levels from 5
 * up they have changed with the processor. So each process first checks what it makes of a sample.
 */
final class ZstdEncoder implements PageCodec {
  private static final int LEVEL = 1;
  private static final int SAMPLE_BYTES = 160 << 10;
  private static final long SAMPLE_CHECKSUM = 0x8748AC07L;

  /**
   * Making a context costs as much as a short page does, so those are used again. That changes no
   * byte. A long page could meet the point at which a used context renumbers its tables.
   */
  private static final int SHORT_BYTES = 1 << 20;

  private static final Queue<ZstdCompressCtx> IDLE = new ArrayBlockingQueue<>(16);

  private static volatile boolean checked;

  ZstdEncoder() {
    NativeCode.requireZstd();
    if (!checked && checksumOfSample(ZstdEncoder::append) != SAMPLE_CHECKSUM) {
      throw new JobException(
          ErrorCode.NODE_FAILED,
          """
          This machine's zstd compresses differently from Daybreak's own, so its Parquet would \
          differ from other machines'. Use the zstd-jni that came with Daybreak, or write CSV.""");
    }
    checked = true;
  }

  @Override
  public CompressionCodec name() {
    return CompressionCodec.ZSTD;
  }

  @Override
  public void compress(ByteSink input, ByteSink out) {
    append(input, out);
  }

  @Override
  public void compress(ByteSink input, int longs, ByteSink out) {
    if (!CloseLongs.compress(input, longs, out)) {
      append(input, out);
    }
  }

  private static void append(ByteSink input, ByteSink out) {
    int room = Math.toIntExact(Zstd.compressBound(input.size()));
    out.reserve(room);
    ZstdCompressCtx context = input.size() <= SHORT_BYTES ? IDLE.poll() : null;
    context = context != null ? context : new ZstdCompressCtx().setLevel(LEVEL);
    int size =
        context.compressByteArray(out.bytes(), out.size(), room, input.bytes(), 0, input.size());
    out.resize(out.size() + size);
    if (input.size() > SHORT_BYTES || !IDLE.offer(context)) {
      context.close();
    }
  }

  /** Of what a codec makes of some text. */
  static long checksumOfSample(BiConsumer<ByteSink, ByteSink> codec) {
    ByteSink sample = new ByteSink();
    for (long i = 0; sample.size() < SAMPLE_BYTES; i++) {
      byte[] digits = Long.toString(i * i * i).getBytes(StandardCharsets.US_ASCII);
      sample.write(digits, 0, digits.length);
    }
    ByteSink compressed = new ByteSink();
    codec.accept(sample, compressed);
    CRC32C checksum = new CRC32C();
    checksum.update(compressed.bytes(), 0, compressed.size());
    return checksum.getValue();
  }
}
