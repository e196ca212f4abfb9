package dev.daybreak.storage.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.daybreak.storage.iceberg.rest.RestNames;
import dev.daybreak.storage.store.Condition;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Files of URLs, one on a line. Each is named by this prefix and the digits of its content. */
public record UrlLists(StoreIo io, String prefix) {
  public void add(Collection<String> urls) {
    if (!urls.isEmpty()) {
      String lines = String.join("\n", new TreeSet<>(urls));
      io.files()
          .put(
              io.urlOf(prefix + RestNames.digitsOf(lines)),
              lines.getBytes(UTF_8),
              Condition.ALWAYS);
    }
  }

  public List<String> among(Set<String> files) {
    return files.stream().filter(url -> url.startsWith(prefix)).sorted().toList();
  }

  /** Empty if it has been deleted. */
  public Set<String> read(String list) {
    return io.files().get(io.urlOf(list)).stream()
        .flatMap(file -> new String(file.bytes(), UTF_8).lines())
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
