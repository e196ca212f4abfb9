package dev.daybreak.coordinator.leader;

import dev.daybreak.coordinator.log.Change;
import dev.daybreak.scheduler.Event;
import java.util.List;

/** What the host tells the leader. */
public sealed interface Input {
  /** A worker has connected, disconnected or sent a message. */
  record FromPool(Event event) implements Input {}

  /** A client wants these logged together. The answer is the verdict on the first. */
  record Proposed(long request, List<Change> changes, Precondition precondition) implements Input {
    public Proposed(long request, List<Change> changes) {
      this(request, changes, Precondition.NONE);
    }
  }

  record CancelAsked(long request, String job, String reason, Precondition precondition)
      implements Input {
    public CancelAsked(long request, String job, String reason) {
      this(request, job, reason, Precondition.NONE);
    }
  }

  /** The last {@link Effect.Append} is committed. If it fails, the host drops this leader. */
  record Appended() implements Input {}

  /** The witness holds the job log up to this version. */
  record Witnessed(long version) implements Input {}

  record CallDone(BlockingCall call, BlockingCall.Result result) implements Input {}

  /** The links to workers have carried so much more, both ways. */
  record Carried(long bytes) implements Input {}

  /** A submission waited so long for its turn, and then took so long to be pinned and planned. */
  record Prepared(long queueMicros, long workMicros) implements Input {}
}
