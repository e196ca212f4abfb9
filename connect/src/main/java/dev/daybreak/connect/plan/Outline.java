package dev.daybreak.connect.plan;

import com.google.common.base.Ascii;
import com.google.protobuf.Message;
import dev.daybreak.sql.syntax.Names;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.Relation;

/**
 * A plan's steps for people who look at its job, as in {@code parquet s3://lake/scans > filter >
 * join(table hubs) > aggregate}. Nothing reads it.
 */
final class Outline {
  private static final int MAX_CHARACTERS = 400;

  private Outline() {}

  /** It has nothing that a string in SQL would have to escape. */
  static String of(Relation plan) {
    return Ascii.truncate(stepsOf(plan).replaceAll("[\\s'\\\\$]+", " "), MAX_CHARACTERS, "...")
        .replaceAll("\\p{Cs}", "");
  }

  private static String stepsOf(Relation last) {
    Deque<String> steps = new ArrayDeque<>();
    for (List<Relation> inputs = List.of(last); !inputs.isEmpty(); ) {
      Relation step = inputs.getFirst();
      inputs = inputsOf(step).toList();
      String name =
          inputs.size() < 2
              ? nameOf(step)
              : inputs.stream()
                  .skip(1)
                  .map(Outline::of)
                  .collect(Collectors.joining(", ", nameOf(step) + "(", ")"));
      if (inputs.size() > 1 || !name.equals(steps.peek())) {
        steps.push(name);
      }
    }
    return String.join(" > ", steps);
  }

  private static Stream<Relation> inputsOf(Message step) {
    return Messages.children(step).stream()
        .flatMap(part -> Messages.children(part).stream())
        .filter(Relation.class::isInstance)
        .map(Relation.class::cast);
  }

  private static String nameOf(Relation step) {
    Read read = step.getRead();
    return switch (step.getRelTypeCase()) {
      case READ ->
          LocalFrames.areUploaded(read)
              ? "local rows"
              : read.hasNamedTable()
                  ? "table " + read.getNamedTable().getUnparsedIdentifier()
                  : read.getDataSource().getFormat()
                      + " "
                      + String.join(", ", read.getDataSource().getPathsList());
      case SQL -> "sql(" + step.getSql().getQuery() + ")";
      case LOCAL_RELATION -> "local rows";
      case CACHED_REMOTE_RELATION -> "checkpoint";
      case PROJECT -> "select";
      case SET_OP -> Names.fold(step.getSetOp().getSetOpType().name().replace("SET_OP_TYPE_", ""));
      default -> Names.fold(step.getRelTypeCase().name()).replace('_', ' ');
    };
  }
}
