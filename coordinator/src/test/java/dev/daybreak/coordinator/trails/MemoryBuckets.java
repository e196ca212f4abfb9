package dev.daybreak.coordinator.trails;

import dev.daybreak.storage.store.ObjectInfo;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/** Buckets that hold only empty objects. */
final class MemoryBuckets {
  private final Map<String, ObjectInfo> objects = new ConcurrentSkipListMap<>();

  Object answer(String method, String url) {
    return switch (method) {
      case "put" -> objects.computeIfAbsent(url, _ -> new ObjectInfo(url, 0, "", null)).etag();
      case "head" -> Optional.ofNullable(objects.get(url));
      case "list" -> objects.values().stream().filter(each -> each.url().startsWith(url)).toList();
      default -> throw new UnsupportedOperationException(method);
    };
  }

  void clear() {
    objects.clear();
  }
}
