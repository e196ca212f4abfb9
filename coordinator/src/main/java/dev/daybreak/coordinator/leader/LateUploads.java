package dev.daybreak.coordinator.leader;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.daybreak.storage.iceberg.rest.LateRequests;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Remembers the keys at which an ended job's upload may yet open. The store can take that request
 * after the first sweep has deleted its mark, and MinIO lists uploads only by their exact key.
 */
final class LateUploads {
  private final Map<String, Set<String>> byJob =
      CacheBuilder.newBuilder()
          .expireAfterAccess(LateRequests.LONGEST)
          .<String, Set<String>>build()
          .asMap();

  /** The keys to sweep now, given one for each mark that is still there. */
  Set<String> keysOf(String job, boolean published, List<String> marked) {
    Set<String> doubted = byJob.computeIfAbsent(job, _ -> Sets.newConcurrentHashSet());
    Multiset<String> marks = HashMultiset.create(marked);
    // A published file's only request to open has been answered.
    marked.stream().filter(key -> !published || marks.count(key) > 1).forEach(doubted::add);
    return Sets.union(doubted, marks.elementSet());
  }
}
