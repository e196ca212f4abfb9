package dev.daybreak.sql.syntax;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/**
 * Reads the plans of Spark Connect's clients, which stand in a statement as {@code FROM
 * dataframe('...')} and {@code dataframe_column('...')}. So such a statement is logged, keyed and
 * kept in a session as any text is. The module {@code connect} provides the reader, so that this
 * one needs none of the protocol's classes.
 */
public interface DataFrames {
  String RELATION = "dataframe";
  String COLUMN = "dataframe_column";

  /**
   * The call for {@code withField} and {@code dropFields}. It takes the struct, and then a row for
   * each edit, of the field's path as a row of strings, and of any new value.
   */
  String UPDATE_FIELDS = "update fields";

  Query relation(Position at, List<String> arguments);

  Expression column(Position at, List<String> arguments);

  /** The call's rows, if it stands for a plan. */
  static Optional<Query> relationOf(Invocation call, SqlText text) {
    return argumentsOf(call, RELATION)
        .map(arguments -> text.at(call, () -> reader().relation(call.at(), arguments)));
  }

  /** The call's value, if it stands for a part of a plan. */
  static Optional<Expression> columnOf(Invocation call, SqlText text) {
    return argumentsOf(call, COLUMN)
        .map(arguments -> text.at(call, () -> reader().column(call.at(), arguments)));
  }

  private static Optional<List<String>> argumentsOf(Invocation call, String function) {
    return call.name().equals(function)
            && !call.args().isEmpty()
            && call.args().stream().allMatch(Expression.Text.class::isInstance)
        ? Optional.of(call.args().stream().map(arg -> ((Expression.Text) arg).value()).toList())
        : Optional.empty();
  }

  private static DataFrames reader() {
    return ServiceLoader.load(DataFrames.class, DataFrames.class.getClassLoader())
        .findFirst()
        .orElseThrow(
            () -> new JobException(ErrorCode.NOT_SUPPORTED, "This build reads no DataFrames."));
  }
}
