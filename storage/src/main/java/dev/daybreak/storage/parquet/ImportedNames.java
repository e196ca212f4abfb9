package dev.daybreak.storage.parquet;

import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.SnapshotEntry.Import;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ids of the fields of a file that has only their names.
 *
 * <p>A name may mean any field that has had it and that no other name of the file claims. If that
 * leaves several, the file's manifest entry decides. So after {@code kg} is dropped and added
 * again, an old file's entry counts the old id, and the new {@code kg} is null in it.
 */
final class ImportedNames {
  private final FieldIds ids;
  private final Import entry;

  /** By each undecided name, how the table spells it. Hive's tables have only lower case. */
  private final Map<String, List<String>> open = new LinkedHashMap<>();

  private final Map<String, Integer> decided = new HashMap<>();
  private final Set<Integer> claimed = new HashSet<>();

  /** By id, the names of the file that may or may not be that field. */
  private final Map<Integer, Set<String>> doubts = new HashMap<>();

  /**
   * Decides the names of one level of a file.
   *
   * @param constants the columns that its partition gives
   */
  ImportedNames(List<String> names, FieldIds ids, Import entry, Set<String> constants) {
    this.ids = ids;
    this.entry = entry;
    Set<String> inFile = new HashSet<>(names);
    Map<String, List<String>> otherSpellings =
        Stream.concat(ids.mapping().keySet().stream(), ids.holders().keySet().stream())
            .filter(name -> !inFile.contains(name))
            .distinct()
            .collect(Collectors.groupingBy(NameCase::fold));
    for (String name : names) {
      open.put(
          name,
          ids.holdersOf(name).isEmpty()
              ? otherSpellings.getOrDefault(NameCase.fold(name), List.of())
              : List.of(name));
    }
    boolean progress = true;
    while (progress) {
      progress =
          claim(name -> unclaimed(name).size() == 1 ? candidates(name) : List.of())
              || claim(this::candidates);
    }
    open.keySet().forEach(name -> candidates(name).forEach(id -> doubt(id, name)));
    doubtWhatTheEntryDenies(names, constants);
  }

  /** Null if the name is of no field, or in doubt. */
  @Nullable Integer idOf(String name) {
    return decided.get(name);
  }

  /** Why this field cannot be read from the file, or null if it can. */
  @Nullable String doubtAbout(int id) {
    Set<String> names = doubts.get(id);
    if (names == null) {
      return null;
    }
    Stream<String> meanings =
        doubts.keySet().stream()
            .filter(
                other -> doubts.getOrDefault(other, Set.of()).stream().anyMatch(names::contains))
            .sorted()
            .map(
                other ->
                    ids.columns().get(other) instanceof String now
                        ? '"' + now + '"'
                        : "a dropped column");
    return """
        it has no field ids, and neither its manifest nor schema.name-mapping.default shows whether \
        its "%s" is now %s. Write its rows to the table again under the right names, in place of the file"""
        .formatted(
            String.join("\" or \"", names),
            meanings.distinct().collect(Collectors.joining(" or ")));
  }

  /** Decides each name that has one choice, unless that is another name's only choice too. */
  private boolean claim(Function<String, List<Integer>> choices) {
    Map<Integer, List<String>> claims = new HashMap<>();
    for (String name : open.keySet()) {
      List<Integer> own = choices.apply(name);
      if (own.size() == 1) {
        claims.computeIfAbsent(own.getFirst(), _ -> new ArrayList<>()).add(name);
      }
    }
    claims.values().removeIf(names -> names.size() > 1);
    claims.forEach(
        (id, names) -> {
          open.remove(names.getFirst());
          decided.put(names.getFirst(), id);
        });
    return claimed.addAll(claims.keySet());
  }

  private List<Integer> unclaimed(String name) {
    return unclaimed(name, ids::holdersOf);
  }

  private List<Integer> unclaimed(String name, Function<String, List<Integer>> holders) {
    return open.getOrDefault(name, List.of()).stream()
        .flatMap(spelling -> holders.apply(spelling).stream())
        .filter(id -> !claimed.contains(id))
        .distinct()
        .toList();
  }

  /** Those that the entry counts. With no count, those that were there when the file came. */
  private List<Integer> candidates(String name) {
    List<Integer> counted = unclaimed(name).stream().filter(entry::counts).toList();
    if (!counted.isEmpty()) {
      return counted;
    }
    List<Integer> mapped = unclaimed(name, this::everMapped);
    return mapped.size() == 1
        ? mapped
        : mapped.stream()
            .filter(id -> id <= entry.lastId() || !ids.columns().containsKey(id))
            .toList();
  }

  /** A mapping that has been set back by hand rules out the later holders. */
  private List<Integer> everMapped(String name) {
    List<Integer> holders = ids.holdersOf(name);
    return ids.mapping().get(name) instanceof Integer id
        ? holders.subList(0, holders.indexOf(id) + 1)
        : List.of();
  }

  /**
   * A field that the entry counts is in the file. If no name was found for it, as after the table's
   * old schemas were removed, it may be any name whose own field has no count.
   */
  private void doubtWhatTheEntryDenies(List<String> names, Set<String> constants) {
    List<Integer> unfound =
        Stream.concat(Stream.of(Import.FORGOTTEN), ids.columns().keySet().stream())
            .filter(id -> entry.counts(id) && !claimed.contains(id) && !doubts.containsKey(id))
            .filter(id -> !constants.contains(ids.columns().getOrDefault(id, "")))
            .toList();
    for (String name : unfound.isEmpty() ? List.<String>of() : names) {
      Integer own = decided.get(name);
      if (own == null || !entry.counts(own)) {
        Stream.concat(unfound.stream(), Stream.ofNullable(own)).forEach(id -> doubt(id, name));
      }
    }
  }

  private void doubt(int id, String name) {
    doubts.computeIfAbsent(id, _ -> new TreeSet<>()).add(name);
  }
}
