package dev.daybreak.script;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.sql.syntax.StatementText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that earlier statements have left for the next one. It is logged as JSON.
 *
 * @param settings what SET has given, in which parameters are not yet filled in
 * @param namespace where a bare name is looked for
 * @param variables by folded name
 */
public record SessionState(
    Map<String, String> settings,
    String namespace,
    List<Definition> definitions,
    Map<String, Literal> variables) {
  public static final SessionState INITIAL =
      new SessionState(Map.of(), "default", List.of(), Map.of());

  /** Views and functions may have the same names. */
  public enum Kind {
    VIEW,
    FUNCTION
  }

  /**
   * A temporary view or function. The names in it are looked up at each use, under the settings and
   * the namespace that held where it was defined.
   *
   * @param name folded
   * @param source the statement that defined it, with its variables filled in
   * @param columns those that a view's stars gave then, and which it keeps; otherwise none
   */
  public record Definition(
      Kind kind,
      String name,
      StatementText source,
      boolean ansi,
      String zone,
      String namespace,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> columns) {
    public Definition {
      columns = requireNonNullElse(columns, List.of());
    }
  }

  public Optional<Definition> find(Kind kind, String name) {
    return definitions.stream()
        .filter(each -> each.kind == kind && NameCase.same(each.name, name))
        .findFirst();
  }

  /** Replaces any of the same kind and name. */
  public SessionState with(Definition definition) {
    List<Definition> others = without(definition.kind, definition.name).definitions;
    return new SessionState(
        settings,
        namespace,
        Stream.concat(others.stream(), Stream.of(definition)).toList(),
        variables);
  }

  public SessionState without(Kind kind, String name) {
    List<Definition> left = new ArrayList<>(definitions);
    find(kind, name).ifPresent(left::remove);
    return new SessionState(settings, namespace, List.copyOf(left), variables);
  }

  public SessionState using(String other) {
    return new SessionState(settings, other, definitions, variables);
  }

  /** A null value removes the setting. */
  public SessionState withSetting(String name, @Nullable String value) {
    return new SessionState(changed(settings, name, value), namespace, definitions, variables);
  }

  public SessionState withoutSettings() {
    return new SessionState(Map.of(), namespace, definitions, variables);
  }

  /** A null value drops the variable. */
  public SessionState withVariable(String name, @Nullable Literal value) {
    return new SessionState(
        settings, namespace, definitions, changed(variables, NameCase.fold(name), value));
  }

  private static <V> Map<String, V> changed(Map<String, V> map, String key, @Nullable V value) {
    Map<String, V> next = new TreeMap<>(map);
    if (value == null) {
      next.remove(key);
    } else {
      next.put(key, value);
    }
    return Collections.unmodifiableMap(next);
  }
}
