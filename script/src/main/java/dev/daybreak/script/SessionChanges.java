package dev.daybreak.script;

import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Nodes;
import dev.daybreak.script.SessionState.Definition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a call has done to its session. A part is the schema, or one setting, variable, view or
 * function, as in {@code variable top}.
 *
 * @param touched the parts that the call has set
 * @param kept the parts that later calls have set, whose values stay
 */
public record SessionChanges(SessionState after, Set<String> touched, Set<String> kept) {
  public static final String SCHEMA = "schema";
  static final String SETTING = "setting ";
  public static final String ALL_SETTINGS = "settings";
  static final String VARIABLE = "variable ";

  static String partOf(SessionState.Kind kind, String name) {
    return NameCase.fold(kind + " " + name);
  }

  /** Makes the same changes to a session that has moved on, and leaves the rest of it alone. */
  public SessionState applyTo(SessionState current) {
    SessionState merged = takes(SCHEMA) ? current.using(after.namespace()) : current;
    for (String name : taken(SETTING, current.settings(), after.settings())) {
      merged = merged.withSetting(name, after.settings().get(name));
    }
    for (String name :
        Nodes.concat(
            taken(VARIABLE, current.variables(), after.variables()),
            taken(VARIABLE, current.marks(), after.marks()))) {
      merged = merged.withVariable(name, after.variables().get(name), after.marks().get(name));
    }
    for (Definition old : current.definitions()) {
      if (takes(partOf(old.kind(), old.name()))) {
        merged = merged.without(old.kind(), old.name());
      }
    }
    for (Definition definition : after.definitions()) {
      if (takes(partOf(definition.kind(), definition.name()))) {
        merged = merged.with(definition);
      }
    }
    return merged;
  }

  private boolean takes(String part) {
    return covers(touched, part) && !covers(kept, part);
  }

  private static boolean covers(Set<String> parts, String part) {
    return parts.contains(part) || (part.startsWith(SETTING) && parts.contains(ALL_SETTINGS));
  }

  private <V> List<String> taken(String kind, Map<String, V> from, Map<String, V> to) {
    return Stream.concat(from.keySet().stream(), to.keySet().stream())
        .distinct()
        .filter(name -> takes(kind + name) && !Objects.equals(from.get(name), to.get(name)))
        .toList();
  }
}
