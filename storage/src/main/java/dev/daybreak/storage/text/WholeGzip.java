package dev.daybreak.storage.text;

import dev.daybreak.storage.source.GzipMembers;
import java.io.IOException;
import java.util.zip.ZipException;

/**
 * Unzips a file, and fails unless its last member ends where the file does. The JDK takes a damaged
 * header of a later member for the end, which would drop the remaining rows in silence.
 */
final class WholeGzip extends GzipMembers {
  private static final int TRAILER_BYTES = 8;

  private final BlockStream stored;
  private long givenToInflater;

  WholeGzip(BlockStream stored, int bufferBytes) throws IOException {
    super(stored, bufferBytes);
    this.stored = stored;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    givenToInflater = stored.delivered();
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    int count = super.read(into, at, length);
    if (count < 0) {
      long end = givenToInflater - inf.getRemaining() + TRAILER_BYTES;
      if (end != stored.fileSize()) {
        throw new ZipException("what follows byte " + end + " is not gzip");
      }
    }
    return count;
  }
}
