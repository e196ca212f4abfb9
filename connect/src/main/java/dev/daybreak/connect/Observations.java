package dev.daybreak.connect;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.daybreak.api.Outcome;
import dev.daybreak.api.Rows;
import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.connect.plan.Messages;
import dev.daybreak.connect.plan.PlanText;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.nested.NestedReader;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.spark.SparkTypes;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.connect.proto.Aggregate;
import org.apache.spark.connect.proto.CollectMetrics;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Relation;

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
                    .setInput(
                        Relation.newBuilder().setCollectMetrics(wanted.toBuilder().clearMetrics()))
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
        (batch, _) -> {
          for (int i = 0; i < fields.size(); i++) {
            metrics
                .addKeys(fields.get(i).name())
                .addValues(literalOf(valueOf(batch.column(i), fields.get(i).type())));
          }
        });
    return metrics;
  }

  private static Literal valueOf(Column column, Type type) {
    if (SparkTypes.holds(
        type,
        part ->
            part.interval() || part.kind() == Type.Kind.MAP || part.kind() == Type.Kind.STRUCT)) {
      throw Messages.unsupported("A metric of the type " + SparkTypes.name(type));
    }
    return Constants.valueAt(column, 0, type);
  }

  @SuppressWarnings("deprecation") // The client reads the type of elements from the old field.
  private static org.apache.spark.connect.proto.Expression.Literal literalOf(Literal value) {
    var literal = org.apache.spark.connect.proto.Expression.Literal.newBuilder();
    Type type = value.type();
    return (switch (value) {
          case Literal.Null _ -> literal.setNull(DataTypes.of(type));
          case Literal.Real real -> literal.setDouble(real.value());
          case Literal.Text text ->
              type.equals(Type.BINARY)
                  ? literal.setBinary(ByteString.copyFrom(text.value(), ISO_8859_1))
                  : literal.setString(text.value());
          case Literal.Exact(var _, var number) ->
              switch (type.kind()) {
                case DECIMAL, HUGEINT ->
                    literal.setDecimal(
                        org.apache.spark.connect.proto.Expression.Literal.Decimal.newBuilder()
                            .setValue(new BigDecimal(number, type.scale()).toPlainString()));
                case BOOLEAN -> literal.setBoolean(number.signum() != 0);
                case DATE -> literal.setDate(number.intValue());
                case TIMESTAMP ->
                    type.zoned()
                        ? literal.setTimestamp(number.longValue())
                        : literal.setTimestampNtz(number.longValue());
                default -> literal.setLong(number.longValue());
              };
          case Literal.Nested array -> {
            var elements = literal.getArrayBuilder().setElementType(DataTypes.of(type.element()));
            var reader = new NestedReader().at(array.bytes().getBytes(ISO_8859_1), 0).enter();
            for (int i = 0, count = reader.skip(Long.MAX_VALUE); i < count; i++) {
              elements.addElements(
                  literalOf(
                      Constants.evaluate(NestedExprs.element(array, Literal.of(Type.BIGINT, i)))));
            }
            yield literal;
          }
        })
        .build();
  }
}
