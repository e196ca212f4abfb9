package dev.daybreak.engine.spark;

import dev.daybreak.plan.JobException;
import java.time.DateTimeException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The kernels of {@link dev.daybreak.plan.Function#SPARK}, by the names that stored plans have. */
public final class SparkKernels {
  private static final SparkKernels ALL = new SparkKernels();

  private final Map<String, Supplier<Body>> bodies = new HashMap<>();
  private final Map<String, Shortcut> shortcuts = new HashMap<>();
  private final Set<String> takingNulls = new HashSet<>();

  /**
   * Gives one of {@link JavaValues}, or null. A Long is a value as a column holds it. It rejects a
   * value with an IllegalArgumentException, an ArithmeticException or a DateTimeException.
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
    LegacyTimes.define(this);
    NumberFormats.define(this);
    Urls.define(this);
    JsonQueries.define(this);
    CsvRows.define(this);
    HiveRows.define(this);
    CsvTypes.define(this);
    JsonSkeletons.define(this);
    DistinctEstimates.define(this);
    IntervalTexts.define(this);
    VariantKernels.define(this);
    define("schema_of_json", JsonSchemas::of);
    defineWithState("hash", () -> new Hashes(false));
    defineWithState("xxhash64", () -> new Hashes(true));
    defineWithState("to_json", JsonPrinter::new);
    defineWithState("from_json", JsonReader::new);
    defineWithState("from_xml", XmlReader::new);
    defineWithState("to_xml", XmlPrinter::new);
    defineWithState("schema_of_xml", XmlSchemas::new);
    defineWithState("xpath", XmlPaths::new);
    JsonShortcuts.define(this);
    PatternShortcuts.define(this);
    TimeShortcuts.define(this);
    TextShortcuts.define(this);
    NumberShortcuts.define(this);
    VariantShortcuts.define(this);
    shortcut(
        "cast to text",
        site ->
            site.type(0).child(0).moment()
                ? TimeShortcuts.printer(site)
                : NumberShortcuts.printer(site.type(0).child(0)));
    shortcut("from_csv", CsvShortcut::at);
    shortcut("cast from text", PlainValues::cast);
  }

  /** A body for one thread. */
  public static Body named(String name) {
    return Objects.requireNonNull(ALL.bodies.get(name), name).get();
  }

  /** A body for one thread that may decline a row, if the call has one. */
  public static @Nullable Body shortcutAt(String name, Shortcut.Site site) {
    try {
      return ALL.shortcuts.get(name) instanceof Shortcut known ? known.at(site) : null;
    } catch (IllegalArgumentException | DateTimeException | JobException _) {
      // A bad constant fails only the rows that reach it.
      return null;
    }
  }

  /** Whether the body also runs for a row in which an argument is null. */
  public static boolean takesNulls(String name) {
    return ALL.takingNulls.contains(name);
  }

  void define(String name, Body body) {
    bodies.put(name, () -> body);
  }

  void defineWithState(String name, Supplier<Body> body) {
    bodies.put(name, body);
  }

  void shortcut(String name, Shortcut shortcut) {
    shortcuts.put(name, shortcut);
  }

  void defineForNullsToo(String name, Body body) {
    define(name, body);
    takingNulls.add(name);
  }
}
