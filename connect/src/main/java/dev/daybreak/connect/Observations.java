package dev.daybreak.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.daybreak.api.Outcome;
import dev.daybreak.api.Rows;
import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.connect.plan.Messages;
import dev.daybreak.connect.plan.PlanText;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.spark.SparkTypes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.connect.proto.Aggregate;
import org.apache.spark.connect.proto.CollectMetrics;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;
import org.jspecify.annotations.Nullable;

/** {@code observe}. Each set of metrics is a query of its own, which runs before the action. */
record Observations(Statements statements, String operation) {

  List<ExecutePlanResponse.ObservedMetrics> of(Plan plan) {
    if (plan.getCommand().hasCreateDataframeView() || plan.getCommand().hasSqlCommand()) {
      return List.of();
    }
    Map<String, ExecutePlanResponse.ObservedMetrics> all = new LinkedHashMap<>();
    for (Relation relation : Messages.find(plan, Relation.class)) {
      CollectMetrics wanted = relation.getCollectMetrics();
      if (relation.hasCollectMetrics() && !all.containsKey(wanted.getName())) {
        all.put(
            wanted.getName(),
            measure(wanted, operation + ":" + all.size())
                .setPlanId(relation.getCommon().getPlanId())
                .build());
      }
    }
    return List.copyOf(all.values());
  }

  private ExecutePlanResponse.ObservedMetrics.Builder measure(CollectMetrics wanted, String key) {
    Relation totals =
        Relation.newBuilder()
            .setAggregate(
                Aggregate.newBuilder()
                    .setInput(wanted.getInput())
                    .setGroupType(Aggregate.GroupType.GROUP_TYPE_GROUPBY)
                    .addAllAggregateExpressions(wanted.getMetricsList()))
            .build();
    Outcome outcome =
        statements.query(
            PlanText.query(new Preparation(statements).of(totals), PlanText.Form.ROWS),
            Rows.ARROW_OUTPUT,
            key);
    List<Field> fields = DataTypes.typeOf(Execution.schemaOf(outcome)).children();
    var metrics = ExecutePlanResponse.ObservedMetrics.newBuilder().setName(wanted.getName());
    ResultFile.read(
        statements.session.client,
        requireNonNull(outcome.job()).id(),
        0,
        (columns, _, _) -> {
          for (int i = 0; i < fields.size(); i++) {
            metrics
                .addKeys(fields.get(i).name())
                .addValues(literalOf(fields.get(i).type(), columns.get(i).getFirst()));
          }
        });
    return metrics;
  }

  private static org.apache.spark.connect.proto.Expression.Literal literalOf(
      Type type, @Nullable Object value) {
    var literal = org.apache.spark.connect.proto.Expression.Literal.newBuilder();
    return (switch (value) {
          case null -> literal.setNull(DataTypes.of(type));
          case Double real -> literal.setDouble(real);
          case BigInteger digits ->
              literal.setDecimal(
                  org.apache.spark.connect.proto.Expression.Literal.Decimal.newBuilder()
                      .setValue(new BigDecimal(digits, type.scale()).toPlainString()));
          case byte[] bytes ->
              type.equals(Type.BINARY)
                  ? literal.setBinary(ByteString.copyFrom(bytes))
                  : literal.setString(new String(bytes, UTF_8));
          case Long number ->
              switch (type.kind()) {
                case BOOLEAN -> literal.setBoolean(number != 0);
                case DATE -> literal.setDate(number.intValue());
                case TIMESTAMP ->
                    type.zoned() ? literal.setTimestamp(number) : literal.setTimestampNtz(number);
                default -> literal.setLong(number);
              };
          default -> throw Messages.unsupported("A metric of the type " + SparkTypes.name(type));
        })
        .build();
  }
}
