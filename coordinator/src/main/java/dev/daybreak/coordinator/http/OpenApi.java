package dev.daybreak.coordinator.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.classmate.ResolvedType;
import com.github.victools.jsonschema.generator.CustomDefinition;
import com.github.victools.jsonschema.generator.Option;
import com.github.victools.jsonschema.generator.OptionPreset;
import com.github.victools.jsonschema.generator.SchemaBuilder;
import com.github.victools.jsonschema.generator.SchemaGenerator;
import com.github.victools.jsonschema.generator.SchemaGeneratorConfigBuilder;
import com.github.victools.jsonschema.generator.SchemaVersion;
import dev.daybreak.api.Api;
import dev.daybreak.api.ApiError;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The OpenAPI document, made from the routes and records that the server itself uses. */
final class OpenApi {
  private static final String SCHEMAS = "components/schemas";
  private static final Pattern VARIABLE = Pattern.compile("\\{(\\w+)}");

  private final SchemaGenerator generator = generator();
  private final SchemaBuilder schemas = generator.buildMultipleSchemaDefinitions();

  private OpenApi() {}

  static Route route(List<Route> described) {
    return Route.of("GET", Api.OPENAPI, Route.Access.ANYONE, "Describes the API")
        .by(_ -> new OpenApi().document(described));
  }

  private static SchemaGenerator generator() {
    var config =
        new SchemaGeneratorConfigBuilder(SchemaVersion.DRAFT_2020_12, OptionPreset.PLAIN_JSON)
            .with(Option.DEFINITIONS_FOR_ALL_OBJECTS, Option.MAP_VALUES_AS_ADDITIONAL_PROPERTIES)
            .without(Option.SCHEMA_VERSION_INDICATOR);
    config
        .forFields()
        .withPropertyNameOverrideResolver(field -> snakeCase(field.getDeclaredName()))
        .withNullableCheck(
            field -> !field.isFakeContainerItemScope() && isNullable(field.getRawMember()))
        .withRequiredCheck(field -> isRequired(field.getRawMember()));
    config
        .forTypesInGeneral()
        .withCustomDefinitionProvider((type, _) -> inlineEnum(type.getErasedType()))
        .withDefinitionNamingStrategy((key, _) -> nameOf(key.getType()));
    return new SchemaGenerator(config.build());
  }

  private static boolean isNullable(java.lang.reflect.Field field) {
    return field.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }

  private static boolean isRequired(java.lang.reflect.Field field) {
    Class<?> type = field.getType();
    return !isNullable(field) && type != List.class && type != Map.class && type != boolean.class;
  }

  private static @Nullable CustomDefinition inlineEnum(Class<?> type) {
    if (!type.isEnum()) {
      return null;
    }
    ObjectNode schema = Api.JSON.createObjectNode().put("type", "string");
    schema.set("enum", Api.JSON.valueToTree(type.getEnumConstants()));
    return new CustomDefinition(schema, true);
  }

  private static String nameOf(ResolvedType resolved) {
    Class<?> type = resolved.getErasedType();
    if (type == Map.class) {
      return nameOf(resolved.getTypeParameters().getLast()) + "ByName";
    }
    Class<?> outer = type.getEnclosingClass();
    return (outer == null ? "" : outer.getSimpleName()) + type.getSimpleName();
  }

  private static String snakeCase(String name) {
    return name.replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
  }

  private ObjectNode document(List<Route> routes) {
    ObjectNode root = Api.JSON.createObjectNode().put("openapi", "3.1.0");
    root.putObject("info").put("title", "Daybreak").put("version", Api.VERSION);
    for (Route route : routes) {
      ObjectNode path = root.withObjectProperty("paths").withObjectProperty(route.path());
      describe(route, path.putObject(route.method().toLowerCase(Locale.ROOT)));
    }
    ObjectNode components = root.putObject("components");
    components.set("schemas", schemas.collectDefinitions(SCHEMAS));
    components.withObject("/securitySchemes/token").put("type", "http").put("scheme", "bearer");
    return root;
  }

  private void describe(Route route, ObjectNode operation) {
    boolean forOperators = route.access() == Route.Access.OPERATOR;
    operation.put("summary", route.summary() + (forOperators ? " (operators only)" : ""));
    ArrayNode security = operation.putArray("security");
    if (route.access() != Route.Access.ANYONE) {
      security.addObject().putArray("token");
    }
    ArrayNode parameters = operation.putArray("parameters");
    VARIABLE
        .matcher(route.path())
        .results()
        .forEach(name -> add(parameters, requireNonNull(name.group(1)), "path"));
    route.query().forEach(name -> add(parameters, name, "query"));
    if (!route.method().equals("GET")) {
      add(parameters, Api.REQUEST_NAME, "header");
    }
    if (route.request() != Void.class) {
      json(operation.putObject("requestBody").put("required", true), route.request());
    }
    ObjectNode responses = operation.putObject("responses");
    ObjectNode success = responses.putObject("200").put("description", "Done.");
    if (!route.reply().hasRawClass(Void.class)) {
      Type[] arguments =
          route.reply().getBindings().getTypeParameters().stream()
              .map(JavaType::getRawClass)
              .toArray(Type[]::new);
      json(success, route.reply().getRawClass(), arguments);
    }
    String failure = "After 503 try again, at 'leader' if it is given. Any other status is final.";
    json(responses.putObject("default").put("description", failure), ApiError.class);
  }

  private static void add(ArrayNode parameters, String name, String place) {
    ObjectNode parameter = parameters.addObject().put("name", name).put("in", place);
    parameter.put("required", place.equals("path")).putObject("schema").put("type", "string");
  }

  private void json(ObjectNode holder, Class<?> type, Type... arguments) {
    holder
        .withObjectProperty("content")
        .withObjectProperty("application/json")
        .set("schema", schemas.createSchemaReference(type, arguments));
  }
}
