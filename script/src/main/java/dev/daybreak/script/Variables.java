package dev.daybreak.script;

import static java.util.Objects.requireNonNull;

import dev.daybreak.engine.column.BatchStream;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.engine.memory.MemoryPool;
import dev.daybreak.engine.memory.TaskContext;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Query;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FilePiece;
import dev.daybreak.plan.table.PinnedTable;
import dev.daybreak.plan.table.TableFormat;
import dev.daybreak.plan.table.TableSpec;
import dev.daybreak.sql.scalar.Literals;
import dev.daybreak.sql.scalar.TimeParameters;
import dev.daybreak.storage.scan.Scanner;
import dev.daybreak.storage.store.ObjectStore;
import dev.daybreak.storage.table.Tables;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives variables their values. */
public final class Variables {
  /** Each value is logged, and is written out wherever it is used. */
  public static final int MAX_BYTES = 1 << 20;

  private static final long READ_MEMORY_BYTES = 64L << 20;

  /** In place of a name, it gives each field of a struct to the variable of the field's name. */
  static final String SEVERAL = "";

  private Variables() {}

  /** As a part of a name, if it is a string or an integer. */
  static Optional<String> textOf(SessionState session, String name) {
    return switch (session.variables().get(name)) {
      case Literal.Text text -> Optional.of(text.value());
      case Literal.Exact number when number.type().integral() ->
          Optional.of(number.value().toString());
      case null, default -> Optional.empty();
    };
  }

  static int lengthOf(Literal value) {
    return switch (value) {
      case Literal.Text text -> text.value().length();
      case Literal.Nested nested -> nested.bytes().length();
      case Literal.Null _, Literal.Exact _, Literal.Real _ -> 0;
    };
  }

  /**
   * Takes the {@linkplain Bound.Assignment#marks marks} of its assignment, unless 0.4.0 logged
   * that.
   */
  public static SessionState assign(
      SessionState session, String name, Literal value, @Nullable List<Boolean> marks) {
    if (lengthOf(value) > MAX_BYTES) {
      throw tooLarge();
    }
    if (!name.equals(SEVERAL)) {
      // The keyword is known by its identity, which a logged session would lose.
      return session.withVariable(
          name, Literals.isKeywordNull(value) ? new Literal.Null(Type.UNTYPED) : value, marks);
    }
    // Only Spark sets several, and its parameters are plain text.
    SessionState next = session;
    for (int i = 0; i < value.type().children().size(); i++) {
      next =
          next.withVariable(
              value.type().children().get(i).name(),
              Constants.evaluate(NestedExprs.field(value, i)),
              TimeParameters.marksOf(value.type().child(i)));
    }
    return next;
  }

  /** Takes a query of one value. */
  static Bound.Assignment assignment(String name, Query query) {
    Select select = query.select();
    Symbol value = select.columns().getFirst();
    Type carrier = carrierOf(value.type());
    if (carrier.equals(value.type())) {
      return new Bound.Assignment(name, query, value.type());
    }
    var ids = new Ids(select.nextId());
    Symbol carried = ids.symbol(value.name(), carrier);
    var converted =
        new Select(
            Nodes.extend(select.root(), Map.of(carried, retyped(value, carrier))),
            List.of(carried),
            select.names(),
            List.of(),
            ids.next());
    return new Bound.Assignment(
        name, new Query(converted, query.tables(), query.format()), value.type());
  }

  /** Parquet's interval has no sign and no microseconds, so one travels as its number. */
  private static Type carrierOf(Type type) {
    return type.interval()
        ? Type.BIGINT
        : new Type(
            type.kind(),
            type.precision(),
            type.scale(),
            type.variant(),
            type.children().stream()
                .map(part -> new Field(part.name(), carrierOf(part.type())))
                .toList());
  }

  private static Expr retyped(Expr value, Type type) {
    if (value.type().equals(type)) {
      return value;
    }
    return type.nested()
        ? NestedExprs.convert(value, type, Variables::retyped)
        : Call.of(Function.REINTERPRET, type, value);
  }

  /** The value that an assignment's query has written to this object. */
  public static Literal read(ObjectStore store, String url, Type type) {
    Literal carried = readCarried(store, url, carrierOf(type));
    return carried.type().equals(type) ? carried : Constants.evaluate(retyped(carried, type));
  }

  private static Literal readCarried(ObjectStore store, String url, Type type) {
    PinnedTable table =
        new Tables(store)
            .pin(
                new TableSpec(
                    url, TableFormat.PARQUET, List.of(new Field("value", type)), List.of()));
    if (table.sumOfSizes() > 2L * MAX_BYTES) {
      throw tooLarge();
    }
    List<Symbol> columns = List.of(new Ids(0).symbol("value", type));
    var scan = new Node.Scan(0, url, columns, List.of(), columns);
    List<FilePiece> pieces =
        table.files().stream().map(file -> new FilePiece(file, 0, file.size())).toList();
    var pool = new MemoryPool(READ_MEMORY_BYTES, 1);
    try (TaskContext task = pool.openTask(Path.of(System.getProperty("java.io.tmpdir", ".")));
        BatchStream rows =
            new Scanner(store, pool, false)
                .open(url, scan, List.of(), table.schema(), pieces, task)) {
      return Constants.valueAt(requireNonNull(rows.next()).column(0), 0, type);
    }
  }

  private static JobException tooLarge() {
    return new JobException(
        ErrorCode.LIMIT_EXCEEDED, "A variable's value can have 1 MiB at most. Keep it in a table.");
  }
}
