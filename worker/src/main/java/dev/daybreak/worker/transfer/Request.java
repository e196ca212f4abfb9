package dev.daybreak.worker.transfer;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.daybreak.protocol.Peer;
import dev.daybreak.protocol.Range;
import dev.daybreak.protocol.RunId;
import dev.daybreak.protocol.StageId;
import java.util.List;

/** What one worker asks another. A connection's requests are answered in order. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface Request {
  StageId stage();

  /** Answered by {@link Reply.Runs}. */
  record ListRuns(StageId stage) implements Request {}

  /**
   * The same, with some buckets of the receiver's sole runs among these splits. Answered by {@link
   * Reply.Blocks} with a listing, or by {@link Reply.Runs} if there are none, or too much.
   *
   * @param had the runs to leave out
   */
  record ListWithBlocks(
      StageId stage, int fromBucket, int toBucket, Range splits, int mostBytes, List<Range> had)
      implements Request {}

  /** Some buckets of some runs. Answered by {@link Reply.Blocks}. */
  record Buckets(StageId stage, int fromBucket, int toBucket, List<Range> ranges)
      implements Request {
    static Buckets allOf(RunId run) {
      return new Buckets(run.stage(), 0, Integer.MAX_VALUE, List.of(run.range()));
    }
  }

  /** The same, by one of many that want them. It may be answered by {@link Reply.AskPeer}. */
  record Broadcast(Buckets buckets, Peer asker) implements Request {
    @Override
    public StageId stage() {
      return buckets.stage;
    }
  }

  /**
   * A broadcast that the receiver has itself fetched. It is answered by {@link Reply.NotYet} while
   * that is under way, and with no runs if it never was.
   */
  record Relayed(Buckets buckets) implements Request {
    @Override
    public StageId stage() {
      return buckets.stage;
    }
  }

  /** Answered by {@link Reply.Summary}, or {@link Reply.NotYet} if that cannot be had quickly. */
  record Summarize(StageId stage, List<Range> ranges, int samples) implements Request {}

  /** Answered by {@link Reply.Probe}. */
  record Probe(StageId stage) implements Request {}

  /** A whole run. Answered by {@link Reply.Blocks} with its label. */
  record Copy(RunId run) implements Request {
    @Override
    public StageId stage() {
      return run.stage();
    }
  }
}
