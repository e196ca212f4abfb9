package dev.daybreak.sql.scalar.spark;

import static dev.daybreak.sql.scalar.spark.SparkCall.kernel;

import dev.daybreak.engine.spark.CsvTypes;
import dev.daybreak.engine.spark.DocumentOptions;
import dev.daybreak.engine.spark.JsonSkeletons;
import dev.daybreak.engine.spark.LegacyTimes;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.scalar.Build;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Parser;
import dev.daybreak.sql.syntax.SparkSettings;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Spark's functions of JSON, CSV, XML and URLs. */
final class DocumentFunctions {
  private static final Type TEXTS = Type.array(Type.VARCHAR);
  private static final String READING = "mode|columnNameOfCorruptRecord";
  private static final String LENIENCIES =
      "allow(Comments|UnquotedFieldNames|SingleQuotes|NumericLeadingZeros|BackslashEscapingAnyCharacter|UnquotedControlChars)";
  private static final String CSV =
      "sep|delimiter|quote|escape|nullValue|ignore(Leading|Trailing)WhiteSpace";

  private DocumentFunctions() {}

  static void define(SparkFunctions functions) {
    functions.define("get_json_object", "string string", c -> c.own(false, Type.VARCHAR));
    functions.define("json_array_length", "string", c -> c.own(false, Type.INTEGER));
    functions.define("json_object_keys", "string", c -> c.own(false, TEXTS));
    functions.define("to_json", "any any?", DocumentFunctions::toJson);
    functions.define("from_json", "string string any?", DocumentFunctions::fromJson);
    functions.define(
        "schema_of_json",
        "string any?",
        c ->
            kernel(
                true,
                c.name(),
                Type.VARCHAR,
                Literal.of(c.args().constantText(0)),
                packed(options(c, 1, LENIENCIES))));
    functions.define(
        "schema_of_csv",
        "string any?",
        c ->
            kernel(
                true,
                c.name(),
                Type.VARCHAR,
                Literal.of(c.args().constantText(0)),
                packed(options(c, 1, CSV))));
    functions.define(
        CsvTypes.MARK,
        "string any",
        c -> kernel(true, c.name(), Type.BIGINT, c.get(0), packed(options(c, 1, CSV))));
    functions.define(
        JsonSkeletons.OF_LINE,
        "string any",
        c -> kernel(true, c.name(), Type.VARCHAR, c.get(0), packed(options(c, 1, LENIENCIES))));
    functions.define(JsonSkeletons.LEAVES, "string", c -> c.own(true, TEXTS));
    functions.define("from_csv", "string string any?", DocumentFunctions::fromCsv);
    functions.define("from_xml", "string string any?", DocumentFunctions::fromXml);
    functions.define("to_xml", "any any?", DocumentFunctions::toXml);
    functions.define(
        "schema_of_xml",
        "string any?",
        c ->
            kernel(
                true,
                c.name(),
                Type.VARCHAR,
                Literal.of(c.args().constantText(0)),
                packed(options(c, 1, "excludeAttribute"))));
    functions.define("to_csv", "any any?", DocumentFunctions::toCsv);
    functions.define(
        "parse_url,try_parse_url",
        "string string string?",
        c -> kernel(c.strict(), "parse_url", Type.VARCHAR, c.all().toArray(Expr[]::new)));
    functions.define("url_encode", "string", c -> c.own(false, Type.VARCHAR));
    functions.define("url_decode", "string", c -> c.own(true, Type.VARCHAR));
    functions.define("reflect,try_reflect,java_method", "any*", DocumentFunctions::reflect);
    functions.define(
        "try_url_decode", "string", c -> kernel(false, "url_decode", Type.VARCHAR, c.get(0)));
    Map.of(
            "xpath",
            TEXTS,
            "xpath_string",
            Type.VARCHAR,
            "xpath_boolean",
            Type.BOOLEAN,
            "xpath_float",
            Type.FLOAT,
            "xpath_double,xpath_number",
            Type.DOUBLE)
        .forEach(
            (names, type) ->
                functions.define(
                    names, "string string", c -> kernel(true, "xpath", type, c.get(0), c.get(1))));
    Map.of("xpath_short", Type.SMALLINT, "xpath_int", Type.INTEGER, "xpath_long", Type.BIGINT)
        .forEach(
            (name, type) ->
                functions.define(
                    name,
                    "string string",
                    c ->
                        new SparkCasts(SparkCasts.Mode.LEGACY, c.session())
                            .cast(c.call("xpath_double", c.get(0), c.get(1)), type)));
  }

  private static Expr toJson(SparkCall c) {
    if (VariantFunctions.isOne(c.type(0))) {
      return VariantFunctions.toJson(c.get(0));
    }
    requireJson(c, c.type(0), key -> key.equals(Type.VARCHAR) || key.integral());
    Map<String, String> options = options(c, 1, "ignoreNullFields");
    return kernel(
        false,
        "to_json",
        Type.VARCHAR,
        c.get(0),
        Literal.of(Boolean.parseBoolean(options.getOrDefault("ignorenullfields", "true"))),
        zone(c, options),
        packed(options));
  }

  private static Expr fromJson(SparkCall c) {
    Type type = schema(c);
    requireJson(c, type, Type.VARCHAR::equals);
    return read(c, type, options(c, 2, READING + "|multiLine|" + LENIENCIES));
  }

  private static Expr fromCsv(SparkCall c) {
    return read(c, requireRow(c, schema(c)), options(c, 2, READING + "|" + CSV));
  }

  private static Expr toXml(SparkCall c) {
    requireXml(c, c.type(0));
    Map<String, String> options = options(c, 1, "rowTag");
    return kernel(true, c.name(), Type.VARCHAR, c.get(0), zone(c, options), packed(options));
  }

  private static void requireXml(SparkCall c, Type type) {
    if (type.kind() != Type.Kind.STRUCT
        || SparkTypes.holds(
            type,
            part ->
                part.equals(Type.BINARY)
                    || (part.kind() == Type.Kind.ARRAY
                        && part.element().kind() == Type.Kind.ARRAY))) {
      throw c.unsupported("for " + SparkTypes.name(type));
    }
    requireJson(c, type, _ -> false);
  }

  private static Expr fromXml(SparkCall c) {
    Type type = schema(c);
    requireXml(c, type);
    Map<String, String> options = options(c, 2, "mode");
    return kernel(true, c.name(), type, c.get(0), zone(c, options), packed(options));
  }

  private static Expr toCsv(SparkCall c) {
    var _ = requireRow(c, c.type(0));
    Map<String, String> options = options(c, 1, CSV + "|quoteAll|emptyValue|escapeQuotes");
    return kernel(false, "to_csv", Type.VARCHAR, c.get(0), zone(c, options), packed(options));
  }

  private static Expr read(SparkCall c, Type type, Map<String, String> options) {
    String mode = options.getOrDefault("mode", "PERMISSIVE");
    if (!mode.matches("(?i)PERMISSIVE|FAILFAST")) {
      throw c.unsupported("in the mode " + mode);
    }
    return kernel(
        mode.matches("(?i)FAILFAST"), c.name(), type, c.get(0), zone(c, options), packed(options));
  }

  private static Type schema(SparkCall c) {
    String schema = c.args().constantText(1);
    return c.session()
        .type(
            schema.matches("(?is)\\s*(array|map|struct)\\s*<.*")
                ? Parser.type(schema, Language.SPARK)
                : Parser.fields(schema, Language.SPARK));
  }

  /**
   * Those of a constant map, if the call has one. They are those of times, or match the pattern.
   */
  private static Map<String, String> options(SparkCall c, int index, String others) {
    Map<String, String> options = new TreeMap<>();
    long count =
        index < c.size() ? Literals.whole(c.call("size", c.args().map(index)), "The options") : 0;
    for (int i = 0; i < count; i++) {
      Expr entry = NestedExprs.element(NestedExprs.entries(c.get(index)), Build.bigint(i));
      String name = Literals.text(NestedExprs.field(entry, 0), "An option's name");
      if (!name.matches("(?i)timeZone|(date|timestamp|timestampNTZ)Format|" + others)) {
        throw c.unsupported("with the option " + name);
      }
      options.put(
          name.toLowerCase(Locale.ROOT),
          Literals.text(NestedExprs.field(entry, 1), "An option's value"));
    }
    if (options.entrySet().stream()
        .anyMatch(
            option ->
                option.getKey().matches("(allow|ignore).*|quoteall|escapequotes")
                    && !option.getValue().matches("(?i)true|false"))) {
      throw c.unsupported("with a flag that is neither true nor false");
    }
    if (c.session().hasLegacyTimes() && meetsTimes(c)) {
      if (c.name().matches("(from|schema_of)_xml")) {
        throw c.unsupported("with times under timeParserPolicy=LEGACY");
      }
      LegacyTimes.requireFitForDocuments(options, !c.name().startsWith("to_"));
      options.put(LegacyTimes.OPTION, "true");
    }
    return options;
  }

  /** Only CSV and XML have times inferred. */
  private static boolean meetsTimes(SparkCall c) {
    if (c.name().matches("(to|from)_.*")) {
      return SparkTypes.holds(
          c.name().startsWith("to_") ? c.type(0) : schema(c), LegacyTimes::governs);
    }
    return c.name().matches(".*(csv|xml).*");
  }

  private static Literal zone(SparkCall c, Map<String, String> options) {
    return options.get("timezone") instanceof String zone
        ? Literal.of(SparkSettings.zoneNamed(zone).getId())
        : c.session().zoneName();
  }

  private static Literal packed(Map<String, String> options) {
    return Literal.of(DocumentOptions.pack(options));
  }

  private static Type requireRow(SparkCall c, Type type) {
    if (type.kind() != Type.Kind.STRUCT
        || VariantFunctions.isOne(type)
        || type.children().stream()
            .map(Field::type)
            .anyMatch(
                field ->
                    field.nested()
                        || field.interval()
                        || field.equals(Type.BINARY)
                        || field.equals(Type.TIME))) {
      throw c.unsupported("for " + SparkTypes.name(type));
    }
    return type;
  }

  private static void requireJson(SparkCall c, Type type, Predicate<Type> isKey) {
    if (!type.nested()
        || SparkTypes.holds(
            type,
            part ->
                part.interval()
                    || part.equals(Type.TIME)
                    || VariantFunctions.isOne(part)
                    || (part.kind() == Type.Kind.MAP
                        && !isKey.test(part.key())
                        && !part.key().equals(Type.UNTYPED)))) {
      throw c.unsupported("for " + SparkTypes.name(type));
    }
  }

  /** Jobs that are older than url_decode call Java's methods for it. */
  private static Expr reflect(SparkCall c) {
    String method =
        c.size() == 4
                && c.get(0) instanceof Literal.Text owner
                && c.get(1) instanceof Literal.Text name
                && c.type(2).equals(Type.VARCHAR)
                && c.get(3) instanceof Literal.Text charset
                && charset.value().matches("(?i)utf-?8")
            ? owner.value() + "." + name.value()
            : "";
    return switch (method) {
      case "java.net.URLDecoder.decode" ->
          kernel(!c.name().equals("try_reflect"), "url_decode", Type.VARCHAR, c.get(2));
      case "java.net.URLEncoder.encode" -> c.call("url_encode", c.get(2));
      default ->
          throw new JobException(
              ErrorCode.NOT_SUPPORTED,
              "%s is refused: a job runs no code of its own.".formatted(c.name()));
    };
  }
}
