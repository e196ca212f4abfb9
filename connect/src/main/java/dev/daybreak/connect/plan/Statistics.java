package dev.daybreak.connect.plan;

import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.StatApproxQuantile;
import org.apache.spark.connect.proto.StatFreqItems;

/** {@code describe}, {@code summary} and the functions of {@code stat}. All are exact. */
record Statistics(Steps steps, Frame input) {
  private static final List<String> DESCRIBED = List.of("count", "mean", "stddev", "min", "max");
  private static final List<String> SUMMARISED =
      List.of("count", "mean", "stddev", "min", "25%", "50%", "75%", "max");

  static boolean isNumber(Type type) {
    return (type.exact() || type.floating()) && !type.equals(Type.UNTYPED);
  }

  Frame of(Relation relation) {
    Trees tree = steps.tree();
    return switch (relation.getRelTypeCase()) {
      case DESCRIBE ->
          summary(
              relation.getDescribe().getColsCount() == 0
                  ? input.shown()
                  : relation.getDescribe().getColsList().stream().map(input::column).toList(),
              DESCRIBED);
      case SUMMARY ->
          summary(
              input.shown(),
              relation.getSummary().getStatisticsCount() == 0
                  ? SUMMARISED
                  : relation.getSummary().getStatisticsList());
      case COV ->
          one(
              "cov",
              tree.call(
                  "coalesce",
                  tree.call(
                      "covar_samp",
                      orZero(relation.getCov().getCol1()),
                      orZero(relation.getCov().getCol2())),
                  tree.real(0)));
      case CORR ->
          one(
              "corr",
              tree.call(
                  "coalesce",
                  tree.call(
                      "corr",
                      orZero(relation.getCorr().getCol1()),
                      orZero(relation.getCorr().getCol2())),
                  tree.real(Double.NaN)));
      case APPROX_QUANTILE -> quantiles(relation.getApproxQuantile());
      case FREQ_ITEMS -> frequent(relation.getFreqItems());
      default -> throw Messages.unsupported(relation.getRelTypeCase());
    };
  }

  private Frame one(String name, Expression value) {
    return steps.fresh(
        Query.selecting(steps.tree().at(), List.of(steps.tree().as(value, name)), input.source()),
        true);
  }

  private Expression orZero(String name) {
    return steps.tree().call("coalesce", real(name), steps.tree().real(0));
  }

  private Expression real(String name) {
    Attribute column = input.column(name);
    if (!isNumber(input.typeOf(column))) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH, "The column \"%s\" must be of numbers.".formatted(name));
    }
    return steps.tree().cast(input.nameOf(column), Type.DOUBLE);
  }

  private Frame quantiles(StatApproxQuantile asked) {
    Trees tree = steps.tree();
    Expression shares =
        tree.call("array", asked.getProbabilitiesList().stream().map(tree::real).toList());
    return one(
        "approx_quantile",
        tree.call(
            "array",
            asked.getColsList().stream()
                .<Expression>map(
                    name ->
                        tree.call(
                            "coalesce",
                            tree.call(
                                "percentile_approx",
                                tree.call("nanvl", real(name), tree.nothing()),
                                shares),
                            tree.call("array")))
                .toList()));
  }

  private Frame frequent(StatFreqItems asked) {
    Trees tree = steps.tree();
    List<Expression> counted = new ArrayList<>();
    for (String name : asked.getColsList()) {
      Expression value = input.nameOf(input.column(name));
      counted.add(value);
      counted.add(
          tree.as(
              tree.operator(
                  "/",
                  tree.over(tree.call("count"), List.of(value), List.of(), null),
                  tree.over(tree.call("count"), List.of(), List.of(), null)),
              "#share"));
    }
    Frame shares = steps.fresh(Query.selecting(tree.at(), counted, input.source()), input.local);
    List<Expression> names = shares.shownNames();
    return steps.fresh(
        Query.selecting(
            tree.at(),
            IntStream.range(0, asked.getColsCount())
                .mapToObj(
                    i ->
                        tree.as(
                            tree.call("collect_set", names.get(2 * i))
                                .filteredBy(
                                    tree.operator(
                                        ">=",
                                        names.get(2 * i + 1),
                                        tree.real(asked.hasSupport() ? asked.getSupport() : 0.01))),
                            asked.getCols(i) + "_freqItems"))
                .toList(),
            shares.source()),
        true);
  }

  private Frame summary(List<Attribute> all, List<String> statistics) {
    Trees tree = steps.tree();
    List<Attribute> columns =
        all.stream()
            .filter(
                column ->
                    isNumber(input.typeOf(column)) || input.typeOf(column).equals(Type.VARCHAR))
            .toList();
    List<Expression> rows = new ArrayList<>();
    for (String statistic : statistics) {
      rows.add(
          tree.call(
              "struct",
              Nodes.concat(
                  List.of(tree.text(statistic)),
                  columns.stream()
                      .map(
                          column ->
                              tree.cast(statistic(Names.fold(statistic), column), Type.VARCHAR))
                      .toList())));
    }
    Frame list = one("rows", tree.call("array", rows));
    Frame table =
        steps.fresh(
            Query.selecting(
                tree.at(), List.of(tree.call("inline", list.shownNames())), list.source()),
            true);
    return table.with(
        table.columns.stream()
            .map(
                column ->
                    column.spelt(
                        column.place() == 0 ? "summary" : columns.get(column.place() - 1).name()))
            .toList());
  }

  private Expression statistic(String name, Attribute column) {
    Trees tree = steps.tree();
    Expression value = input.nameOf(column);
    Expression number =
        input.typeOf(column).string()
            ? new Expression.Cast(tree.at(), value, DataTypes.nameOf(Type.DOUBLE), true, false)
            : value;
    return switch (name) {
      case "count", "min", "max", "approx_count_distinct" -> tree.call(name, value);
      case "count_distinct" -> tree.call("count", value).ofDistinctValues();
      case "mean", "stddev" -> tree.call(name, number);
      case String _ when name.matches("\\d+(\\.\\d*)?%") ->
          tree.call(
              "percentile_approx",
              input.typeOf(column).heldAsDecimal() ? tree.cast(value, Type.DOUBLE) : number,
              tree.real(Double.parseDouble(name.replace("%", "")) / 100));
      default -> throw new JobException(ErrorCode.INVALID_ARGUMENT, name + " is no statistic.");
    };
  }
}
