package dev.daybreak.sql.bind;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.FieldIds;
import dev.daybreak.plan.table.GuessedTypes;
import dev.daybreak.plan.table.TableSchema;
import dev.daybreak.sql.bind.names.Column;
import dev.daybreak.sql.bind.names.TableColumn;
import dev.daybreak.sql.syntax.Limits;
import dev.daybreak.sql.syntax.Script;
import dev.daybreak.sql.syntax.ViewRows;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds types for the columns that have no value, as on a night with no rows. Each starts as the
 * keyword NULL, of which {@code day + 1} is an integer. While the query is refused, or does not fit
 * its target, one column at a time gets a type that takes it further.
 */
public final class ValuelessColumns {
  private static final List<Type> TYPES =
      List.of(
          Type.DOUBLE,
          Type.DATE,
          Type.TIMESTAMP,
          Type.VARCHAR,
          Type.BIGINT,
          Type.TIMESTAMPTZ,
          Type.TIME,
          Type.BOOLEAN);
  private static final Set<ErrorCode> MAY_BE_OF_TYPES =
      Set.of(
          ErrorCode.TYPE_MISMATCH,
          ErrorCode.BAD_CAST,
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.NOT_SUPPORTED);

  /** The parts that all attempts together may bind. */
  private static final long MAX_WORK = 10L * Limits.PLAN_SIZE;

  /**
   * @param progress the expressions that were bound before a failure; without one, more than any
   *     such count, less the outputs that do not fit
   */
  private record Attempt(
      Map<TableColumn, Type> types,
      @Nullable Select select,
      List<Column> outputs,
      ViewRows.@Nullable Naming naming,
      @Nullable JobException failure,
      long progress) {
    Type typeOf(int output) {
      return outputs.get(output).value().type();
    }

    boolean isFinal() {
      return progress == Long.MAX_VALUE
          || (failure != null && !MAY_BE_OF_TYPES.contains(failure.code()));
    }
  }

  private record Retyping(TableColumn column, Type type) {}

  private final Script script;
  private final Map<String, TableSchema> tables;
  private final ZonedDateTime now;
  private final ToIntFunction<Select> misfits;
  private final SetMultimap<String, String> namesPassedOn = HashMultimap.create();
  private long work;

  public ValuelessColumns(
      Script script,
      Map<String, TableSchema> tables,
      ZonedDateTime now,
      ToIntFunction<Select> misfits) {
    this.script = script;
    this.tables = tables;
    this.now = now;
    this.misfits = misfits;
  }

  /** Binds the query, or throws the failure of the attempt that went furthest. */
  public Select bind() {
    return Objects.requireNonNull(best().select);
  }

  /** Binds the query, and gives by their names the outputs that only pass a table's column on. */
  public Map<String, TableColumn> copies() {
    Map<String, TableColumn> copies = new HashMap<>();
    for (Column output : best().outputs) {
      if (output.copied() instanceof TableColumn copied) {
        copies.putIfAbsent(output.name(), copied);
      }
    }
    return copies;
  }

  /** Binds the query, and gives what a cache of it must note for later draws. */
  public ViewRows.Naming naming() {
    return Objects.requireNonNull(best().naming);
  }

  /**
   * Gives the outputs that have {@link GuessedTypes}: those whose types would be others if a column
   * with no value, or a table's column of a guessed type, had fractions or times of day.
   */
  public List<String> guessed() {
    List<Retyping> inherited = inheritedGuesses();
    if (inherited.isEmpty() && valueless().isEmpty()) {
      return List.of();
    }
    Attempt best = best();
    BitSet guessed = new BitSet();
    findGuessed(best, inherited, guessed);
    // A plain copy is a guess even if the query would not run with a finer type.
    Set<TableColumn> sources = inherited.stream().map(Retyping::column).collect(Collectors.toSet());
    IntStream.range(0, best.outputs.size())
        .filter(i -> sources.contains(best.outputs.get(i).copied()))
        .forEach(guessed::set);
    for (Type finer : List.of(Type.DOUBLE, Type.TIMESTAMP)) {
      List<Retyping> changes =
          valueless().stream()
              // Only Spark computes numbers and dates from text.
              .filter(
                  name ->
                      script.origin().spark() != null || !Type.VARCHAR.equals(best.types.get(name)))
              .map(name -> new Retyping(name, finer))
              .toList();
      findGuessed(best, changes, guessed);
    }
    return guessed.stream().mapToObj(Objects.requireNonNull(best.select).names()::get).toList();
  }

  private List<Retyping> inheritedGuesses() {
    List<Retyping> changes = new ArrayList<>();
    for (var table : new TreeMap<>(tables).entrySet()) {
      for (Field column : table.getValue().columns()) {
        if (table.getValue().fieldIds() instanceof FieldIds ids
            && ids.guessed().contains(column.name())) {
          var name = new TableColumn(table.getKey(), column.name());
          changes.add(new Retyping(name, GuessedTypes.finer(column.type())));
        }
      }
    }
    return changes;
  }

  private void findGuessed(Attempt start, List<Retyping> changes, BitSet guessed) {
    if (changes.isEmpty()) {
      return;
    }
    Map<TableColumn, Type> types = new HashMap<>(start.types);
    changes.forEach(change -> types.put(change.column, change.type));
    Attempt finer = attempt(types, true);
    IntStream.range(0, finer.outputs.size())
        .filter(i -> !finer.typeOf(i).equals(start.typeOf(i)))
        .filter(i -> !GuessedTypes.finer(start.typeOf(i)).equals(start.typeOf(i)))
        .forEach(guessed::set);
    int half = changes.size() / 2;
    if (finer.failure != null && half > 0 && work < 2 * MAX_WORK) {
      findGuessed(start, changes.subList(0, half), guessed);
      findGuessed(start, changes.subList(half, changes.size()), guessed);
    }
  }

  private List<TableColumn> valueless() {
    return tables.keySet().stream()
        .sorted()
        .flatMap(
            table ->
                Objects.requireNonNull(tables.get(table)).valueless().stream()
                    .map(column -> new TableColumn(table, column)))
        .toList();
  }

  private Attempt best() {
    List<TableColumn> names = valueless();
    Attempt best = attempt(Map.of());
    for (int next = 0, inVain = 0; inVain < names.size() && !best.isFinal(); next++) {
      Attempt retyped = retyped(best, names.get(next % names.size()));
      inVain = retyped.progress > best.progress ? 0 : inVain + 1;
      best = retyped;
    }
    if (best.failure != null) {
      throw best.failure;
    }
    Set<TableColumn> typed = best.types.keySet();
    return asText(best, names.stream().filter(name -> !typed.contains(name)).toList());
  }

  /**
   * To Spark and DuckDB such a column is text, and a new table that had it as an integer would
   * round the values of later nights. Only Spark computes with text, so in DuckDB's dialect no
   * output may become anything else.
   */
  private Attempt asText(Attempt start, List<TableColumn> names) {
    if (names.isEmpty() || work >= MAX_WORK) {
      return start;
    }
    Map<TableColumn, Type> types = new HashMap<>(start.types);
    names.forEach(name -> types.put(name, Type.VARCHAR));
    Attempt text = attempt(types);
    if (text.progress >= start.progress) {
      List<Type> changed =
          IntStream.range(0, text.outputs.size())
              .filter(i -> !text.typeOf(i).equals(start.typeOf(i)))
              .mapToObj(text::typeOf)
              .toList();
      if (script.origin().spark() != null
          || changed.stream().allMatch(type -> type.string() || type.nested())) {
        return changed.isEmpty() ? start : text;
      }
    }
    int half = names.size() / 2;
    return half == 0
        ? start
        : asText(asText(start, names.subList(0, half)), names.subList(half, names.size()));
  }

  /** Binds the query, and gives by table the names that would mean its column if it had one. */
  public SetMultimap<String, String> namesPassedOn() {
    var _ = bind();
    return namesPassedOn;
  }

  private Attempt retyped(Attempt start, TableColumn name) {
    Attempt best = start;
    for (Type type : TYPES) {
      if (work < MAX_WORK && best.progress < Long.MAX_VALUE) {
        Map<TableColumn, Type> types = new HashMap<>(start.types);
        types.put(name, type);
        Attempt other = attempt(types);
        best = other.progress > best.progress ? other : best;
      }
    }
    return best;
  }

  private Attempt attempt(Map<TableColumn, Type> types) {
    return attempt(types, false);
  }

  private Attempt attempt(Map<TableColumn, Type> types, boolean seeksGuesses) {
    Context context = new Context(script, tables, now, types);
    context.seeksGuesses = seeksGuesses;
    try {
      Select select = QueryBinder.bindStatement(script, context);
      return new Attempt(
          types,
          select,
          context.outputs,
          context.outputNaming,
          null,
          Long.MAX_VALUE - misfits.applyAsInt(select));
    } catch (JobException e) {
      return new Attempt(types, null, List.of(), null, e, context.expressionsBound);
    } finally {
      work += context.size();
      namesPassedOn.putAll(context.lateColumns.namesByTable());
    }
  }
}
