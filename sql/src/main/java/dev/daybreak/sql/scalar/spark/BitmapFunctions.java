package dev.daybreak.sql.scalar.spark;

import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;

/** Spark's functions that count distinct integers in bitmaps of 32,768 positions each. */
final class BitmapFunctions {
  private static final Literal POSITIONS = Build.bigint(32_768);

  private BitmapFunctions() {}

  static void define(SparkFunctions functions) {
    functions.define("bitmap_count", "binary", c -> c.own(false, Type.BIGINT));
    functions.define(
        "bitmap_bucket_number",
        "bigint",
        c ->
            Lambdas.let(
                c.get(0),
                n ->
                    Build.ifElse(
                        c.call(">", n, SparkCall.ZERO),
                        c.call(
                            "+",
                            c.call("div", c.call("-", n, SparkCall.ONE), POSITIONS),
                            SparkCall.ONE),
                        c.call("div", n, POSITIONS))));
    functions.define(
        "bitmap_bit_position",
        "bigint",
        c ->
            Lambdas.let(
                c.get(0),
                n ->
                    Build.ifElse(
                        c.call(">", n, SparkCall.ZERO),
                        c.call("%", c.call("-", n, SparkCall.ONE), POSITIONS),
                        c.call("-", c.call("%", n, POSITIONS)))));
  }

  static void defineAggregates() {
    SparkAggregates.Definition ofCollected =
        (c, rows) ->
            SparkCall.kernel(true, c.name(), Type.BINARY, rows.shared("collect_list", c.get(0)));
    SparkAggregates.define("bitmap_construct_agg", "bigint", ofCollected);
    SparkAggregates.define("bitmap_or_agg,bitmap_and_agg", "binary", ofCollected);
  }
}
