package dev.daybreak.sql.scalar;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import org.jspecify.annotations.Nullable;

/** A nested value as JSON text, for a function such as {@code ->>} that looks into text. */
public final class PrintedJson {
  private static final Literal KERNEL = Literal.of("to_json");

  /** The kernel does not read this argument. It tells the call from a to_json of the user's. */
  private static final int VALUE = 4;

  private PrintedJson() {}

  public static Expr of(Expr value) {
    return Call.of(
        Function.TRY_SPARK,
        Type.VARCHAR,
        KERNEL,
        Coercion.to(asJson(value.type()), value),
        Exprs.FALSE,
        Literal.of("Z"),
        value);
  }

  /** The value, if {@link #of} made the call. */
  public static @Nullable Expr valueIn(Call call) {
    return call.function() == Function.TRY_SPARK
            && call.args().size() > VALUE
            && call.args().getFirst().equals(KERNEL)
        ? call.args().get(VALUE)
        : null;
  }

  /** Keys are text, as is every value for which JSON has no type. */
  private static Type asJson(Type type) {
    if (type.kind() == Type.Kind.MAP) {
      return Type.map(Type.VARCHAR, asJson(type.value()));
    }
    if (type.nested()) {
      return type.holding(type.children().stream().map(child -> asJson(child.type())).toList());
    }
    return Coercion.isNumber(type) || type.equals(Type.BOOLEAN) ? type : Type.VARCHAR;
  }
}
