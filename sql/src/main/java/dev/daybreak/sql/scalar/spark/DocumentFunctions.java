package dev.daybreak.sql.scalar.spark;

import static dev.daybreak.sql.scalar.spark.SparkCall.kernel;

import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Parser;
import java.util.Map;
import java.util.function.Predicate;

/** Spark's functions of JSON, XML and URLs. */
final class DocumentFunctions {
  private static final Type TEXTS = Type.array(Type.VARCHAR);

  private DocumentFunctions() {}

  static void define(SparkFunctions functions) {
    functions.define("get_json_object", "string string", c -> c.own(false, Type.VARCHAR));
    functions.define("json_array_length", "string", c -> c.own(false, Type.INTEGER));
    functions.define("json_object_keys", "string", c -> c.own(false, TEXTS));
    functions.define("to_json", "any any?", DocumentFunctions::toJson);
    functions.define("from_json", "string string any?", DocumentFunctions::fromJson);
    functions.define(
        "parse_url,try_parse_url",
        "string string string?",
        c -> kernel(c.strict(), "parse_url", Type.VARCHAR, c.all().toArray(Expr[]::new)));
    functions.define("url_encode", "string", c -> c.own(false, Type.VARCHAR));
    functions.define("url_decode", "string", c -> c.own(true, Type.VARCHAR));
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
    requireJson(c, c.type(0), key -> key.equals(Type.VARCHAR) || key.integral());
    Expr keepsNulls = c.call("map", Literal.of("ignoreNullFields"), Literal.of("false"));
    if (c.size() > 1 && !Constants.fold(c.get(1)).equals(Constants.fold(keepsNulls))) {
      throw c.unsupported("with options other than map('ignoreNullFields', 'false')");
    }
    return kernel(
        false,
        "to_json",
        Type.VARCHAR,
        c.get(0),
        Literal.of(c.size() == 1),
        c.session().zoneName());
  }

  private static Expr fromJson(SparkCall c) {
    if (c.size() > 2) {
      throw c.unsupported("with options");
    }
    String schema = c.args().constantText(1);
    Type type =
        c.session()
            .type(
                schema.matches("(?is)\\s*(array|map|struct)\\s*<.*")
                    ? Parser.type(schema, Language.SPARK)
                    : Parser.fields(schema, Language.SPARK));
    requireJson(c, type, Type.VARCHAR::equals);
    return kernel(false, "from_json", type, c.get(0), c.session().zoneName());
  }

  private static void requireJson(SparkCall c, Type type, Predicate<Type> isKey) {
    if (!type.nested()
        || SparkTypes.holds(
            type,
            part ->
                part.interval()
                    || part.equals(Type.TIME)
                    || (part.kind() == Type.Kind.MAP
                        && !isKey.test(part.key())
                        && !part.key().equals(Type.UNTYPED)))) {
      throw c.unsupported("for " + SparkTypes.name(type));
    }
  }
}
