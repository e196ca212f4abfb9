package dev.daybreak.engine.spark;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The kernels of {@link dev.daybreak.plan.Function#SPARK}, by the names that stored plans have. */
public final class SparkKernels {
  /** Before a kernel's name, it makes the job fail if the result holds -0.0. */
  public static final String NO_NEGATIVE_ZERO = "without -0.0: ";

  public static final String NEGATIVE_ZERO_SHOWS =
      "Spark computes -0.0 here, and its sign may show in the answer. Daybreak has only one zero. Add 0 to the value, which makes it 0.0 in both.";

  private static final SparkKernels ALL = new SparkKernels();

  private final Map<String, Supplier<Body>> bodies = new HashMap<>();
  private final Set<String> takingNulls = new HashSet<>();

  /**
   * Gives one of {@link JavaValues}, or null. It rejects a value with an IllegalArgumentException,
   * an ArithmeticException or a DateTimeException.
   */
  public interface Body {
    @Nullable Object apply(Args args);
  }

  private SparkKernels() {
    CastKernels.define(this);
    NumberKernels.define(this);
    TextKernels.define(this);
    BinaryKernels.define(this);
    BitmapKernels.define(this);
    CipherKernels.define(this);
    PatternKernels.define(this);
    TimeKernels.define(this);
    NumberFormats.define(this);
    Urls.define(this);
    JsonQueries.define(this);
    CsvRows.define(this);
    DistinctEstimates.define(this);
    IntervalTexts.define(this);
    VariantKernels.define(this);
    define("schema_of_json", JsonSchemas::of);
    defineWithState("hash", () -> new Hashes(false));
    defineWithState("xxhash64", () -> new Hashes(true));
    defineWithState("to_json", JsonPrinter::new);
    defineWithState("from_json", JsonReader::new);
    define("json_part", new JsonPart());
    defineWithState("from_xml", XmlReader::new);
    defineWithState("xpath", XmlPaths::new);
  }

  /** A body for one thread. */
  public static Body named(String name) {
    Body body = Objects.requireNonNull(ALL.bodies.get(plainName(name)), name).get();
    return !name.startsWith(NO_NEGATIVE_ZERO)
        ? body
        : args -> {
          Object result = body.apply(args);
          if (holdsNegativeZero(result)) {
            throw new JobException(ErrorCode.NOT_SUPPORTED, NEGATIVE_ZERO_SHOWS);
          }
          return result;
        };
  }

  public static String plainName(String name) {
    return name.replace(NO_NEGATIVE_ZERO, "");
  }

  private static boolean holdsNegativeZero(@Nullable Object value) {
    return value instanceof List<?> parts
        ? parts.stream().anyMatch(SparkKernels::holdsNegativeZero)
        : value instanceof Number number && Double.compare(number.doubleValue(), -0.0) == 0;
  }

  /** Whether the body also runs for a row in which an argument is null. */
  public static boolean takesNulls(String name) {
    return ALL.takingNulls.contains(plainName(name));
  }

  void define(String name, Body body) {
    bodies.put(name, () -> body);
  }

  void defineWithState(String name, Supplier<Body> body) {
    bodies.put(name, body);
  }

  void defineForNullsToo(String name, Body body) {
    define(name, body);
    takingNulls.add(name);
  }
}
