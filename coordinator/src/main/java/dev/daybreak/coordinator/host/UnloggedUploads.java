package dev.daybreak.coordinator.host;

import dev.daybreak.coordinator.leader.BlockingCall;
import dev.daybreak.coordinator.log.Batch;
import dev.daybreak.coordinator.log.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The uploads that were opened in one term, and have not been offered to the log. Thread-safe.
 *
 * <p>Invariant: an upload is either offered or aborted. An entry that Raft has been given may be
 * committed without this leader's knowing, so that upload is left to its successor.
 */
final class UnloggedUploads {
  private final Map<String, BlockingCall.Open> byId = new HashMap<>();
  private boolean over;

  /** Says whether the term is over, so that it must be aborted. */
  synchronized boolean opened(String uploadId, BlockingCall.Open open) {
    byId.put(uploadId, open);
    return over;
  }

  /** Says whether the batch may go to the log. */
  synchronized boolean offer(Batch batch) {
    if (over) {
      return false;
    }
    for (Change change : batch.changes()) {
      if (change instanceof Change.UploadOpened opened) {
        byId.remove(opened.uploadId());
      } else if (change instanceof Change.Cleaned cleaned) {
        byId.values().removeIf(open -> open.job().equals(cleaned.job()));
      }
    }
    return true;
  }

  /** Ends the term, and gives the calls that abort what is left. */
  synchronized List<BlockingCall.Clean> giveUp() {
    over = true;
    List<BlockingCall.Clean> aborts = new ArrayList<>();
    byId.forEach((uploadId, open) -> aborts.add(BlockingCall.Clean.of(open, uploadId)));
    byId.clear();
    return aborts;
  }
}
