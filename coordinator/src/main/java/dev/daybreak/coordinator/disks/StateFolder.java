package dev.daybreak.coordinator.disks;

import dev.daybreak.storage.store.StoreException;
import java.util.function.Supplier;

/**
 * The pool's own folder in the store. A refusal there is no job's fault.
 *
 * @param mountCheck throws {@link StoreException} while it is not mounted
 */
public record StateFolder(String url, Runnable mountCheck) {
  public <T> T call(Supplier<T> call) {
    try {
      mountCheck.run();
      T result = call.get();
      mountCheck.run();
      return result;
    } catch (StoreException e) {
      throw e.kind() != StoreException.Kind.REFUSED
          ? e
          : new StoreException(
              StoreException.Kind.TRY_AGAIN,
              "The leader cannot use the state store. " + e.getMessage(),
              e);
    }
  }
}
