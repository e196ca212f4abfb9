package dev.daybreak.coordinator;

import dev.daybreak.storage.store.ObjectStore;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Lets a test stand between a store and its callers. */
public final class FaultyStore {
  /** Decides what becomes of one call. */
  public interface Fault {
    Object call(String method, String url, Supplier<Object> real);
  }

  /** The same, for a fault that depends on more than the URL. */
  public interface FaultOfArguments {
    Object call(String method, List<Object> arguments, Supplier<Object> real);
  }

  private FaultyStore() {}

  public static ObjectStore of(ObjectStore store, Fault fault) {
    return withArguments(
        store,
        (method, arguments, real) -> fault.call(method, (String) arguments.getFirst(), real));
  }

  public static ObjectStore withArguments(ObjectStore store, FaultOfArguments fault) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) ->
                fault.call(
                    method.getName(),
                    Arrays.asList(arguments),
                    () -> {
                      try {
                        return method.invoke(store, arguments);
                      } catch (InvocationTargetException e) {
                        throw (RuntimeException) e.getCause();
                      } catch (IllegalAccessException e) {
                        throw new IllegalStateException(e);
                      }
                    }));
  }
}
