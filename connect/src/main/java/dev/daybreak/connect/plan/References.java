package dev.daybreak.connect.plan;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Nodes;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Name;
import dev.daybreak.sql.syntax.Expression.Star;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.spark.connect.proto.Expression.UnresolvedAttribute;
import org.apache.spark.connect.proto.Expression.UnresolvedStar;
import org.jspecify.annotations.Nullable;

/** Finds the columns that a step's names and stars mean. */
final class References {
  private final Trees tree;
  private final List<Frame> inputs;
  private final boolean seesDropped;
  private final @Nullable References outer;

  /** A column of an input, and fields within it. */
  record Found(Frame input, Attribute column, List<String> fields, int depth) {
    Name name() {
      Name own = input.nameOf(column);
      return new Name(own.at(), Nodes.concat(own.parts(), fields));
    }
  }

  References(Trees tree, List<Frame> inputs, boolean seesDropped, @Nullable References outer) {
    this.tree = tree;
    this.inputs = inputs;
    this.seesDropped = seesDropped;
    this.outer = outer;
  }

  List<Frame> inputs() {
    return inputs;
  }

  /** A bare name is left to the binder, unless its columns are all one. */
  Name nameOf(UnresolvedAttribute attribute) {
    List<String> parts = Trees.partsOf(attribute.getUnparsedIdentifier());
    if (attribute.hasPlanId() && (!inputs.isEmpty() || outer != null)) {
      return inPlan(attribute)
          .map(Found::name)
          .orElseThrow(
              () ->
                  new JobException(
                      ErrorCode.UNKNOWN_NAME,
                      "The column \"%s\" is of another DataFrame, or has been dropped or replaced. Write col(\"%1$s\")."
                          .formatted(attribute.getUnparsedIdentifier())));
    }
    if (inputs.size() == 1 && parts.size() == 1) {
      Frame input = inputs.getFirst();
      List<Attribute> found = input.called(parts.getFirst());
      if (found.size() == 1
          && input.shown().stream().filter(column -> column.isCalled(parts.getFirst())).count()
              > 1) {
        return input.nameOf(found.getFirst());
      }
    }
    return new Name(tree.at(), parts);
  }

  /** As in Spark, a DataFrame that is itself an input wins over a use of it further down. */
  Optional<Found> inPlan(UnresolvedAttribute attribute) {
    List<String> parts = Trees.partsOf(attribute.getUnparsedIdentifier());
    List<Found> found = new ArrayList<>();
    for (Frame input : inputs) {
      input.search(
          attribute.getPlanId(),
          0,
          (earlier, depth) -> {
            List<Attribute> meant =
                earlier.columns.stream()
                    .filter(column -> column.partsIn(parts) > (column.isShown() ? 0 : 1))
                    .toList();
            int length = meant.stream().mapToInt(column -> column.partsIn(parts)).max().orElse(0);
            Set<Object> seen = new HashSet<>();
            Attribute column =
                earlier.only(
                    meant.stream()
                        .filter(each -> each.partsIn(parts) == length && seen.add(each.identity()))
                        .toList(),
                    attribute.getUnparsedIdentifier());
            input
                .passing(column)
                .filter(own -> seesDropped || own.sight() != Attribute.Sight.DROPPED)
                .ifPresent(
                    own ->
                        found.add(
                            new Found(input, own, parts.subList(length, parts.size()), depth)));
          });
    }
    found.sort(Comparator.comparingInt(Found::depth));
    if (found.size() > 1 && (found.getFirst().depth > 0 || found.get(1).depth == 0)) {
      throw new JobException(
          ErrorCode.UNKNOWN_NAME,
          "\"%s\" is ambiguous, since its DataFrame is joined to itself. Give each side an alias."
              .formatted(attribute.getUnparsedIdentifier()));
    }
    return found.isEmpty() && outer != null ? outer.inPlan(attribute) : found.stream().findFirst();
  }

  /** The columns or fields that a star stands for. */
  List<Expression> expand(UnresolvedStar star) {
    if (inputs.isEmpty()) {
      return List.of(tree.star());
    }
    List<Expression> names = new ArrayList<>();
    if (star.hasUnparsedTarget()) {
      List<String> owner = Trees.partsOf(star.getUnparsedTarget().replaceFirst("\\.\\*$", ""));
      for (Frame input : inputs) {
        input.columns.stream()
            .filter(
                column ->
                    column.sight() != Attribute.Sight.DROPPED
                        && column.isIn(String.join(".", owner)))
            .forEach(column -> names.add(input.nameOf(column)));
      }
      return names.isEmpty()
          ? List.of(new Star(tree.at(), new Name(tree.at(), owner), List.of(), List.of()))
          : names;
    }
    if (!star.hasPlanId()) {
      inputs.forEach(input -> names.addAll(input.shownNames()));
      return names;
    }
    Supplier<JobException> lost =
        () ->
            new JobException(
                ErrorCode.UNKNOWN_NAME,
                "This star's DataFrame is not an input, is one twice, or has lost columns since.");
    List<List<Expression>> found = new ArrayList<>();
    for (Frame input : inputs) {
      input.search(
          star.getPlanId(),
          0,
          (earlier, _) ->
              found.add(
                  earlier.shown().stream()
                      .<Expression>map(
                          column -> input.nameOf(input.passing(column).orElseThrow(lost)))
                      .toList()));
    }
    if (found.size() != 1) {
      throw lost.get();
    }
    return found.getFirst();
  }

  /** {@code colRegex}, whose pattern stands in backticks. */
  List<Expression> matching(String written) {
    if (!written.matches("(?s)`.+`")) {
      return List.of(new Name(tree.at(), Trees.partsOf(written)));
    }
    // The engine's own matching can be interrupted, whatever the pattern.
    var spark = new SparkDialect(true, java.time.ZoneOffset.UTC);
    Literal pattern = Literal.of("(?i)^(?:" + written.substring(1, written.length() - 1) + ")$");
    return inputs.stream()
        .flatMap(
            input ->
                input.shown().stream()
                    .filter(
                        column ->
                            Constants.evaluate(
                                    spark.call(
                                        "rlike", List.of(Literal.of(column.name()), pattern)))
                                .equals(Literal.of(true)))
                    .<Expression>map(input::nameOf))
        .toList();
  }
}
