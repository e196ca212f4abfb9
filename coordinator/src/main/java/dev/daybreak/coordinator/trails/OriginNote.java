package dev.daybreak.coordinator.trails;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import dev.daybreak.coordinator.disks.StateFolder;
import dev.daybreak.coordinator.log.Stored;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps a pool's {@link Origin} in its state, so that a backup has it. The object has a line for
 * the name, and one for each URL. An operator parts a copy from its original by leaving only a new
 * name in it.
 */
public final class OriginNote {
  private OriginNote() {}

  /**
   * Reads the note, and brings it up to date, at the first call that reaches the store.
   *
   * @param pool the name, if the state has none yet
   */
  public static Supplier<Origin> in(ObjectStore store, StateFolder state, String pool) {
    return Suppliers.memoize(() -> state.call(() -> update(store, state.url(), pool)));
  }

  private static Origin update(ObjectStore store, String state, String pool) {
    String url = state + "/pool-origin";
    List<String> lines = new ArrayList<>();
    store.get(url).ifPresent(note -> new String(note.bytes(), UTF_8).lines().forEach(lines::add));
    if (lines.isEmpty()) {
      lines.add(pool);
    }
    if (!lines.contains(state)) {
      lines.add(state);
      // Coordinators that race here write the same bytes.
      var _ = store.put(url, (String.join("\n", lines) + "\n").getBytes(UTF_8), Condition.ALWAYS);
    }
    String name = lines.getFirst();
    // It must do for the name of one folder.
    String folder = name.matches("[\\w-]{1,64}") ? name : Stored.digest(name);
    return new Origin(folder, List.copyOf(lines.subList(1, lines.size())));
  }
}
