package dev.daybreak.plan.table;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a table whose columns may have been renamed finds them in its files. The fields of a nested
 * column are found in the same way, by another of these.
 *
 * @param columns the name that each id has now
 * @param mapping ids by the names in files that have no ids; empty if such files are refused
 * @param holders by name, every id that has had it, the latest last. It leaves out the names of
 *     which the mapping says all
 * @param children by the id of a nested column, its fields
 * @param defaults by a column's name, its value in the files that lack it, unless that is null
 * @param integers the names of the decimal columns that were written as HUGEINT
 * @param guessed the names of the columns that have {@link GuessedTypes}
 */
public record FieldIds(
    Map<Integer, String> columns,
    Map<String, Integer> mapping,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<Integer>> holders,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, FieldIds> children,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Literal> defaults,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> integers,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> guessed) {
  public FieldIds(Map<Integer, String> columns, Map<String, Integer> mapping) {
    this(columns, mapping, Map.of(), Map.of(), Map.of(), List.of(), List.of());
  }

  /** 0.3.0 stored a name's first holder, and its later ones before the mapping's, in two maps. */
  @JsonCreator
  static FieldIds stored(
      @JsonProperty("columns") Map<Integer, String> columns,
      @JsonProperty("mapping") Map<String, Integer> mapping,
      @JsonProperty("holders") @Nullable Map<String, List<Integer>> holders,
      @JsonProperty("children") @Nullable Map<Integer, FieldIds> children,
      @JsonProperty("defaults") @Nullable Map<String, Literal> defaults,
      @JsonProperty("integers") @Nullable List<String> integers,
      @JsonProperty("guessed") @Nullable List<String> guessed,
      @JsonProperty("formerIds") @Nullable Map<String, Integer> first,
      @JsonProperty("laterIds") @Nullable Map<String, List<Integer>> later) {
    Map<String, List<Integer>> all = new TreeMap<>(requireNonNullElse(holders, Map.of()));
    if (first != null) {
      first.forEach(
          (name, id) -> {
            List<Integer> ids = new ArrayList<>(List.of(id));
            ids.addAll(later == null ? List.of() : later.getOrDefault(name, List.of()));
            Stream.ofNullable(mapping.get(name)).forEach(ids::add);
            all.put(name, ids);
          });
    }
    return new FieldIds(
        columns,
        mapping,
        all,
        requireNonNullElse(children, Map.of()),
        requireNonNullElse(defaults, Map.of()),
        requireNonNullElse(integers, List.of()),
        requireNonNullElse(guessed, List.of()));
  }

  /** A column's type with HUGEINT wherever it was written so. */
  public Type writtenType(Field column) {
    Type type = column.type();
    if (type.nested() && within(column.name()) instanceof FieldIds inner) {
      return type.holding(type.children().stream().map(inner::writtenType).toList());
    }
    return integers.contains(column.name()) ? Type.HUGEINT : type;
  }

  boolean namesAlike(FieldIds other) {
    return columns.equals(other.columns)
        && children.entrySet().stream()
            .allMatch(
                child ->
                    other.children.get(child.getKey()) instanceof FieldIds same
                        && child.getValue().namesAlike(same));
  }

  /** Those of the nested column that now has this name, or null if there is none. */
  public @Nullable FieldIds within(String name) {
    return children.entrySet().stream()
        .filter(child -> name.equals(columns.get(child.getKey())))
        .map(Map.Entry::getValue)
        .findFirst()
        .orElse(null);
  }

  /** Whether a column, and each of its parts, has the same id and name here. */
  boolean has(int id, String name, List<TableOutput.Column> parts) {
    FieldIds inner = children.get(id);
    return name.equals(columns.get(id))
        && parts.stream()
            .allMatch(part -> inner != null && inner.has(part.id(), part.name(), part.children()));
  }

  /** Every id that has had this name, dropped ones too, the latest last. */
  public List<Integer> holdersOf(String name) {
    return holders.getOrDefault(name, Stream.ofNullable(mapping.get(name)).toList());
  }
}
