package dev.daybreak.storage.iceberg;

import dev.daybreak.plan.NameCase;
import dev.daybreak.storage.store.StoreException;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps one process from creating two spellings of a name at once, where no store's condition can.
 * So the later one sees the first. Thread-safe.
 */
public final class NewSpellings {
  private final List<String> underWay = new ArrayList<>();

  /** Runs a creation, which must first look for other spellings. */
  public void creating(String name, Runnable creation) {
    synchronized (this) {
      if (underWay.stream().anyMatch(other -> NameCase.same(name, other) && !name.equals(other))) {
        throw new StoreException(
            StoreException.Kind.TRY_AGAIN,
            "Another job is creating %s in another letter case.".formatted(name));
      }
      underWay.add(name);
    }
    try {
      creation.run();
    } finally {
      synchronized (this) {
        underWay.remove(name);
      }
    }
  }
}
