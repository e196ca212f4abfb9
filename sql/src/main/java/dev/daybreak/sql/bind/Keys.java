package dev.daybreak.sql.bind;

import dev.daybreak.plan.Expr;
import dev.daybreak.sql.scalar.Literals;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The keys of a GROUP BY, and what stands for each in the expressions over its groups.
 *
 * <p>Invariant: among several grouping sets, each key has a symbol of its own. Keys of equal value
 * are null in different sets, so a value cannot stand for them.
 */
final class Keys {
  static final Keys NONE = new Keys(List.of(Set.of()));

  /**
   * @param shape as {@link Shapes} gives it
   * @param output the place of the output column that it is, or -1
   */
  record Key(int shape, int output, Expr value) {}

  private final List<Set<Expr>> sets;
  private final Map<Expr, Expr> values = new LinkedHashMap<>();
  private final Map<Integer, Expr> byShape = new HashMap<>();
  private final Map<Integer, Expr> byOutput = new HashMap<>();

  private Keys(List<Set<Expr>> sets) {
    this.sets = sets;
  }

  static Keys of(List<Set<Key>> sets, Context context) {
    Map<Key, Expr> standIns = new LinkedHashMap<>();
    for (Set<Key> set : sets) {
      for (Key key : set) {
        standIns.computeIfAbsent(
            key, _ -> sets.size() == 1 ? key.value : context.symbolLike(key.value));
      }
    }
    Keys keys =
        new Keys(
            sets.stream()
                .<Set<Expr>>map(
                    set ->
                        set.stream()
                            .map(key -> Objects.requireNonNull(standIns.get(key)))
                            .collect(Collectors.toCollection(LinkedHashSet::new)))
                .toList());
    standIns.forEach(
        (key, standIn) -> {
          keys.values.put(standIn, key.value);
          keys.byShape.putIfAbsent(key.shape, standIn);
          keys.byOutput.put(key.output, standIn);
        });
    return keys;
  }

  /** In terms of what stands for the keys. */
  List<Set<Expr>> sets() {
    return sets;
  }

  List<Expr> standIns() {
    return List.copyOf(values.keySet());
  }

  /** Each key's value in a row, in the order of {@link #standIns}. */
  List<Expr> values() {
    return List.copyOf(values.values());
  }

  boolean isEmpty() {
    return values.isEmpty();
  }

  Optional<Expr> withShape(int shape) {
    return Optional.ofNullable(byShape.get(shape));
  }

  Optional<Expr> ofOutput(int output) {
    return Optional.ofNullable(byOutput.get(output));
  }

  /** The same value, but a key that is an untyped null is one in every group. */
  Expr keepingNullUntyped(Expr value) {
    return sets.size() > 1 && values.get(value) instanceof Expr own && Literals.isUntypedNull(own)
        ? own
        : value;
  }
}
