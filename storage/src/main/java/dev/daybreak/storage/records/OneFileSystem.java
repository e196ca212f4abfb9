package dev.daybreak.storage.records;

import dev.daybreak.storage.source.PinnedInput;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.FilterFileSystem;
import org.apache.hadoop.fs.Path;

/** ORC's library reads through Hadoop's file systems. Told a file's size, it only opens it. */
final class OneFileSystem extends FilterFileSystem {
  static final Path PATH = new Path("pinned:/file");

  private final PinnedInput input;

  OneFileSystem(PinnedInput input) {
    this.input = input;
  }

  @Override
  public FSDataInputStream open(Path path) {
    return new FSDataInputStream(
        new FSInputStream() {
          @Override
          public void seek(long offset) {
            input.seek(offset);
          }

          @Override
          public long getPos() {
            return input.position();
          }

          @Override
          public boolean seekToNewSource(long offset) {
            return false;
          }

          @Override
          public int read() {
            return input.read();
          }

          @Override
          public int read(byte[] into, int at, int length) {
            return input.read(into, at, length);
          }

          @Override
          public int read(long offset, byte[] into, int at, int length) {
            input.readAt(offset, into, at, length);
            return length;
          }
        });
  }
}
