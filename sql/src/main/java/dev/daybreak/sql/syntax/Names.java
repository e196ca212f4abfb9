package dev.daybreak.sql.syntax;

import dev.daybreak.plan.NameCase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Names match without regard to case, quoted or not. */
public final class Names {
  private Names() {}

  /** The form under which equal names are equal strings. */
  public static String fold(String name) {
    return NameCase.fold(name);
  }

  /** The names, with a suffix on each that repeats an earlier one: a, a_1, a_2. */
  public static List<String> distinct(List<String> names) {
    return distinct(names, Set.of());
  }

  /** The same, but no suffix takes the name of a later column: a, a_2, a_1. */
  public static List<String> distinctBesideOwn(List<String> names) {
    return distinct(names, names.stream().map(Names::fold).collect(Collectors.toSet()));
  }

  private static List<String> distinct(List<String> names, Set<String> reserved) {
    Set<String> taken = new HashSet<>();
    Map<String, Integer> repeats = new HashMap<>();
    List<String> result = new ArrayList<>();
    for (String name : names) {
      String candidate = name;
      while ((!candidate.equals(name) && reserved.contains(fold(candidate)))
          || !taken.add(fold(candidate))) {
        candidate = name + "_" + repeats.merge(fold(name), 1, Integer::sum);
      }
      result.add(candidate);
    }
    return result;
  }
}
