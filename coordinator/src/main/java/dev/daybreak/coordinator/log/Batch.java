package dev.daybreak.coordinator.log;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.wire.Codec;
import java.util.List;
import tools.jackson.core.JacksonException;

/**
 * One entry of the Raft log.
 *
 * @param epoch of the leader that decided on these changes, and may alone append them
 */
public record Batch(long epoch, List<Change> changes) {
  /** Ratis refuses an entry over 4 MiB. */
  private static final int MAX_BYTES = 3 << 20;

  /** Refuses changes that the log could not take as one entry, or could not read back. */
  public static void requireLoggable(List<Change> changes) {
    try {
      byte[] bytes = Codec.encode(new Batch(0, changes));
      if (bytes.length > MAX_BYTES) {
        throw new JobException(
            ErrorCode.LIMIT_EXCEEDED,
            "The request takes %d bytes in the log, and the limit is %d. Shorten it."
                .formatted(bytes.length, MAX_BYTES));
      }
      var _ = Codec.decode(bytes, Batch.class);
    } catch (JacksonException e) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT,
          "The log cannot hold this request: " + e.getOriginalMessage(),
          e);
    }
  }
}
