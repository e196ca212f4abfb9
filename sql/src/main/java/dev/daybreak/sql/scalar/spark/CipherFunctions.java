package dev.daybreak.sql.scalar.spark;

import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;

/**
 * Spark's AES. Each function takes a value, a key, a mode, a padding, and last the associated data.
 */
final class CipherFunctions {
  private static final Literal EMPTY = Literal.of("");

  private CipherFunctions() {}

  static void define(SparkFunctions functions) {
    functions.define(
        "aes_encrypt",
        "binary binary string? string? binary? binary?",
        c -> call(c, c.name(), c.or(5, EMPTY), c.or(4, EMPTY)));
    functions.define(
        "aes_decrypt,try_aes_decrypt",
        "binary binary string? string? binary?",
        c -> call(c, "aes_decrypt", c.or(4, EMPTY), EMPTY));
  }

  /** The kernel's own failure would show its arguments, and so the key. */
  private static Expr call(SparkCall c, String kernel, Expr associated, Expr vector) {
    Expr result =
        SparkCall.kernel(
            false,
            kernel,
            Type.BINARY,
            c.get(0),
            c.get(1),
            c.or(2, Literal.of("GCM")),
            c.or(3, Literal.of("DEFAULT")),
            associated,
            vector);
    return c.name().startsWith("try_")
        ? result
        : Build.coalesce(
            result,
            Build.unless(
                Exprs.connect(Function.AND, c.all().stream().map(Build::isNotNull).toList()),
                "The key, the mode or the padding of %s is wrong for a value.".formatted(kernel),
                new Literal.Null(Type.BINARY)));
  }
}
