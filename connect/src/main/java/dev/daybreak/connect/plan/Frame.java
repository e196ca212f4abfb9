package dev.daybreak.connect.plan;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Frames;
import dev.daybreak.sql.syntax.OrderItem;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.SqlText;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.RelationCommon;
import org.jspecify.annotations.Nullable;

/** A DataFrame that has been bound. */
final class Frame {
  final Frames.Rows rows;
  final List<Attribute> columns;

  /** Whether it comes from local rows alone, and so is worth keeping in order at any cost. */
  final boolean local;

  private final Trees tree;
  private final int serial;
  private final Map<List<Object>, Integer> numbers = new HashMap<>();
  private @Nullable List<Field> fields;
  private @Nullable Long planId;
  private List<Frame> inputs = List.of();

  Frame(Frames.Rows rows, List<Attribute> columns, boolean local, Trees tree) {
    this.rows = rows;
    this.columns = columns;
    this.local = local;
    this.tree = tree;
    serial = tree.serial();
  }

  /** All columns of the rows are new. */
  static Frame of(Frames.Rows rows, boolean local, Trees tree) {
    List<Field> fields = rows.fields();
    return new Frame(
        rows,
        IntStream.range(0, fields.size())
            .mapToObj(i -> Attribute.fresh(i, fields.get(i).name(), Nulls.ANYWHERE))
            .toList(),
        local,
        tree);
  }

  Frame with(List<Attribute> others) {
    return new Frame(rows, others, local, tree);
  }

  /** See {@link Frames#asStored}. */
  Frame asStored(Frames frames) {
    return new Frame(frames.asStored(rows), columns, local, tree);
  }

  /** See {@link Frames#reading}. */
  Frame reading(Frames frames, Predicate<Attribute> read, boolean surely) {
    return new Frame(
        frames.reading(rows, shown().stream().filter(read).map(Attribute::place).toList(), surely),
        columns,
        local,
        tree);
  }

  /** The same rows, as the result of one relation of the plan. */
  Frame known(RelationCommon as, List<Frame> from) {
    Frame known = with(columns);
    known.planId = as.hasPlanId() ? as.getPlanId() : null;
    known.inputs = from;
    return known;
  }

  List<Attribute> shown() {
    return columns.stream().filter(Attribute::isShown).toList();
  }

  List<Expression> shownNames() {
    return shown().stream().<Expression>map(this::nameOf).toList();
  }

  Type typeOf(Attribute column) {
    if (fields == null) {
      fields = rows.fields();
    }
    return fields.get(column.place()).type();
  }

  /** A name that no other column in the whole plan answers to. */
  Name nameOf(Attribute column) {
    return tree.name(tableOf(column), column.name());
  }

  private String tableOf(Attribute column) {
    return "#"
        + serial
        + "_"
        + numbers.computeIfAbsent(List.of(column.place(), column.identity()), _ -> numbers.size())
        + (column.qualifier().isEmpty() ? "" : "." + column.qualifier());
  }

  Source source() {
    return source(Attribute::isShown);
  }

  /** Those that a bare name or a star finds are given by the test. */
  Source source(Predicate<Attribute> bare) {
    List<Source.Label> labels = new ArrayList<>();
    columns.forEach(
        column ->
            labels.add(
                new Source.Label(
                    column.place(),
                    tableOf(column),
                    column.name(),
                    !bare.test(column),
                    column.isShown())));
    rows.order()
        .forEach(
            key -> labels.add(new Source.Label(key.place(), keyTable(), "#" + key.place(), true)));
    return new Source.Bound(tree.at(), rows, labels);
  }

  private String keyTable() {
    return "#" + serial + "_order";
  }

  List<OrderItem> order() {
    return rows.order().stream()
        .map(
            key ->
                new OrderItem(
                    tree.name(keyTable(), "#" + key.place()), key.descending(), key.nullsFirst()))
        .toList();
  }

  /** The shown columns that are called so. One that is there twice counts once. */
  List<Attribute> called(String name) {
    Set<Object> seen = new HashSet<>();
    return columns.stream()
        .filter(column -> column.isShown() && column.isCalled(name) && seen.add(column.identity()))
        .toList();
  }

  /** The column that a whole name means, if there is just one. */
  Optional<Attribute> find(Name name) {
    List<Attribute> found =
        columns.stream()
            .filter(
                column ->
                    column.isCalled(name.last())
                        && (name.isSimple()
                            ? column.isShown()
                            : column.isIn(name.qualifier())
                                || tableOf(column).equals(name.qualifier())))
            .toList();
    return found.stream().map(Attribute::identity).distinct().count() == 1
        ? Optional.of(found.getFirst())
        : Optional.empty();
  }

  /** The one shown column that a name such as {@code t.a} means. */
  Attribute column(String name) {
    List<String> parts = Trees.partsOf(name);
    List<Attribute> found =
        called(parts.getLast()).stream()
            .filter(column -> column.partsIn(parts) == parts.size())
            .toList();
    return only(found.isEmpty() ? called(name) : found, name);
  }

  Attribute only(List<Attribute> found, String name) {
    if (found.size() != 1) {
      throw found.isEmpty()
          ? new SqlText("")
              .unknown(
                  tree.name(name), "column", name, shown().stream().map(Attribute::name).toList())
          : new JobException(
              ErrorCode.UNKNOWN_NAME,
              "\"%s\" is ambiguous. Give each DataFrame an alias, and write that before the name."
                  .formatted(name));
    }
    return found.getFirst();
  }

  /** Tells of each DataFrame with this id that it is made from, and how far below it that lies. */
  void search(long id, int depth, BiConsumer<Frame, Integer> found) {
    if (planId != null && planId == id) {
      found.accept(this, depth);
    } else {
      inputs.forEach(input -> input.search(id, depth + 1, found));
    }
  }

  /** Its own column that passes on an earlier DataFrame's. */
  Optional<Attribute> passing(Attribute earlier) {
    return columns.stream()
        .filter(column -> column.identity().equals(earlier.identity()))
        .min(Comparator.comparing(Attribute::sight));
  }
}
