package dev.daybreak.script;

import dev.daybreak.script.SessionState.Definition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** What some statements have done to their session. */
public record SessionChanges(SessionState before, SessionState after) {
  /** Makes the same changes to a session that has moved on, and leaves the rest of it alone. */
  public SessionState applyTo(SessionState current) {
    SessionState merged =
        before.namespace().equals(after.namespace()) ? current : current.using(after.namespace());
    for (String name : changed(before.settings(), after.settings())) {
      merged = merged.withSetting(name, after.settings().get(name));
    }
    for (String name : changed(before.variables(), after.variables())) {
      merged = merged.withVariable(name, after.variables().get(name));
    }
    for (Definition old : before.definitions()) {
      if (after.find(old.kind(), old.name()).isEmpty()) {
        merged = merged.without(old.kind(), old.name());
      }
    }
    for (Definition definition : after.definitions()) {
      if (!before.definitions().contains(definition)) {
        merged = merged.with(definition);
      }
    }
    return merged;
  }

  private static <V> List<String> changed(Map<String, V> from, Map<String, V> to) {
    return Stream.concat(from.keySet().stream(), to.keySet().stream())
        .distinct()
        .filter(name -> !Objects.equals(from.get(name), to.get(name)))
        .toList();
  }
}
