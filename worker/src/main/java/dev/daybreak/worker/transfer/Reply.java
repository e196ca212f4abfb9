package dev.daybreak.worker.transfer;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.daybreak.plan.stage.PackedSummary;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@SuppressWarnings("ArrayRecordComponent") // These only pass through the codec.
sealed interface Reply {
  record Runs(List<Range> ranges) implements Reply {}

  /**
   * Followed by the blocks' bytes, in pieces that each start with their length. An empty piece says
   * that the holder is waiting for its disk.
   *
   * @param absent those of the runs that were asked for which are not held here
   * @param index of the blocks that follow, encoded
   * @param runs whose each block is, encoded
   * @param label empty unless a copy was asked for
   * @param listing null if the request named the runs
   */
  record Blocks(
      List<Range> absent, byte[] index, byte[] runs, byte[] label, @Nullable Listing listing)
      implements Reply {
    Blocks with(Listing listing) {
      return new Blocks(absent, index, runs, label, listing);
    }
  }

  /** The runs that a holder has, and those of them that it chose to send. */
  record Listing(List<Range> held, List<Range> chosen) {}

  record Summary(PackedSummary summary) implements Reply {}

  /**
   * @param diskSpeed in bytes a second
   * @param busyNanos for how long the request was with the disk
   */
  record Probe(byte[] bytes, long diskSpeed, long busyNanos) implements Reply {}

  record AskPeer(Peer peer) implements Reply {}

  record NotYet() implements Reply {}
}
