package dev.daybreak.worker.transfer;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import java.util.List;

/** The answer to a {@link Request}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@SuppressWarnings("ArrayRecordComponent") // These only pass through the codec.
sealed interface Reply {
  record Runs(List<Range> ranges) implements Reply {}

  /**
   * Followed, outside any frame, by the bytes of each run's blocks. A run that is left out is not
   * held here; one that has no rows in these buckets has an empty index.
   *
   * @param label empty unless a copy was asked for
   */
  record Blocks(List<Indexed> runs, byte[] label) implements Reply {}

  /** A run, and the encoded index of those of its blocks that follow. */
  record Indexed(Range range, byte[] index) {}

  record AskPeer(Peer peer) implements Reply {}

  record NotYet() implements Reply {}
}
