package dev.daybreak.storage.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.storage.source.BackgroundReads;
import dev.daybreak.storage.source.Partitions;
import dev.daybreak.storage.source.ReadBudget;
import dev.daybreak.storage.store.HeapBudget;
import dev.daybreak.storage.store.ObjectContent;
import dev.daybreak.storage.store.ObjectInfo;
import dev.daybreak.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Refuses the files that Databricks would not read. Its write N names them {@code tid-N}, and puts
 * {@code _started_N} and then {@code _committed_N} beside them, which lists those that it replaces.
 */
final class DatabricksCommits {
  private static final Pattern MARKER = Pattern.compile("_(started|committed)_\\d+");
  private static final Pattern WRITE = Pattern.compile("-tid-(\\d+)-");
  private static final String COMMITTED = "_committed_";

  /** A commit is read whole, into a buffer that is then copied. */
  private static final long HEAP_PER_BYTE = 2;

  private static final ReadBudget READING =
      new ReadBudget(Runtime.getRuntime().maxMemory() / 16, 1 << 20);

  private DatabricksCommits() {}

  static void refuseDeadFiles(ObjectStore store, List<String> named, List<ObjectInfo> listed) {
    Map<String, Long> sizes = new TreeMap<>();
    listed.stream()
        .filter(file -> MARKER.matcher(nameOf(file.url())).matches())
        .forEach(file -> sizes.put(file.url(), file.size()));
    Set<String> markers = sizes.keySet();
    if (markers.isEmpty()) {
      return;
    }
    named.forEach(file -> requireCommitted(file, markers));
    Set<String> files = new HashSet<>(named);
    Map<String, Set<String>> writes =
        named.stream()
            .collect(
                Collectors.groupingBy(
                    Partitions::folderOf,
                    Collectors.mapping(DatabricksCommits::writeOf, Collectors.toSet())));
    List<CompletableFuture<?>> checks = new ArrayList<>();
    for (String marker : markers) {
      // A write removes none of its own files, so a tidy folder costs no read.
      if (nameOf(marker).startsWith(COMMITTED)
          && writes.getOrDefault(Partitions.folderOf(marker), Set.of()).stream()
              .anyMatch(write -> !nameOf(marker).equals(COMMITTED + write))) {
        long bytes = HEAP_PER_BYTE * Objects.requireNonNull(sizes.get(marker));
        HeapBudget.OF_PROCESS.requireAtMost(bytes);
        checks.add(
            CompletableFuture.runAsync(
                    () -> {
                      try (ReadBudget.Share share = READING.newShare()) {
                        share.take(bytes);
                        requireNoneRemoved(store, marker, files);
                      }
                    },
                    BackgroundReads.EXECUTOR)
                .thenApply(_ -> true));
      }
    }
    checks.forEach(check -> BackgroundReads.await(check, null));
  }

  private static void requireCommitted(String file, Set<String> markers) {
    String folder = Partitions.folderOf(file);
    String write = writeOf(file);
    if (markers.contains(folder + "_started_" + write)
        && !markers.contains(folder + COMMITTED + write)) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          """
          %s is from a write of Databricks that was never committed, as it has no %s%s. Wait \
          for that write, or remove its files with VACUUM."""
              .formatted(file, COMMITTED, write));
    }
  }

  private static void requireNoneRemoved(ObjectStore store, String marker, Set<String> files) {
    // VACUUM deletes a commit after the files that it lists.
    byte[] text = store.get(marker).map(ObjectContent::bytes).orElse(new byte[0]);
    try (JsonParser json = new JsonFactory().createParser(ObjectReadContext.empty(), text)) {
      String list = "";
      for (JsonToken token; (token = json.nextToken()) != null; ) {
        if (token == JsonToken.PROPERTY_NAME) {
          list = json.currentName();
        } else if (token == JsonToken.VALUE_STRING
            && list.equals("removed")
            && files.contains(Partitions.folderOf(marker) + json.getString())) {
          throw new JobException(
              ErrorCode.BAD_DATA,
              """
              Databricks lists %s as replaced in %s, so its rows are out of date. Remove such \
              files with VACUUM."""
                  .formatted(json.getString(), marker));
        }
      }
    } catch (JacksonException e) {
      throw new JobException(
          ErrorCode.BAD_DATA,
          "Cannot read %s, which says what Databricks has replaced: it is not whole JSON."
              .formatted(marker),
          e);
    }
  }

  static boolean isOfAWrite(String url) {
    return !writeOf(url).isEmpty();
  }

  /** Empty for a file of another writer. */
  private static String writeOf(String url) {
    Matcher write = WRITE.matcher(nameOf(url));
    return write.find() ? Objects.requireNonNull(write.group(1)) : "";
  }

  private static String nameOf(String url) {
    return url.substring(url.lastIndexOf('/') + 1);
  }
}
