package dev.daybreak.script;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NameCase;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.TimeParameters;
import dev.daybreak.sql.syntax.StatementText;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that earlier statements have left for the next one. It is logged as JSON.
 *
 * @param settings what SET has given, in which parameters are not yet filled in
 * @param namespace where a bare name is looked for
 * @param variables by folded name
 * @param marks for each variable that holds text, {@linkplain TimeParameters#marksOf which} is a
 *     parameter's time
 * @param touched the {@linkplain SessionChanges parts} that a client's call has set so far, also to
 *     the values that they had; null outside such a call
 */
public record SessionState(
    Map<String, String> settings,
    String namespace,
    List<Definition> definitions,
    Map<String, Literal> variables,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<Boolean>> marks,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> touched) {
  public static final SessionState INITIAL =
      new SessionState(Map.of(), "default", List.of(), Map.of());

  /** The leader holds a session uncompressed, for each script that it is binding. */
  private static final int MAX_CHARACTERS = 16_000_000;

  @JsonCreator
  public SessionState {
    marks = requireNonNullElse(marks, Map.of());
  }

  public SessionState(
      Map<String, String> settings,
      String namespace,
      List<Definition> definitions,
      Map<String, Literal> variables) {
    this(settings, namespace, definitions, variables, Map.of(), null);
  }

  /** With other text, of the same length, in each definition. */
  public SessionState withSources(UnaryOperator<String> change) {
    return new SessionState(
        settings,
        namespace,
        definitions.stream().map(each -> each.withSource(change)).toList(),
        variables,
        marks,
        touched);
  }

  /** Views and functions may have the same names. */
  public enum Kind {
    VIEW,
    FUNCTION,
    /** A view of the catalog, for as long as it is cached. It has only a name and a cache. */
    STORED_VIEW
  }

  /**
   * A temporary view or function. The names in it are looked up at each use, under the settings and
   * the namespace that held where it was defined.
   *
   * @param name folded
   * @param source the statement that defined it, with its variables filled in
   * @param columns the names of those that a view's stars gave then, and which it keeps
   * @param types those that a view's columns keep, if they do
   * @param tables the folded names in it that were not those of temporary views, and never will be
   * @param functions likewise
   * @param clock null unless the view is cached. Spark then keeps its rows, and so the time in them
   */
  public record Definition(
      Kind kind,
      String name,
      StatementText source,
      boolean ansi,
      String zone,
      String namespace,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> columns,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Type> types,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> tables,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> functions,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Instant clock,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ViewCache cache) {
    @JsonCreator
    public Definition {
      columns = requireNonNullElse(columns, List.of());
      types = requireNonNullElse(types, List.of());
      tables = requireNonNullElse(tables, List.of());
      functions = requireNonNullElse(functions, List.of());
    }

    /** As 0.4.0 recorded one. */
    public Definition(
        Kind kind,
        String name,
        StatementText source,
        boolean ansi,
        String zone,
        String namespace,
        List<String> columns) {
      this(
          kind, name, source, ansi, zone, namespace, columns, List.of(), List.of(), List.of(), null,
          null);
    }

    Definition cached(@Nullable Instant time, @Nullable ViewCache other) {
      return new Definition(
          kind, name, source, ansi, zone, namespace, columns, types, tables, functions, time,
          other);
    }

    private Definition withSource(UnaryOperator<String> change) {
      var text = new StatementText(change.apply(source.sql()), source.line(), source.column());
      return new Definition(
          kind, name, text, ansi, zone, namespace, columns, types, tables, functions, clock, cache);
    }

    Definition uncached() {
      return cached(null, null);
    }

    /** Null empties its cache. */
    Definition holding(ViewCache.@Nullable Content content) {
      return cached(clock, cache == null ? null : cache.with(content, null));
    }

    Definition awaiting(ViewCache.@Nullable Due due) {
      return cached(clock, cache == null ? null : cache.with(cache.content(), due));
    }

    ViewCache.@Nullable Due due() {
      return cache == null ? null : cache.due();
    }

    List<String> reads() {
      return cache == null ? List.of(name) : cache.reads();
    }

    List<String> unwatched() {
      return cache == null ? List.of() : cache.unwatched();
    }

    boolean isCheckpoint() {
      return cache != null && cache.meaning().isEmpty();
    }

    ViewCache.@Nullable Content content() {
      return cache == null ? null : cache.content();
    }
  }

  /** The folders of the rows that it keeps. */
  public List<String> rowFolders() {
    return definitions.stream()
        .flatMap(view -> Stream.ofNullable(view.content()))
        .filter(content -> !content.equals(ViewCache.Content.LOST))
        .map(content -> content.rows().stored().folder())
        .toList();
  }

  public Optional<Definition> find(Kind kind, String name) {
    return definitions.stream()
        .filter(each -> each.kind == kind && NameCase.same(each.name, name))
        .findFirst();
  }

  /** Replaces any of the same kind and name. */
  public SessionState with(Definition definition) {
    SessionState others = without(definition.kind, definition.name);
    return new SessionState(
            settings,
            namespace,
            Stream.concat(others.definitions.stream(), Stream.of(definition)).toList(),
            variables,
            marks,
            others.touched)
        .grownFrom(this);
  }

  public SessionState without(Kind kind, String name) {
    List<Definition> left = new ArrayList<>(definitions);
    find(kind, name).ifPresent(left::remove);
    return new SessionState(
        settings,
        namespace,
        List.copyOf(left),
        variables,
        marks,
        touching(SessionChanges.partOf(kind, name)));
  }

  public SessionState using(String other) {
    return new SessionState(
        settings, other, definitions, variables, marks, touching(SessionChanges.SCHEMA));
  }

  /** A null value removes the setting. */
  public SessionState withSetting(String name, @Nullable String value) {
    return new SessionState(
            changed(settings, name, value),
            namespace,
            definitions,
            variables,
            marks,
            touching(SessionChanges.SETTING + name))
        .grownFrom(this);
  }

  /** Those that describe a client's connection stay. */
  public SessionState withoutSettings() {
    Map<String, String> left = new TreeMap<>(settings);
    left.keySet().removeIf(name -> !name.startsWith("daybreak."));
    return new SessionState(
        Collections.unmodifiableMap(left),
        namespace,
        definitions,
        variables,
        marks,
        touching(SessionChanges.ALL_SETTINGS));
  }

  public SessionState withTouched(@Nullable List<String> parts) {
    return new SessionState(settings, namespace, definitions, variables, marks, parts);
  }

  private @Nullable List<String> touching(String part) {
    return touched == null || touched.contains(part)
        ? touched
        : Nodes.concat(touched, List.of(part));
  }

  /** A null value drops the variable. */
  public SessionState withVariable(String name, @Nullable Literal value) {
    return withVariable(name, value, null);
  }

  SessionState withVariable(String name, @Nullable Literal value, @Nullable List<Boolean> ofText) {
    return new SessionState(
            settings,
            namespace,
            definitions,
            changed(variables, NameCase.fold(name), value),
            changed(marks, NameCase.fold(name), ofText == null || ofText.isEmpty() ? null : ofText),
            touching(SessionChanges.VARIABLE + NameCase.fold(name)))
        .grownFrom(this);
  }

  /** Refuses growth past the limit. A larger session that 0.4.0 stored can still shrink. */
  private SessionState grownFrom(SessionState before) {
    long characters = characters();
    if (characters > MAX_CHARACTERS && characters > before.characters()) {
      throw new JobException(
          ErrorCode.LIMIT_EXCEEDED,
          "A session's settings, variables, views and functions can have %d characters in all. Drop some."
              .formatted(MAX_CHARACTERS));
    }
    return this;
  }

  public long characters() {
    long sum = 0;
    for (var setting : settings.entrySet()) {
      sum += setting.getKey().length() + setting.getValue().length();
    }
    for (var variable : variables.entrySet()) {
      sum += variable.getKey().length() + Variables.lengthOf(variable.getValue());
    }
    for (Definition definition : definitions) {
      sum += definition.source.sql().length();
      if (definition.cache instanceof ViewCache cache) {
        sum += cache.reads().stream().mapToLong(String::length).sum();
        sum += cache.content() instanceof ViewCache.Content content ? content.characters() : 0;
      }
      sum += definition.columns.stream().mapToLong(String::length).sum();
      sum += definition.types.stream().mapToLong(type -> type.toString().length()).sum();
    }
    return sum;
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
