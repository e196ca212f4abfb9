package dev.daybreak.storage.iceberg.metadata;

import com.fasterxml.jackson.core.JsonParser;
import dev.daybreak.storage.store.HeapBudget;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.io.input.ProxyInputStream;
import org.apache.iceberg.util.JsonUtil;

/** Works out what a table's metadata will take in the heap, without parsing it into that. */
public final class JsonSize {
  /** The library makes a tree of it, and then its own objects. */
  private static final int HEAP_PER_TOKEN = 64;

  private static final int HEAP_PER_BYTE = 3;

  private long heapBytes;

  private JsonSize() {}

  /** Stops as soon as there could be no room for it. */
  public static long of(InputStream json) throws IOException {
    var size = new JsonSize();
    var counted =
        new ProxyInputStream(json) {
          @Override
          protected void afterRead(int bytes) {
            size.heapBytes += (long) HEAP_PER_BYTE * Math.max(0, bytes);
            HeapBudget.OF_PROCESS.requireAtMost(size.heapBytes);
          }
        };
    try (JsonParser tokens = JsonUtil.factory().createParser(counted)) {
      while (tokens.nextToken() != null) {
        size.heapBytes += HEAP_PER_TOKEN;
      }
    }
    return size.heapBytes;
  }
}
