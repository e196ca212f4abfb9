package dev.daybreak.coordinator.trails;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.store.StoreException;
import java.util.List;

/**
 * The folders of a REST catalog in which the pool has begun trails, each in an object of its own. A
 * later leader may come to another folder, and must still find the keys in these.
 */
record PlaceNotes(ObjectStore store, String url) {
  void add(String folder) {
    try {
      var _ = store.put(url + Stored.digest(folder), folder.getBytes(UTF_8), Condition.ALWAYS);
    } catch (StoreException e) {
      if (!e.refusesTheCall()) {
        throw e;
      }
    }
  }

  List<String> folders() {
    try {
      return store.list(url, Integer.MAX_VALUE).stream()
          .flatMap(note -> store.get(note.url()).stream())
          .map(note -> new String(note.bytes(), UTF_8))
          .toList();
    } catch (StoreException e) {
      if (!e.refusesTheCall()) {
        throw e;
      }
      return List.of();
    }
  }
}
