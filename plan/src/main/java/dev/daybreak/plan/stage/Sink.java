package dev.daybreak.plan.stage;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.OutputFormat;
import dev.daybreak.plan.SortKey;
import dev.daybreak.plan.Symbol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a stage's rows go. A row's bucket depends on the row alone. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Sink {
  int buckets();

  /**
   * By the top bits of the keys' hash, so bucket b of n is the same share of all keys in every
   * stage.
   *
   * @param buckets a power of two
   * @param samples about how many values of the sampled columns each task reports
   */
  record Hash(List<Symbol> keys, int buckets, List<Symbol> sampled, int samples) implements Sink {
    public Hash(List<Symbol> keys, int buckets) {
      this(keys, buckets, List.of(), 0);
    }
  }

  /**
   * By order: a row's bucket is the number of bounds that are not after it.
   *
   * @param bounds ascending values of the order's keys
   */
  record Range(List<SortKey> order, List<List<Literal>> bounds) implements Sink {
    @Override
    public int buckets() {
      return bounds.size() + 1;
    }
  }

  /** To one bucket. Each task reports about {@code samples} values of the sampled columns. */
  record Single(List<Symbol> sampled, int samples) implements Sink {
    @Override
    public int buckets() {
      return 1;
    }
  }

  /** Sorted rows, encoded as chunks of the output. The result of a split is its size. */
  record Encode(Layout layout) implements Sink {
    public static final int CHUNKS = 0;
    public static final int METADATA = 1;

    @Override
    public int buckets() {
      return 2;
    }
  }

  /**
   * Split i uploads part i + 1 of the output, and its result has the part's ETag. Its run is empty.
   *
   * @param encoded whether the input is what an {@link Encode} stage wrote, or else sorted rows
   * @param target null until the commit protocol has opened an upload
   */
  record Upload(Layout layout, boolean encoded, @Nullable Target target) implements Sink {
    @Override
    public int buckets() {
      return 1;
    }
  }

  /** The output's format and columns. */
  record Layout(OutputFormat format, List<Symbol> columns, List<Field> fields) {}

  /** An open multipart upload. */
  record Target(String url, String uploadId) {}
}
