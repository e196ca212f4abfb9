package dev.daybreak.task.run;

import dev.daybreak.engine.block.BlockSource;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;

/** An open run file. Threads may share it, but an interrupt closes it for all of them. */
public final class RunReader implements RunBytes, AutoCloseable {
  private final RunFile run;
  private final FileChannel channel;

  RunReader(RunFile run, FileChannel channel) {
    this.run = run;
    this.channel = channel;
  }

  /** The blocks of a range of buckets, in order of bucket. It makes no system call until read. */
  public BlockSource blocks(int fromBucket, int toBucket) {
    return new RunBlocks(List.of(part(fromBucket, toBucket)));
  }

  /** A range of buckets, for a {@link RunBlocks} that reads several runs in turn. */
  public RunBlocks.Part part(int fromBucket, int toBucket) {
    return new RunBlocks.Part(run.path(), run.index(), this, fromBucket, toBucket);
  }

  @Override
  public void read(long offset, byte[] into, int length) throws IOException {
    readFully(channel, offset, ByteBuffer.wrap(into, 0, length));
  }

  /** Fills the rest of a buffer from a place in a file. */
  public static void readFully(FileChannel channel, long offset, ByteBuffer into)
      throws IOException {
    for (long at = offset; into.hasRemaining(); ) {
      int count = channel.read(into, at);
      if (count < 0) {
        throw new EOFException("the file ends before byte " + at);
      }
      at += count;
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
