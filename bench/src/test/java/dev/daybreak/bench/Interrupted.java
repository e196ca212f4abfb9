package dev.daybreak.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.reference.Reference;
import dev.daybreak.reference.ReferenceScript;
import dev.daybreak.sql.Environment;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.storage.store.ObjectStore;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs a rig's scripts so that one call of the store meets a fault. */
final class Interrupted {
  static final String COMMIT = "put .*\\.metadata\\.json";

  interface Fault {
    Object around(Callable<Object> call) throws Exception;
  }

  private Interrupted() {}

  static void run(ScriptRig rig, String script, String pattern, Fault fault) {
    run(rig, script, pattern, 1, fault);
  }

  /** The fault meets the nth call whose name and URL match. */
  static void run(ScriptRig rig, String script, String pattern, int nth, Fault fault) {
    run(rig, rig.stores, script, pattern, nth, fault);
  }

  /** The same through another store than the rig's own. */
  static void run(
      ScriptRig rig, ObjectStore inner, String script, String pattern, int nth, Fault fault) {
    var left = new AtomicInteger(nth);
    var store =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, arguments) -> {
                  Callable<Object> call = () -> method.invoke(inner, arguments);
                  try {
                    return arguments != null
                            && (method.getName() + " " + arguments[0]).matches(pattern)
                            && left.decrementAndGet() == 0
                        ? fault.around(call)
                        : call.call();
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                });
    ReferenceScript.run(
        script,
        Map.of(),
        null,
        store,
        Reference.Options.defaults()
            .withPool(1, 2, 256L << 20)
            .withCatalog(rig.catalogOver(store))
            .withEnvironment(
                new Environment(Instant.now(), ZoneOffset.UTC, Map.of(), Language.SPARK)));
    assertThat(left.get()).isNotPositive();
  }

  /** On another thread, as that of a write is bound to the folder that it judged. */
  static void aside(ScriptRig rig, String script) {
    CompletableFuture.runAsync(() -> rig.run(script), Thread::startVirtualThread).join();
  }

  /** The rival runs just before that call. */
  static Fault after(ScriptRig rig, String rival) {
    return call -> {
      aside(rig, rival);
      return call.call();
    };
  }

  /** The rival runs while that call's reply is on its way. */
  static Fault before(ScriptRig rig, String rival) {
    return call -> {
      Object reply = call.call();
      aside(rig, rival);
      return reply;
    };
  }
}
