package dev.daybreak.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.daybreak.storage.iceberg.Catalog;
import dev.daybreak.storage.iceberg.commit.Targets;
import dev.daybreak.storage.store.Condition;
import dev.daybreak.storage.store.ObjectStore;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KnownMetadataTest {
  @Test
  void aSecondLookIsOneListingUnlessTheVersionHasBeenReplaced(@TempDir Path scratch)
      throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.BUCKET, scratch)) {
      rig.run("CREATE TABLE lake.t (n INT)");
      List<String> calls = new ArrayList<>();
      var counted =
          (ObjectStore)
              Proxy.newProxyInstance(
                  ObjectStore.class.getClassLoader(),
                  new Class<?>[] {ObjectStore.class},
                  (_, method, args) -> {
                    calls.add(method.getName());
                    return method.invoke(rig.stores, args);
                  });
      String url = rig.catalog.locate("lake.t");
      Supplier<String> receipt =
          () -> Targets.versionAt(counted, Catalog.NONE, url, _ -> {}).receipt();
      String first = receipt.get();
      calls.clear();
      assertThat(receipt.get()).isEqualTo(first);
      assertThat(calls).containsExactly("list");

      String version = rig.folder + "/lake/t/metadata/v1.metadata.json";
      String json = new String(rig.stores.get(version).orElseThrow().bytes(), UTF_8);
      rig.stores.put(version, json.replace(first, "other").getBytes(UTF_8), Condition.ALWAYS);
      assertThat(receipt.get()).isEqualTo("other");
    }
  }

  @Test
  void aListOfSomeNamesOpensNoOtherTable(@TempDir Path scratch) throws Exception {
    try (var rig = new ScriptRig(ScriptRig.Kind.BUCKET, scratch)) {
      rig.run("CREATE TABLE lake.wanted (n INT); CREATE TABLE lake.other (n INT)");
      List<Object> urls = new CopyOnWriteArrayList<>();
      ObjectStore noting =
          Reflection.newProxy(
              ObjectStore.class,
              (_, method, args) -> {
                urls.add(args == null ? "" : args[0].toString());
                return method.invoke(rig.stores, args);
              });
      var _ = rig.bind("SHOW TABLES IN lake LIKE 'WANTED'", rig.resourcesOver(noting));
      assertThat(urls.toString()).contains("/wanted/").doesNotContain("/other/");
    }
  }
}
