package dev.daybreak.sql.bind.expression;

import com.google.common.hash.Hashing;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.bind.Context;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Coercion;
import dev.daybreak.sql.scalar.Dialect;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.Ordering;
import dev.daybreak.sql.scalar.spark.SparkDialect;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Position;
import dev.daybreak.sql.syntax.Sampling;
import dev.daybreak.sql.syntax.Script;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The functions that differ from row to row. Each value is a hash of a seed and of what {@linkplain
 * RowValues names its row}, so work that is done again gives the same values, on any pool.
 */
public final class RandomFunctions {
  private static final Set<String> OF_DUCKDB = Set.of("random", "rand", "uuid", "gen_random_uuid");
  private static final Set<String> OF_SPARK =
      Set.of(
          "rand",
          "random",
          "randn",
          "uuid",
          "uniform",
          "randstr",
          "shuffle",
          "monotonically_increasing_id",
          "spark_partition_id",
          Sampling.DRAW);

  private static final Dialect SPARK = new SparkDialect(false, ZoneOffset.UTC);
  private static final String ALPHANUMERIC =
      "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";

  private final Context context;

  /** The job's seed, and what tells this statement from the job's others. */
  private final long statement;

  private long sites;

  /** While a variable's value is bound, how many draws that has had. */
  private @Nullable Long inVariable;

  public RandomFunctions(Script script, Context context) {
    this.context = context;
    statement =
        Hashing.farmHashFingerprint64()
            .hashUnencodedChars(script.seed() + "\0" + script.text().sql())
            .asLong();
  }

  public static Set<String> names(boolean spark) {
    return spark ? OF_SPARK : OF_DUCKDB;
  }

  /** Binds a variable's value. That happens at each use, and each must draw the same. */
  public Expr once(Position variable, Supplier<Expr> value) {
    Long around = inVariable;
    inVariable = -((long) variable.offset() + 1 << Integer.SIZE);
    try {
      return asOneRow(value.get());
    } finally {
      inVariable = around;
    }
  }

  private static Expr asOneRow(Expr value) {
    if (!(value instanceof Call call)) {
      return value;
    }
    return RowValues.isDraw(call)
        ? Build.bigint(1)
        : RowValues.areIn(call)
            ? new Call(
                call.function(),
                call.args().stream().map(RandomFunctions::asOneRow).toList(),
                call.type())
            : call;
  }

  long nextSite() {
    return ++sites;
  }

  Expr call(Invocation call, List<Expr> args, List<Ordering> rowOrder) {
    String name = call.name();
    int fixed = name.equals("uniform") ? 2 : name.matches("randstr|shuffle") ? 1 : 0;
    boolean takesSeed = context.spark && !name.endsWith("_id");
    if (args.size() < fixed || args.size() > fixed + (takesSeed ? 1 : 0)) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          "%s takes %d argument(s)%s."
              .formatted(name, fixed, takesSeed ? ", and may take a seed" : ""));
    }
    long site = nextSite();
    boolean seeded = args.size() > fixed;
    Expr seed = Build.bigint(seeded ? seedOf(args.getLast()) : ownSeed(site));
    var draw = new Draw(seeded ? seed : context.naming.fleeting(seed), seeded, site);
    return switch (name) {
      case "rand", "random" -> draw.fraction(0);
      // A sample and a rand() of its rows may well have the same seed.
      case Sampling.DRAW -> draw.fraction(-1);
      case "randn" -> normal(draw);
      case "uuid", "gen_random_uuid" -> uuid(draw);
      case "uniform" -> uniform(draw, args.get(0), args.get(1));
      case "randstr" -> text(draw, args.getFirst());
      case "shuffle" -> shuffled(draw, args.getFirst());
      case "spark_partition_id" ->
          Build.coalesce(Literal.of(Type.INTEGER, 0), Literal.of(Type.INTEGER, 0));
      default -> call("-", RowValues.number(site, rowOrder), Build.bigint(1));
    };
  }

  private long ownSeed(long site) {
    long place = inVariable == null ? site : --inVariable;
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putLong(statement)
        .putLong(place)
        .hash()
        .asLong();
  }

  private static long seedOf(Expr seed) {
    if (!seed.type().integral()) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, "A seed must be an integer.");
    }
    return Literals.constant(seed, "A seed") instanceof Literal.Exact number
        ? number.value().longValue()
        : 0;
  }

  /** One call's random bits. */
  private record Draw(Expr seed, boolean seeded, long site) {
    /** Each stream has 64 bits of its own for each row. */
    Expr bits(Expr stream) {
      return hash(
          seed,
          stream,
          RowValues.of(RowValues.Kind.HASH, site, List.of(Literal.of(seeded)), Type.BIGINT),
          RowValues.of(RowValues.Kind.COPY, site, List.of(), Type.BIGINT));
    }

    /** From 0, and below 1. */
    Expr fraction(long stream) {
      Expr mantissa = call("shiftrightunsigned", bits(Build.bigint(stream)), integer(11));
      return call("*", Coercion.to(Type.DOUBLE, mantissa), Build.real(0x1p-53));
    }
  }

  static Expr hash(Expr... values) {
    return call("xxhash64", values);
  }

  private static Expr call(String name, Expr... args) {
    return SPARK.call(name, List.of(args));
  }

  private static Expr integer(int value) {
    return Literal.of(Type.INTEGER, value);
  }

  /** By the Box-Muller transform. */
  private static Expr normal(Draw draw) {
    Expr log = Call.of(Function.LN, Type.DOUBLE, call("-", Build.real(1), draw.fraction(1)));
    Expr radius = Call.of(Function.SQRT, Type.DOUBLE, call("abs", call("*", Build.real(2), log)));
    return call(
        "*",
        radius,
        Call.of(Function.COS, Type.DOUBLE, call("*", Build.real(2 * Math.PI), draw.fraction(2))));
  }

  /** Of version 4, as text. */
  private static Expr uuid(Draw draw) {
    return Call.of(
        Function.TRY_SPARK,
        Type.VARCHAR,
        Literal.of("uuid of bits"),
        draw.bits(Build.bigint(3)),
        draw.bits(Build.bigint(4)));
  }

  private static Expr uniform(Draw draw, Expr least, Expr end) {
    Type type = SPARK.unify(List.of(least, end)).getFirst().type();
    if (!Coercion.isNumber(type)) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, "uniform takes two numbers.");
    }
    Expr from = Coercion.to(Type.DOUBLE, least);
    Expr width = call("-", Coercion.to(Type.DOUBLE, end), from);
    return SPARK.cast(Function.CAST, call("+", from, call("*", width, draw.fraction(5))), type);
  }

  private static Expr text(Draw draw, Expr length) {
    long count = Literals.whole(length, "The length of randstr");
    if (count < 0) {
      throw new JobException(
          ErrorCode.INVALID_ARGUMENT, "The length of randstr must be 0 or more.");
    }
    Expr letters =
        NestedExprs.transform(
            NestedExprs.range(Build.bigint(count)),
            place -> {
              Expr letter =
                  call(
                      "pmod",
                      draw.bits(call("+", place, Build.bigint(6))),
                      Build.bigint(ALPHANUMERIC.length()));
              return call(
                  "substr",
                  Literal.of(ALPHANUMERIC),
                  call("+", Coercion.to(Type.INTEGER, letter), integer(1)),
                  integer(1));
            });
    return call("array_join", letters, Literal.of(""));
  }

  private static Expr shuffled(Draw draw, Expr array) {
    if (array.type().kind() != Type.Kind.ARRAY) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, "shuffle takes an array.");
    }
    Expr keyed =
        NestedExprs.transformIndexed(
            array,
            (item, place) -> NestedExprs.entry(draw.bits(call("+", place, Build.bigint(6))), item));
    return NestedExprs.fields(
        NestedExprs.rearranged(Function.ARRAY_SORT, keyed, Literal.of(false), Literal.of(false)),
        1);
  }
}
