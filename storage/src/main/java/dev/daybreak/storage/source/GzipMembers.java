package dev.daybreak.storage.source;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;

/**
 * Unzips any number of members. The JDK goes on to the next one by calling {@code read} again, so a
 * long run of empty members would overflow the stack.
 */
public class GzipMembers extends GZIPInputStream {
  private boolean reading;

  public GzipMembers(InputStream packed, int bufferBytes) throws IOException {
    super(packed, bufferBytes);
  }

  @Override
  public int read(byte[] into, int at, int length) throws IOException {
    if (reading) {
      return 0; // The loop below reads the next member.
    }
    reading = true;
    try {
      int count;
      do {
        count = super.read(into, at, length);
      } while (count == 0 && length > 0);
      return count;
    } finally {
      reading = false;
    }
  }
}
