package dev.daybreak.storage.table;

import dev.daybreak.plan.table.PinnedFile;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Other machines, which read the footers of Parquet files for the one that pins their table. */
public interface FooterFetcher {
  FooterFetcher NONE = _ -> Optional.empty();

  /**
   * Empty if nobody can be asked just now. The answer may never come. It has the last bytes of each
   * file, in order, which are none for one that was not read. A short answer lacks the rest.
   */
  Optional<CompletableFuture<List<byte[]>>> tryFetch(List<PinnedFile> files);

  /** How long an answer that is asked for now is worth waiting for. */
  default Duration patience() {
    return Duration.ofSeconds(1);
  }
}
