package dev.daybreak.connect;

import dev.daybreak.api.Outcome;
import dev.daybreak.api.Rows;
import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.connect.plan.CachedFrames;
import dev.daybreak.connect.plan.Messages;
import dev.daybreak.connect.plan.PlanText;
import dev.daybreak.connect.plan.PythonSteps;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.sql.SqlException;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.PythonCalls;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Statement;
import dev.daybreak.sql.syntax.StatementText;
import java.util.List;
import java.util.Map;
import org.apache.spark.connect.proto.CheckpointCommandResult;
import org.apache.spark.connect.proto.Command;
import org.apache.spark.connect.proto.CommonInlineUserDefinedFunction;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.connect.proto.LocalRelation;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.WithRelations;
import org.jspecify.annotations.Nullable;

/** Runs a command as the statement that it stands for. */
record Commands(Statements statements, String operation) {

  ExecutePlanResponse.Builder run(Command command) {
    var response = ExecutePlanResponse.newBuilder();
    if (command.hasSqlCommand()) {
      return response.setSqlCommandResult(
          ExecutePlanResponse.SqlCommandResult.newBuilder()
              .setRelation(sql(command.getSqlCommand().getInput())));
    }
    if (command.hasCheckpointCommand()) {
      return response.setCheckpointCommandResult(
          CheckpointCommandResult.newBuilder()
              .setRelation(
                  new Persistence(statements)
                      .checkpoint(command.getCheckpointCommand().getRelation(), operation)));
    }
    if (command.hasRemoveCachedRemoteRelationCommand()) {
      new Persistence(statements)
          .release(command.getRemoveCachedRemoteRelationCommand().getRelation());
      return response;
    }
    // Every client sends this as it exits.
    if (command.getMlCommand().hasCleanCache()) {
      return response;
    }
    var writes = new Writes(statements, operation);
    var _ =
        statements.act(
            operation,
            command.hasCreateDataframeView(),
            () ->
                switch (command.getCommandTypeCase()) {
                  case WRITE_OPERATION -> writes.of(command.getWriteOperation());
                  case WRITE_OPERATION_V2 -> writes.of(command.getWriteOperationV2());
                  case MERGE_INTO_TABLE_COMMAND -> writes.of(command.getMergeIntoTableCommand());
                  case REGISTER_FUNCTION ->
                      Statements.Order.of(register(command.getRegisterFunction()));
                  case CREATE_DATAFRAME_VIEW ->
                      new Views(statements.session.state(), operation)
                          .create(
                              command.getCreateDataframeView(),
                              writes.queryOf(command.getCreateDataframeView().getInput()));
                  default -> throw Messages.unsupported(command.getCommandTypeCase());
                });
    return response;
  }

  /** A variable of the session holds the function, so any leader can bind its calls. */
  private String register(CommonInlineUserDefinedFunction sent) {
    var function =
        sent.hasPythonUdf()
            ? sent.toBuilder()
                .setPythonUdf(new Uploads(statements).shortened(sent.getPythonUdf()))
                .build()
            : sent;
    return "DECLARE OR REPLACE VARIABLE %s = named_struct('code', %s, 'result', CAST(NULL AS %s), 'name', %s)"
        .formatted(
            Sql.word(PythonCalls.variableOf(function.getFunctionName())),
            Sql.text(PythonSteps.codeOf(function)),
            DataTypes.sqlOf(DataTypes.nameOf(function.getPythonUdf().getOutputType())),
            Sql.text(function.getFunctionName()));
  }

  /** A query is only checked. Any other statement runs now, and its relation holds its rows. */
  private Relation sql(Relation input) {
    Relation prepared = new Preparation(statements).of(input);
    String sql =
        (prepared.hasWithRelations() ? prepared.getWithRelations().getRoot() : prepared)
            .getSql()
            .getQuery();
    Statement statement = parsed(sql);
    if (statement instanceof Query) {
      var _ = statements.schemaOf(prepared);
      return CachedFrames.without(prepared);
    }

    String whole = withFramesInPlace(sql, prepared.getWithRelations());
    Outcome outcome =
        statements.act(
            operation,
            true,
            () ->
                new Views(statements.session.state(), operation)
                    .around(whole.equals(sql) ? statement : parsed(whole), whole));
    LocalRows rows =
        outcome.rows() instanceof Rows page
            ? LocalRows.ofText(page.columns(), Views.withoutHidden(statements.rowsOf(outcome)))
            : statement instanceof Statement.Setting(_, var name, var value)
                ? new LocalRows(
                    List.of(new Field("key", Type.VARCHAR), new Field("value", Type.VARCHAR)),
                    List.of(List.of(name, value)))
                : LocalRows.NONE;
    return Relation.newBuilder()
        .setLocalRelation(LocalRelation.newBuilder().setData(rows.arrow()))
        .build();
  }

  /** The client has given each DataFrame among the arguments a random name. */
  private static String withFramesInPlace(String sql, WithRelations arguments) {
    String whole = sql;
    for (Relation frame : arguments.getReferencesList()) {
      String name = frame.getSubqueryAlias().getAlias();
      if (!name.matches("_pyspark_connect_temp_view_\\w+")) {
        throw Messages.unsupported("This DataFrame as an argument of a command (make it a view)");
      }
      whole = whole.replace(name, "(" + PlanText.query(frame, PlanText.Form.TABLE) + ")");
    }
    return whole;
  }

  /** Null for one that only the leader can read, since it needs the values of variables. */
  private static @Nullable Statement parsed(String sql) {
    var text = new StatementText(sql, 1, 1);
    if (StatementText.split(sql, Language.SPARK).size() != 1) {
      throw new JobException(ErrorCode.SYNTAX_ERROR, "spark.sql takes one statement.");
    }
    try {
      return text.parse(Language.SPARK, Map.of());
    } catch (SqlException _) {
      return null;
    }
  }
}
