package dev.daybreak.connect;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import dev.daybreak.api.client.RefusedException;
import dev.daybreak.connect.plan.Messages;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.spark.connect.proto.ConfigRequest;
import org.apache.spark.connect.proto.ConfigResponse;
import org.apache.spark.connect.proto.KeyValue;
import org.jspecify.annotations.Nullable;

/** {@code spark.conf}. The leader judges each setting, as it does a SET. */
record Settings(Statements statements) {
  private static final String APPLICATION = "spark.app.name";

  /**
   * These choose the parts of a server, and Spark's own does not let a client change them either.
   */
  private static final Pattern OF_SERVERS =
      Pattern.compile("spark\\.sql\\.(extensions|catalog\\.spark_catalog(\\..*)?)");

  /** What the client may rely on, whatever is set. Larger local rows come as {@link Uploads}. */
  private static final Map<String, String> FIXED =
      Map.of(
          "spark.connect.session.planCompression.threshold",
          "-1",
          "spark.connect.session.planCompression.defaultAlgorithm",
          "NONE",
          "spark.sql.session.localRelationCacheThreshold",
          "65536",
          "spark.sql.session.localRelationChunkSizeBytes",
          Integer.toString(Uploads.CHUNK_BYTES),
          "spark.sql.session.localRelationChunkSizeRows",
          "65536",
          "spark.sql.session.localRelationBatchOfChunksSizeBytes",
          "16777216");

  private static final Map<String, String> DEFAULTS =
      Splitter.on('\n')
          .omitEmptyStrings()
          .withKeyValueSeparator('=')
          .split(
              """
      spark.app.name=pyspark
      spark.python.sql.dataFrameDebugging.enabled=false
      spark.sql.adaptive.advisoryPartitionSizeInBytes=67108864b
      spark.sql.adaptive.coalescePartitions.enabled=true
      spark.sql.adaptive.enabled=true
      spark.sql.adaptive.skewJoin.enabled=true
      spark.sql.ansi.enabled=true
      spark.sql.autoBroadcastJoinThreshold=10485760b
      spark.sql.broadcastTimeout=300000ms
      spark.sql.caseSensitive=false
      spark.sql.cbo.enabled=false
      spark.sql.columnNameOfCorruptRecord=_corrupt_record
      spark.sql.connect.serverStacktrace.enabled=false
      spark.sql.crossJoin.enabled=true
      spark.sql.defaultCatalog=spark_catalog
      spark.sql.execution.arrow.maxRecordsPerBatch=10000
      spark.sql.execution.arrow.pyspark.enabled=false
      spark.sql.execution.arrow.pyspark.selfDestruct.enabled=false
      spark.sql.execution.arrow.useLargeVarTypes=false
      spark.sql.execution.pandas.convertToArrowArraySafely=true
      spark.sql.execution.pandas.inferPandasDictAsMap=false
      spark.sql.execution.pandas.structHandlingMode=legacy
      spark.sql.execution.pyspark.binaryAsBytes=true
      spark.sql.execution.pythonUDF.arrow.enabled=false
      spark.sql.execution.pythonUDTF.arrow.enabled=false
      spark.sql.files.ignoreCorruptFiles=false
      spark.sql.files.ignoreMissingFiles=false
      spark.sql.files.maxPartitionBytes=134217728b
      spark.sql.files.maxRecordsPerFile=0
      spark.sql.legacy.timeParserPolicy=CORRECTED
      spark.sql.mapKeyDedupPolicy=EXCEPTION
      spark.sql.parquet.compression.codec=zstd
      spark.sql.parquet.filterPushdown=true
      spark.sql.pyspark.inferNestedDictAsStruct.enabled=false
      spark.sql.pyspark.jvmStacktrace.enabled=false
      spark.sql.pyspark.legacy.inferArrayTypeFromFirstElement.enabled=false
      spark.sql.pyspark.legacy.inferMapTypeFromFirstPair.enabled=false
      spark.sql.repl.eagerEval.enabled=false
      spark.sql.repl.eagerEval.maxNumRows=20
      spark.sql.repl.eagerEval.truncate=20
      spark.sql.session.timeZone=UTC
      spark.sql.shuffle.partitions=200
      spark.sql.sources.default=parquet
      spark.sql.sources.partitionOverwriteMode=STATIC
      spark.sql.storeAssignmentPolicy=ANSI
      spark.sql.timestampType=TIMESTAMP_LTZ
      """);

  ConfigResponse.Builder of(ConfigRequest.Operation operation) {
    var response = ConfigResponse.newBuilder();
    switch (operation.getOpTypeCase()) {
      case SET -> set(operation.getSet(), response);
      case UNSET ->
          operation
              .getUnset()
              .getKeysList()
              .forEach(
                  key ->
                      statements.configure(
                          Map.of(), "RESET " + Sql.word(key), next -> next.refused.remove(key)));
      case GET -> {
        Map<String, String> all = current();
        for (String key : operation.getGet().getKeysList()) {
          if (!all.containsKey(key)) {
            throw Failures.named(
                "org.apache.spark.SparkNoSuchElementException",
                "SQL_CONF_NOT_FOUND",
                "The setting %s has no value.".formatted(key));
          }
          response.addPairs(pair(key, all.get(key)));
        }
      }
      case GET_OPTION -> {
        Map<String, String> all = current();
        operation
            .getGetOption()
            .getKeysList()
            .forEach(key -> response.addPairs(pair(key, all.get(key))));
      }
      case GET_WITH_DEFAULT -> {
        Map<String, String> all = statements.settings();
        operation
            .getGetWithDefault()
            .getPairsList()
            .forEach(
                asked ->
                    response.addPairs(
                        all.containsKey(asked.getKey())
                            ? pair(asked.getKey(), all.get(asked.getKey()))
                            : asked));
      }
      case GET_ALL -> {
        String prefix = operation.getGetAll().getPrefix();
        Maps.filterKeys(statements.settings(), key -> key.startsWith(prefix))
            .forEach(
                (key, value) -> response.addPairs(pair(key.substring(prefix.length()), value)));
      }
      case IS_MODIFIABLE ->
          operation
              .getIsModifiable()
              .getKeysList()
              .forEach(
                  key -> response.addPairs(pair(key, Boolean.toString(DEFAULTS.containsKey(key)))));
      case OPTYPE_NOT_SET -> throw Messages.unsupported(operation.getOpTypeCase());
    }
    return response;
  }

  /**
   * A session's builder only warns of a refusal, and would go on without the setting. So the
   * refusal is kept, and stops each statement.
   */
  private void set(ConfigRequest.Set set, ConfigResponse.Builder response) {
    for (KeyValue pair : set.getPairsList()) {
      String key = pair.getKey();
      try {
        if (!OF_SERVERS.matcher(key).matches()) {
          statements.configure(
              Map.of(key, pair.getValue()),
              "",
              next -> {
                next.refused.remove(key);
                next.application = key.equals(APPLICATION) ? pair.getValue() : next.application;
              });
        }
      } catch (RefusedException e) {
        if (!set.getSilent()) {
          throw e;
        }
        statements.session.change(next -> next.refused.put(key, String.valueOf(e.getMessage())));
        response.addWarnings(String.valueOf(e.getMessage()));
      }
    }
  }

  private Map<String, String> current() {
    Map<String, String> all = new HashMap<>(DEFAULTS);
    all.put("spark.app.id", statements.session.id);
    all.putAll(statements.settings());
    all.putAll(FIXED);
    return all;
  }

  private static KeyValue pair(String key, @Nullable String value) {
    var pair = KeyValue.newBuilder().setKey(key);
    return (value == null ? pair : pair.setValue(value)).build();
  }
}
