package dev.daybreak.engine.spark;

import dev.daybreak.plan.Field;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Spark's schema_of_json, and its inference of a table's columns. */
public final class JsonSchemas {
  /** Holds any BIGINT. */
  private static final Type WHOLE = Type.decimal(20, 0);

  private JsonSchemas() {}

  static Object of(Args args) {
    try (JsonParser parser =
        JsonReader.parsersFor(DocumentOptions.of(args, 1))
            .createParser(ObjectReadContext.empty(), args.text(0))) {
      return print(parser.nextToken() == null ? Type.UNTYPED : typeOf(parser));
    } catch (JacksonException _) {
      throw new Rejected("the text is no JSON");
    }
  }

  /** Gives the type of a line's first value; none if that is no JSON. */
  public static Function<String, Optional<Type>> ofLines(DocumentOptions options) {
    JsonFactory parsers = JsonReader.parsersFor(options);
    return line -> {
      try (JsonParser parser = parsers.createParser(ObjectReadContext.empty(), line)) {
        return Optional.of(parser.nextToken() == null ? Type.UNTYPED : typeOf(parser));
      } catch (JacksonException _) {
        return Optional.empty();
      }
    };
  }

  /** As a table has it: what no value has given a type is a string. */
  static Type settled(Type type) {
    return switch (type.kind()) {
      case ARRAY -> Type.array(settled(type.element()));
      case STRUCT ->
          Type.struct(
              type.children().stream()
                  .filter(field -> !isEmpty(field.type()))
                  .map(field -> new Field(field.name(), settled(field.type())))
                  .toList());
      default -> type.equals(Type.UNTYPED) ? Type.VARCHAR : type;
    };
  }

  private static Type typeOf(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        List<Field> fields = new ArrayList<>();
        while (!parser.nextValue().isStructEnd()) {
          fields.add(new Field(parser.currentName(), typeOf(parser)));
        }
        yield Type.struct(fields.stream().sorted(Comparator.comparing(Field::name)).toList());
      }
      case START_ARRAY -> {
        Type element = Type.UNTYPED;
        while (!parser.nextToken().isStructEnd()) {
          element = common(element, typeOf(parser));
        }
        yield Type.array(element);
      }
      case VALUE_NUMBER_INT -> {
        int digits = parser.getDecimalValue().precision();
        yield parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER
            ? Type.BIGINT
            : digits <= Type.MAX_PRECISION ? Type.decimal(digits, 0) : Type.DOUBLE;
      }
      case VALUE_NUMBER_FLOAT -> Type.DOUBLE;
      case VALUE_TRUE, VALUE_FALSE -> Type.BOOLEAN;
      case VALUE_STRING -> parser.getString().isEmpty() ? Type.UNTYPED : Type.VARCHAR;
      default -> Type.UNTYPED;
    };
  }

  static Type common(Type a, Type b) {
    if (a.equals(b) || a.equals(Type.UNTYPED) || b.equals(Type.UNTYPED)) {
      return a.equals(Type.UNTYPED) ? b : a;
    }
    if (a.kind() == Type.Kind.ARRAY && b.kind() == Type.Kind.ARRAY) {
      return Type.array(common(a.element(), b.element()));
    }
    if (a.nested() && a.kind() == b.kind()) {
      if (b.children().stream().allMatch(field -> covers(a, field))) {
        return a;
      }
      Map<String, Type> fields = new TreeMap<>();
      Nodes.concat(a.children(), b.children())
          .forEach(field -> fields.merge(field.name(), field.type(), JsonSchemas::common));
      return Type.struct(
          fields.entrySet().stream()
              .map(field -> new Field(field.getKey(), field.getValue()))
              .toList());
    }
    if (a.exact() && b.exact()) {
      return Type.decimal(Math.max(digits(a), digits(b)), 0);
    }
    return (a.exact() || a.floating()) && (b.exact() || b.floating()) ? Type.DOUBLE : Type.VARCHAR;
  }

  /** It takes no time in proportion to a wide struct, whose fields are in order. */
  private static boolean covers(Type struct, Field field) {
    int at = Collections.binarySearch(struct.children(), field, Comparator.comparing(Field::name));
    return at >= 0 && common(struct.child(at), field.type()).equals(struct.child(at));
  }

  private static int digits(Type whole) {
    return (whole.integral() ? WHOLE : whole).precision();
  }

  /** An object with no fields is left out of its parent. */
  private static boolean isEmpty(Type type) {
    return type.nested()
        && type.children().stream().map(Field::type).allMatch(JsonSchemas::isEmpty);
  }

  private static String print(Type type) {
    return switch (type.kind()) {
      case ARRAY -> "ARRAY<" + print(type.element()) + ">";
      case STRUCT ->
          type.children().stream()
              .filter(field -> !isEmpty(field.type()))
              .map(field -> quoted(field.name()) + ": " + print(field.type()))
              .collect(Collectors.joining(", ", "STRUCT<", ">"));
      case DECIMAL -> "DECIMAL(" + type.precision() + ",0)";
      case BIGINT, DOUBLE, BOOLEAN -> type.kind().name();
      default -> "STRING";
    };
  }

  static String quoted(String name) {
    return name.matches("[a-zA-Z_]\\w*") ? name : "`" + name.replace("`", "``") + "`";
  }
}
