package dev.daybreak.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.daybreak.api.Api;
import dev.daybreak.api.client.UnreachableException;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.hive.service.rpc.thrift.TCLIService;
import org.apache.hive.service.rpc.thrift.TCancelDelegationTokenReq;
import org.apache.hive.service.rpc.thrift.TCancelDelegationTokenResp;
import org.apache.hive.service.rpc.thrift.TCancelOperationReq;
import org.apache.hive.service.rpc.thrift.TCancelOperationResp;
import org.apache.hive.service.rpc.thrift.TCloseOperationReq;
import org.apache.hive.service.rpc.thrift.TCloseOperationResp;
import org.apache.hive.service.rpc.thrift.TCloseSessionReq;
import org.apache.hive.service.rpc.thrift.TCloseSessionResp;
import org.apache.hive.service.rpc.thrift.TDownloadDataReq;
import org.apache.hive.service.rpc.thrift.TDownloadDataResp;
import org.apache.hive.service.rpc.thrift.TExecuteStatementReq;
import org.apache.hive.service.rpc.thrift.TExecuteStatementResp;
import org.apache.hive.service.rpc.thrift.TFetchOrientation;
import org.apache.hive.service.rpc.thrift.TFetchResultsReq;
import org.apache.hive.service.rpc.thrift.TFetchResultsResp;
import org.apache.hive.service.rpc.thrift.TGetCatalogsReq;
import org.apache.hive.service.rpc.thrift.TGetCatalogsResp;
import org.apache.hive.service.rpc.thrift.TGetColumnsReq;
import org.apache.hive.service.rpc.thrift.TGetColumnsResp;
import org.apache.hive.service.rpc.thrift.TGetCrossReferenceReq;
import org.apache.hive.service.rpc.thrift.TGetCrossReferenceResp;
import org.apache.hive.service.rpc.thrift.TGetDelegationTokenReq;
import org.apache.hive.service.rpc.thrift.TGetDelegationTokenResp;
import org.apache.hive.service.rpc.thrift.TGetFunctionsReq;
import org.apache.hive.service.rpc.thrift.TGetFunctionsResp;
import org.apache.hive.service.rpc.thrift.TGetInfoReq;
import org.apache.hive.service.rpc.thrift.TGetInfoResp;
import org.apache.hive.service.rpc.thrift.TGetInfoValue;
import org.apache.hive.service.rpc.thrift.TGetOperationStatusReq;
import org.apache.hive.service.rpc.thrift.TGetOperationStatusResp;
import org.apache.hive.service.rpc.thrift.TGetPrimaryKeysReq;
import org.apache.hive.service.rpc.thrift.TGetPrimaryKeysResp;
import org.apache.hive.service.rpc.thrift.TGetQueryIdReq;
import org.apache.hive.service.rpc.thrift.TGetQueryIdResp;
import org.apache.hive.service.rpc.thrift.TGetResultSetMetadataReq;
import org.apache.hive.service.rpc.thrift.TGetResultSetMetadataResp;
import org.apache.hive.service.rpc.thrift.TGetSchemasReq;
import org.apache.hive.service.rpc.thrift.TGetSchemasResp;
import org.apache.hive.service.rpc.thrift.TGetTableTypesReq;
import org.apache.hive.service.rpc.thrift.TGetTableTypesResp;
import org.apache.hive.service.rpc.thrift.TGetTablesReq;
import org.apache.hive.service.rpc.thrift.TGetTablesResp;
import org.apache.hive.service.rpc.thrift.TGetTypeInfoReq;
import org.apache.hive.service.rpc.thrift.TGetTypeInfoResp;
import org.apache.hive.service.rpc.thrift.TOpenSessionReq;
import org.apache.hive.service.rpc.thrift.TOpenSessionResp;
import org.apache.hive.service.rpc.thrift.TOperationHandle;
import org.apache.hive.service.rpc.thrift.TOperationState;
import org.apache.hive.service.rpc.thrift.TOperationType;
import org.apache.hive.service.rpc.thrift.TProtocolVersion;
import org.apache.hive.service.rpc.thrift.TRenewDelegationTokenReq;
import org.apache.hive.service.rpc.thrift.TRenewDelegationTokenResp;
import org.apache.hive.service.rpc.thrift.TSessionHandle;
import org.apache.hive.service.rpc.thrift.TSetClientInfoReq;
import org.apache.hive.service.rpc.thrift.TSetClientInfoResp;
import org.apache.hive.service.rpc.thrift.TStatus;
import org.apache.hive.service.rpc.thrift.TStatusCode;
import org.apache.hive.service.rpc.thrift.TUploadDataReq;
import org.apache.hive.service.rpc.thrift.TUploadDataResp;
import org.apache.thrift.TApplicationException;
import org.apache.thrift.TException;
import org.apache.thrift.protocol.TBinaryProtocol;
import org.apache.thrift.protocol.TMessage;
import org.apache.thrift.transport.TIOStreamTransport;
import org.apache.thrift.transport.TMemoryInputTransport;
import org.jspecify.annotations.Nullable;

/** HiveServer2's calls, for one socket or one HTTP request. */
final class HiveService implements TCLIService.Iface {
  static final int MAX_MESSAGE_BYTES = 2 << 20;
  private static final int MAX_ITEMS = 1000;
  private static final short LOG = 1;

  private static final Duration TOUCH_EVERY = Duration.ofSeconds(20);

  /** Hive's JDBC driver asks for so many rows at once, unless its user says otherwise. */
  private static final Map<String, String> ADVICE =
      Map.of("hive.server2.thrift.resultset.default.fetch.size", "10000");

  private static final Failure UNSUPPORTED =
      new Failure(ErrorCode.NOT_SUPPORTED.name(), "This call is not supported.");

  private final Login login;
  private final Connections connections;
  private final Heard heard;
  private final Set<Connection> opened = ConcurrentHashMap.newKeySet();
  private final TCLIService.Processor<HiveService> processor = new TCLIService.Processor<>(this);
  private boolean leftRunning;
  private int callNumber;
  private int messageBytes;
  private long lastReply = Connection.NO_REPLY;

  HiveService(Login login, Connections connections, Heard heard) {
    this.login = login;
    this.connections = connections;
    this.heard = heard;
  }

  /** The reply to one message. It throws if that is malformed. */
  byte[] process(byte[] message) throws TException {
    messageBytes = message.length;
    var reply = new ByteArrayOutputStream();
    processor.process(reading(message), new TBinaryProtocol(new TIOStreamTransport(reply)));
    return reply.toByteArray();
  }

  /**
   * The same over HTTP, where a message may come twice. Takes the number of the last reply that its
   * client had.
   */
  byte[] processOnce(byte[] message, long afterReply) throws TException {
    lastReply = afterReply;
    TBinaryProtocol in = reading(message);
    TMessage call = in.readMessageBegin();
    callNumber = call.seqid;
    if (!(changedBy(call, in) instanceof Connection connection)) {
      return process(message);
    }
    connection.clientHad(afterReply);
    return connection.replies.once(callNumber, message, () -> process(message));
  }

  /**
   * The session in which a call runs a statement or moves a cursor. Other calls can be repeated.
   */
  private @Nullable Connection changedBy(TMessage call, TBinaryProtocol in) throws TException {
    try {
      return switch (call.name) {
        case "ExecuteStatement" -> {
          var arguments = new TCLIService.ExecuteStatement_args();
          arguments.read(in);
          yield connections.get(requireNonNull(arguments.getReq()).getSessionHandle(), login);
        }
        case "FetchResults" -> {
          var arguments = new TCLIService.FetchResults_args();
          arguments.read(in);
          yield connections.holding(requireNonNull(arguments.getReq()).getOperationHandle(), login);
        }
        default -> null;
      };
    } catch (JobException _) {
      // The call itself says that its handle is unknown.
      return null;
    }
  }

  private static TBinaryProtocol reading(byte[] message) throws TException {
    return new TBinaryProtocol(new TMemoryInputTransport(message), message.length, MAX_ITEMS);
  }

  boolean hasLiveSession() {
    return opened.stream().anyMatch(connection -> !connection.isIdleFor(Connections.IDLE_FOR));
  }

  /** Whether the reply to an HTTP request leaves its client waiting for a statement's end. */
  boolean leftRunning() {
    return leftRunning;
  }

  /** The request has come from dbt, and so have any sessions that it has opened. */
  void cameFromDbt() {
    opened.forEach(Connection::openedByDbt);
  }

  /** Its socket is closed, so nobody is left to use the sessions. */
  void closeSessions() {
    opened.forEach(connections::close);
  }

  private <R> R answer(Function<TStatus, R> reply, Consumer<R> fill) {
    R made = reply.apply(new TStatus(TStatusCode.SUCCESS_STATUS));
    try (var _ = connections.holdMessage(login, messageBytes)) {
      fill.accept(made);
      return made;
    } catch (RuntimeException e) {
      return reply.apply(Failure.of(e).status());
    }
  }

  @Override
  public TOpenSessionResp OpenSession(TOpenSessionReq request) {
    TProtocolVersion asked = request.getClient_protocol();
    TProtocolVersion version =
        asked == null || asked.getValue() > SessionOptions.NEWEST.getValue()
            ? SessionOptions.NEWEST
            : asked;
    return answer(
        status -> new TOpenSessionResp(status, version),
        reply -> {
          var options =
              new SessionOptions(requireNonNullElse(request.getConfiguration(), Map.of()), version);
          Map<String, String> settings = options.settings();
          Connection connection = connections.open(login, options.team());
          try {
            var _ =
                new StatementRun(connection)
                    .perform(run -> run.execute(settings, options.statements()));
          } catch (RuntimeException e) {
            connections.close(connection);
            throw e;
          }
          opened.add(connection);
          connection.replies.openedBy(callNumber);
          reply.setSessionHandle(new TSessionHandle(Handles.of(connection.id)));
          reply.setConfiguration(ADVICE);
        });
  }

  @Override
  public TCloseSessionResp CloseSession(TCloseSessionReq request) {
    return answer(
        TCloseSessionResp::new,
        _ ->
            connections.closeOnce(
                Handles.idOf(request.getSessionHandle()),
                () -> {
                  Connection connection = connections.get(request.getSessionHandle(), login);
                  opened.remove(connection);
                  connections.close(connection);
                }));
  }

  @Override
  public TGetInfoResp GetInfo(TGetInfoReq request) {
    String value =
        switch (request.getInfoType()) {
          case CLI_SERVER_NAME, CLI_DBMS_NAME -> "Daybreak";
          case CLI_DBMS_VER -> Api.VERSION;
          case CLI_IDENTIFIER_QUOTE_CHAR -> "`";
          case null, default -> "";
        };
    return answer(
        status -> new TGetInfoResp(status, TGetInfoValue.stringValue(value)),
        _ -> connections.get(request.getSessionHandle(), login).touch());
  }

  @Override
  public TExecuteStatementResp ExecuteStatement(TExecuteStatementReq request) {
    return answer(
        TExecuteStatementResp::new,
        reply -> {
          Connection connection = connections.get(request.getSessionHandle(), login);
          // dbt retries only statements that it polls.
          UUID handle =
              connection.execute(
                  requireNonNull(request.getStatement()),
                  requireNonNullElse(request.getConfOverlay(), Map.of()),
                  request.isRunAsync() ? heard : Heard.EVERYTHING,
                  lastReply);
          leftRunning = request.isRunAsync();
          Operation operation = connection.get(handle);
          if (request.getQueryTimeout() > 0) {
            operation.cancelAfter(
                Duration.ofSeconds(Math.min(request.getQueryTimeout(), Integer.MAX_VALUE)));
          }
          reply.setOperationHandle(
              request.isRunAsync() ? handleOf(handle) : onceEnded(connection, handle));
        });
  }

  /** A session whose client waits for an answer is not idle. */
  private static Operation ended(Connection connection, UUID handle) {
    Operation operation = connection.get(handle);
    while (!operation.await(TOUCH_EVERY)) {
      connection.touch();
    }
    return operation;
  }

  private Cursor rowsOf(@Nullable TOperationHandle handle) {
    return ended(connections.holding(handle, login), Handles.idOf(handle)).rows();
  }

  private static TOperationHandle onceEnded(Connection connection, UUID handle) {
    Operation operation = ended(connection, handle);
    var _ = operation.tell();
    if (operation.failure() instanceof Failure failure) {
      connection.close(handle);
      throw new Failure.Raised(failure.asHiveSaysIt(operation.sql));
    }
    return handleOf(handle);
  }

  private static TOperationHandle handleOf(UUID handle) {
    return new TOperationHandle(Handles.of(handle), TOperationType.EXECUTE_STATEMENT, true);
  }

  private TOperationHandle ask(
      @Nullable TSessionHandle session, Function<Metadata, Result> question) {
    Connection connection = connections.get(session, login);
    return onceEnded(
        connection, connection.start("", run -> question.apply(new Metadata(run, connection))));
  }

  private Operation operation(@Nullable TOperationHandle handle) {
    Connection connection = connections.holding(handle, login);
    connection.clientHad(lastReply);
    return connection.get(Handles.idOf(handle));
  }

  @Override
  public TGetOperationStatusResp GetOperationStatus(TGetOperationStatusReq request) {
    return answer(
        TGetOperationStatusResp::new,
        reply -> {
          Operation operation = operation(request.getOperationHandle());
          operation.holdPoll();
          TOperationState state = operation.tell();
          leftRunning = state == TOperationState.RUNNING_STATE;
          reply.setOperationState(state);
          reply.setHasResultSet(true);
          if (state != TOperationState.RUNNING_STATE
              && operation.failure() instanceof Failure failure) {
            reply.setErrorMessage(failure.text());
            reply.setSqlState(failure.sqlState());
          }
        });
  }

  @Override
  public TCancelOperationResp CancelOperation(TCancelOperationReq request) {
    return answer(TCancelOperationResp::new, _ -> operation(request.getOperationHandle()).cancel());
  }

  @Override
  public TCloseOperationResp CloseOperation(TCloseOperationReq request) {
    TOperationHandle handle = request.getOperationHandle();
    UUID id = Handles.idOf(handle);
    return answer(
        TCloseOperationResp::new,
        _ -> connections.closeOnce(id, () -> connections.holding(handle, login).close(id)));
  }

  @Override
  public TGetResultSetMetadataResp GetResultSetMetadata(TGetResultSetMetadataReq request) {
    return answer(
        TGetResultSetMetadataResp::new,
        reply -> reply.setSchema(RowSets.schemaOf(rowsOf(request.getOperationHandle()).columns)));
  }

  @Override
  public TFetchResultsResp FetchResults(TFetchResultsReq request) {
    return answer(
        TFetchResultsResp::new,
        reply -> {
          if (request.getFetchType() == LOG) {
            var _ = operation(request.getOperationHandle());
            // The log, which Beeline shows, is empty.
            reply.setResults(RowSets.of(RowSets.emptyColumns(Result.NONE.first().columns()), 0));
            reply.setHasMoreRows(false);
            return;
          }
          Cursor rows = rowsOf(request.getOperationHandle());
          long offset = rows.position();
          TFetchOrientation way = request.getOrientation();
          if (way != TFetchOrientation.FETCH_NEXT
              && !(way == TFetchOrientation.FETCH_FIRST && offset == 0)) {
            throw new JobException(ErrorCode.NOT_SUPPORTED, "A result can only be read forwards.");
          }
          reply.setResults(RowSets.of(nextRows(request), offset));
          reply.setHasMoreRows(rows.hasMore());
        });
  }

  /** Waits for a leader as a statement does, while the operation is open. */
  private List<WireColumn> nextRows(TFetchResultsReq request) {
    while (true) {
      try {
        // Rows that were read ahead are not for a token that has been revoked since.
        var _ = login.client().identity();
        return rowsOf(request.getOperationHandle()).next(request.getMaxRows());
      } catch (UnreachableException | Failure.Raised e) {
        if (!Failure.of(e).is(ErrorCode.NO_LEADER)) {
          throw e;
        }
        var _ = operation(request.getOperationHandle());
      }
    }
  }

  @Override
  public TGetQueryIdResp GetQueryId(TGetQueryIdReq request) {
    try {
      return new TGetQueryIdResp(
          requireNonNullElse(operation(request.getOperationHandle()).job(), ""));
    } catch (JobException _) {
      return new TGetQueryIdResp("");
    }
  }

  @Override
  public TSetClientInfoResp SetClientInfo(TSetClientInfoReq request) {
    return answer(
        TSetClientInfoResp::new, _ -> connections.get(request.getSessionHandle(), login).touch());
  }

  @Override
  public TGetTypeInfoResp GetTypeInfo(TGetTypeInfoReq request) {
    return answer(
        TGetTypeInfoResp::new,
        reply -> reply.setOperationHandle(ask(request.getSessionHandle(), _ -> Metadata.types())));
  }

  @Override
  public TGetCatalogsResp GetCatalogs(TGetCatalogsReq request) {
    return answer(
        TGetCatalogsResp::new,
        reply ->
            reply.setOperationHandle(ask(request.getSessionHandle(), _ -> Metadata.catalogs())));
  }

  @Override
  public TGetSchemasResp GetSchemas(TGetSchemasReq request) {
    return answer(
        TGetSchemasResp::new,
        reply ->
            reply.setOperationHandle(
                ask(
                    request.getSessionHandle(),
                    all -> all.in(request.getCatalogName()).schemas(request.getSchemaName()))));
  }

  @Override
  public TGetTablesResp GetTables(TGetTablesReq request) {
    return answer(
        TGetTablesResp::new,
        reply ->
            reply.setOperationHandle(
                ask(
                    request.getSessionHandle(),
                    all ->
                        all.in(request.getCatalogName())
                            .tables(
                                request.getSchemaName(),
                                request.getTableName(),
                                request.getTableTypes()))));
  }

  @Override
  public TGetTableTypesResp GetTableTypes(TGetTableTypesReq request) {
    return answer(
        TGetTableTypesResp::new,
        reply ->
            reply.setOperationHandle(ask(request.getSessionHandle(), _ -> Metadata.tableTypes())));
  }

  @Override
  public TGetColumnsResp GetColumns(TGetColumnsReq request) {
    return answer(
        TGetColumnsResp::new,
        reply ->
            reply.setOperationHandle(
                ask(
                    request.getSessionHandle(),
                    all ->
                        all.in(request.getCatalogName())
                            .columns(
                                request.getSchemaName(),
                                request.getTableName(),
                                request.getColumnName()))));
  }

  @Override
  public TGetFunctionsResp GetFunctions(TGetFunctionsReq request) {
    return answer(
        TGetFunctionsResp::new,
        reply ->
            reply.setOperationHandle(
                ask(
                    request.getSessionHandle(),
                    all ->
                        all.in(request.getCatalogName())
                            .functions(request.getSchemaName(), request.getFunctionName()))));
  }

  @Override
  public TGetPrimaryKeysResp GetPrimaryKeys(TGetPrimaryKeysReq request) {
    return answer(
        TGetPrimaryKeysResp::new,
        reply ->
            reply.setOperationHandle(ask(request.getSessionHandle(), _ -> Metadata.primaryKeys())));
  }

  @Override
  public TGetCrossReferenceResp GetCrossReference(TGetCrossReferenceReq request) {
    return answer(
        TGetCrossReferenceResp::new,
        reply ->
            reply.setOperationHandle(ask(request.getSessionHandle(), _ -> Metadata.foreignKeys())));
  }

  @Override
  public TGetDelegationTokenResp GetDelegationToken(TGetDelegationTokenReq request) {
    var reply = new TGetDelegationTokenResp();
    reply.setStatus(UNSUPPORTED.status());
    return reply;
  }

  @Override
  public TCancelDelegationTokenResp CancelDelegationToken(TCancelDelegationTokenReq request) {
    var reply = new TCancelDelegationTokenResp();
    reply.setStatus(UNSUPPORTED.status());
    return reply;
  }

  @Override
  public TRenewDelegationTokenResp RenewDelegationToken(TRenewDelegationTokenReq request) {
    var reply = new TRenewDelegationTokenResp();
    reply.setStatus(UNSUPPORTED.status());
    return reply;
  }

  @Override
  public TUploadDataResp UploadData(TUploadDataReq request) throws TException {
    throw new TApplicationException(TApplicationException.UNKNOWN_METHOD, UNSUPPORTED.text());
  }

  @Override
  public TDownloadDataResp DownloadData(TDownloadDataReq request) throws TException {
    throw new TApplicationException(TApplicationException.UNKNOWN_METHOD, UNSUPPORTED.text());
  }
}
