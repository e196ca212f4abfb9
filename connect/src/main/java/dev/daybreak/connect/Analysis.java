package dev.daybreak.connect;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import dev.daybreak.api.Api;
import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.connect.plan.Messages;
import dev.daybreak.sql.scalar.spark.SparkTypes;
import dev.daybreak.sql.syntax.Names;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.spark.connect.proto.AnalyzePlanRequest;
import org.apache.spark.connect.proto.AnalyzePlanResponse;
import org.apache.spark.connect.proto.DataType;
import org.apache.spark.connect.proto.Plan;
import org.apache.spark.connect.proto.Read;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.RelationCommon;

/** Answers the questions about a plan that need no rows. */
record Analysis(Statements statements) {
  /** Whose functions and protocol are served. */
  private static final String SPARK_VERSION = "4.1.2";

  AnalyzePlanResponse.Builder of(AnalyzePlanRequest request) {
    var response = AnalyzePlanResponse.newBuilder();
    switch (request.getAnalyzeCase()) {
      case SCHEMA -> response.getSchemaBuilder().setSchema(schemaOf(request.getSchema().getPlan()));
      case TREE_STRING -> {
        var text = new StringBuilder("root\n");
        print(
            schemaOf(request.getTreeString().getPlan()),
            " |",
            request.getTreeString().getLevel() > 0
                ? request.getTreeString().getLevel()
                : Integer.MAX_VALUE,
            text);
        response.getTreeStringBuilder().setTreeString(text.toString());
      }
      case EXPLAIN ->
          response
              .getExplainBuilder()
              .setExplainString(
                  "== Physical Plan ==\n"
                      + statements
                          .ask(
                              "EXPLAIN "
                                  + new Writes(statements, "")
                                      .queryOf(request.getExplain().getPlan().getRoot()))
                          .getFirst()
                          .getFirst());
      case IS_LOCAL ->
          response
              .getIsLocalBuilder()
              .setIsLocal(request.getIsLocal().getPlan().getRoot().hasLocalRelation());
      case IS_STREAMING ->
          response
              .getIsStreamingBuilder()
              .setIsStreaming(
                  Messages.find(request.getIsStreaming().getPlan(), Read.class).stream()
                      .anyMatch(Read::getIsStreaming));
      case INPUT_FILES ->
          response.getInputFilesBuilder().addAllFiles(filesOf(request.getInputFiles().getPlan()));
      case SPARK_VERSION -> response.getSparkVersionBuilder().setVersion(SPARK_VERSION);
      case DDL_PARSE ->
          response
              .getDdlParseBuilder()
              .setParsed(DataTypes.parse(request.getDdlParse().getDdlString()));
      case JSON_TO_DDL ->
          response
              .getJsonToDdlBuilder()
              .setDdlString(
                  ddlOfFields(DataTypes.parse(request.getJsonToDdl().getJsonString()), " ", ","));
      case SAME_SEMANTICS ->
          response
              .getSameSemanticsBuilder()
              .setResult(
                  canonical(withoutNewNames(request.getSameSemantics().getTargetPlan()))
                      .equals(
                          canonical(withoutNewNames(request.getSameSemantics().getOtherPlan()))));
      case SEMANTIC_HASH ->
          response
              .getSemanticHashBuilder()
              .setResult(
                  canonical(withoutNewNames(request.getSemanticHash().getPlan()))
                      .toByteString()
                      .hashCode());
      case PERSIST -> {
        new Persistence(statements)
            .persist(request.getPersist().getRelation(), request.getPersist().getStorageLevel());
        response.getPersistBuilder();
      }
      case UNPERSIST -> {
        new Persistence(statements).unpersist(request.getUnpersist().getRelation());
        response.getUnpersistBuilder();
      }
      case GET_STORAGE_LEVEL ->
          response
              .getGetStorageLevelBuilder()
              .setStorageLevel(
                  new Persistence(statements).levelOf(request.getGetStorageLevel().getRelation()));
      default -> throw Messages.unsupported(request.getAnalyzeCase());
    }
    return response;
  }

  /** Spark promises only its best effort. These are the files of paths that have rows. */
  private List<String> filesOf(Plan plan) {
    return Messages.find(plan, Relation.class).stream()
        .filter(relation -> relation.getRead().hasDataSource())
        .distinct()
        .flatMap(
            read ->
                statements
                    .ask(
                        "SELECT DISTINCT input_file_name() FROM (%s)"
                            .formatted(new Writes(statements, "").queryOf(read)))
                    .stream())
        .map(row -> requireNonNull(row.getFirst()))
        .distinct()
        .toList();
  }

  private DataType schemaOf(Plan plan) {
    return statements.schemaOf(new Preparation(statements).of(plan.getRoot()));
  }

  /** What its last step calls the columns that it adds is no part of a plan's meaning. */
  private Plan withoutNewNames(Plan plan) {
    var with = plan.getRoot().getWithColumns();
    if (!with.hasInput()
        || schemaOf(plan).getStruct().getFieldsCount()
            != with.getAliasesCount()
                + schemaOf(Plan.newBuilder().setRoot(with.getInput()).build())
                    .getStruct()
                    .getFieldsCount()) {
      return plan;
    }
    Plan.Builder unnamed = plan.toBuilder();
    unnamed
        .getRootBuilder()
        .getWithColumnsBuilder()
        .getAliasesBuilderList()
        .forEach(alias -> alias.clearName());
    return unnamed.build();
  }

  /** With its DataFrames numbered in the order of their first mention. */
  private static Message canonical(Plan plan) {
    Map<Long, Long> numbers = new HashMap<>();
    return Messages.rewrite(
        plan,
        part -> {
          var changed =
              part instanceof org.apache.spark.connect.proto.Expression value
                  ? value.toBuilder().clearCommon()
                  : part instanceof RelationCommon common
                      ? common.toBuilder().clearOrigin()
                      : part.toBuilder();
          var id = part.getDescriptorForType().findFieldByName("plan_id");
          return (id == null || !part.getAllFields().containsKey(id)
                  ? changed
                  : changed.setField(
                      id,
                      numbers.computeIfAbsent(
                          (Long) part.getField(id), _ -> (long) numbers.size())))
              .build();
        });
  }

  private static void print(DataType type, String indent, int levels, StringBuilder text) {
    if (levels == 0) {
      return;
    }
    record Part(String name, DataType type, String note) {}
    List<Part> parts =
        switch (type.getKindCase()) {
          case STRUCT ->
              type.getStruct().getFieldsList().stream()
                  .map(
                      field ->
                          new Part(
                              field.getName(),
                              field.getDataType(),
                              " (nullable = %b)".formatted(field.getNullable())))
                  .toList();
          case ARRAY ->
              List.of(
                  new Part(
                      "element",
                      type.getArray().getElementType(),
                      " (containsNull = %b)".formatted(type.getArray().getContainsNull())));
          case MAP ->
              List.of(
                  new Part("key", type.getMap().getKeyType(), ""),
                  new Part(
                      "value",
                      type.getMap().getValueType(),
                      " (valueContainsNull = %b)".formatted(type.getMap().getValueContainsNull())));
          default -> List.of();
        };
    for (Part part : parts) {
      String name =
          switch (part.type.getKindCase()) {
            case DECIMAL, DAY_TIME_INTERVAL, NULL -> SparkTypes.name(DataTypes.typeOf(part.type));
            default -> Names.fold(part.type.getKindCase().name());
          };
      text.append("%s-- %s: %s%s\n".formatted(indent, part.name, name, part.note));
      print(part.type, indent + "    |", levels - 1, text);
    }
  }

  private static String ddlOfFields(DataType struct, String afterName, String between) {
    return struct.getStruct().getFieldsList().stream()
        .map(
            field ->
                (field.getName().matches("[A-Za-z_]\\w*")
                        ? field.getName()
                        : Sql.word(field.getName()))
                    + afterName
                    + ddlOf(field.getDataType())
                    + (field.getNullable() ? "" : " NOT NULL")
                    + commentOf(field))
        .collect(Collectors.joining(between));
  }

  private static String commentOf(DataType.StructField field) {
    var comment = Api.JSON.readTree(field.getMetadata()).path("comment");
    return comment.isString()
        ? " COMMENT '%s'".formatted(comment.asString().replace("'", "\\'"))
        : "";
  }

  private static String ddlOf(DataType type) {
    return switch (type.getKindCase()) {
      case STRUCT -> "STRUCT<%s>".formatted(ddlOfFields(type, ": ", ", "));
      case ARRAY -> "ARRAY<%s>".formatted(ddlOf(type.getArray().getElementType()));
      case MAP ->
          "MAP<%s, %s>"
              .formatted(ddlOf(type.getMap().getKeyType()), ddlOf(type.getMap().getValueType()));
      case CHAR -> "CHAR(%d)".formatted(type.getChar().getLength());
      case VAR_CHAR -> "VARCHAR(%d)".formatted(type.getVarChar().getLength());
      default -> SparkTypes.name(DataTypes.typeOf(type)).toUpperCase(Locale.ROOT);
    };
  }
}
