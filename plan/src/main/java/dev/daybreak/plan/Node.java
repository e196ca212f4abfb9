package dev.daybreak.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.daybreak.plan.table.Judged;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator with its inputs. Rows have no order, except straight out of a {@link Sort}.
 *
 * <p>Where the order of tied rows could show (limits, row numbers, offsets, ROWS frames), ties
 * break on the input's remaining columns, left to right, ascending with nulls last.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Node {
  List<Symbol> outputs();

  /** An operator with one input. */
  sealed interface Unary extends Node {
    Node input();
  }

  /**
   * The rows of a table that pass every filter.
   *
   * @param columns all that outputs and filters use; a symbol's name is its column's name
   * @param judged null, unless the rows depend on which columns a query reads
   */
  record Scan(
      int id,
      String table,
      List<Symbol> columns,
      List<Expr> filters,
      List<Symbol> outputs,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Judged judged)
      implements Node {
    public Scan(
        int id, String table, List<Symbol> columns, List<Expr> filters, List<Symbol> outputs) {
      this(id, table, columns, filters, outputs, null);
    }

    /** A scan of the same rows. */
    public Scan with(int id, List<Symbol> columns, List<Expr> filters, List<Symbol> outputs) {
      return new Scan(id, table, columns, filters, outputs, judged);
    }
  }

  /**
   * The rows that an earlier stage wrote. Each split's slices say which.
   *
   * @param whole whether every split reads them all
   * @param only the buckets to read, if not all
   * @param except buckets to leave out, in ascending ranges that do not touch
   */
  record Read(
      int id,
      int stage,
      boolean whole,
      List<Symbol> outputs,
      @Nullable Buckets only,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<Buckets> except)
      implements Node {
    /** A range of buckets, which includes its start only. */
    public record Buckets(int from, int to) {}

    public Read(int id, int stage, boolean whole, List<Symbol> outputs) {
      this(id, stage, whole, outputs, null, List.of());
    }

    public Read withWhole(boolean copied) {
      return new Read(id, stage, copied, outputs, only, except);
    }

    public Read without(List<Buckets> leftOut) {
      return new Read(id, stage, whole, outputs, only, List.copyOf(leftOut));
    }

    public int bucketsLeftOut() {
      return except.stream().mapToInt(out -> out.to - out.from).sum();
    }

    /** The parts of a range of buckets that it does not leave out. */
    public List<Buckets> keptOf(int from, int to) {
      List<Buckets> kept = new ArrayList<>();
      int next = from;
      for (Buckets out : except) {
        if (next < Math.min(out.from, to)) {
          kept.add(new Buckets(next, Math.min(out.from, to)));
        }
        next = Math.max(next, out.to);
      }
      if (next < to) {
        kept.add(new Buckets(next, to));
      }
      return kept;
    }

    /** Adds up what it reads of a range, given a count for each of the stage's buckets. */
    public long total(long[] counts, int from, int to) {
      return keptOf(from, to).stream()
          .mapToLong(kept -> Arrays.stream(counts, kept.from, kept.to).sum())
          .sum();
    }
  }

  record Values(List<Symbol> outputs, List<List<Literal>> rows) implements Node {}

  /** The rows for which every conjunct is true, cut down to the outputs. */
  record Filter(Node input, List<Expr> conjuncts, List<Symbol> outputs) implements Unary {}

  /** One expression for each output. A column that only passes through keeps its symbol. */
  record Project(Node input, List<Symbol> outputs, List<Expr> exprs) implements Unary {}

  /**
   * Each row once for every list of expressions. Only a column that passes through in every list
   * may keep its symbol.
   */
  record Expand(Node input, List<Symbol> outputs, List<List<Expr>> projections) implements Unary {}

  /**
   * Each row once for every element of an array, entry of a map or part of a text, and not at all
   * if that is null.
   *
   * @param text the array, map or text
   * @param separator that of a text, and otherwise empty
   * @param position the part's, from 0
   * @param outputs any of the input's columns, the part and the position
   */
  record Unnest(
      Node input, Symbol text, String separator, Symbol part, Symbol position, List<Symbol> outputs)
      implements Unary {
    public Unnest over(Node rows, List<Symbol> columns) {
      return new Unnest(rows, text, separator, part, position, columns);
    }
  }

  /**
   * A row for each distinct key. Without keys, and not partial, exactly one row.
   *
   * @param partial whether a key may come out more than once, because a later step merges them
   */
  record Aggregate(Node input, List<Symbol> keys, List<AggregateCall> calls, boolean partial)
      implements Unary {
    @Override
    public List<Symbol> outputs() {
      return Stream.concat(keys.stream(), calls.stream().map(AggregateCall::output)).toList();
    }

    /** Whether its rows for one key can be merged later. */
    public boolean mayRepeatKeys() {
      return partial && calls.stream().allMatch(call -> call.step().writesStates());
    }
  }

  /**
   * Rows match if all keys are equal and all of the residual is true.
   *
   * @param outputs any of the symbols of the sides that the kind emits, in any order
   */
  record Join(
      JoinKind kind,
      Node left,
      Node right,
      List<Key> keys,
      List<Expr> residual,
      List<Symbol> outputs)
      implements Node {
    /** Two columns of one type, or of two integer types, or of decimals with one scale. */
    public record Key(Symbol left, Symbol right, boolean nullsMatch) {}

    public List<Symbol> leftKeys() {
      return keys.stream().map(Key::left).toList();
    }

    public List<Symbol> rightKeys() {
      return keys.stream().map(Key::right).toList();
    }
  }

  /**
   * What users' functions give for the input's rows.
   *
   * <p>Invariant: a function may answer otherwise each time. So this node stands once in a plan, in
   * a shared definition, and it or a later one ends its stage. Later stages read only its stored
   * rows.
   *
   * @param calls just one, unless they {@linkplain ForeignCode.Form#keepsRows keep the rows}
   * @param outputs every call's, after any of the input's columns if the rows are kept
   */
  record Foreign(Node input, List<Applied> calls, List<Symbol> outputs) implements Unary {
    /** One function, with its arguments. */
    public record Applied(ForeignCode code, List<Symbol> args, Symbol output) {}

    public ForeignCode.Form form() {
      return calls.getFirst().code.form();
    }

    /** Whether each batch is answered by itself, so that Python is free between two. */
    public boolean goesByBatches() {
      return form().keepsRows() && calls.stream().noneMatch(call -> call.code.takesIterator());
    }

    /** The struct by which the input must be grouped, if it must. */
    public List<Symbol> keys() {
      return form() == ForeignCode.Form.GROUPS
          ? List.of(calls.getFirst().args.getLast())
          : List.of();
    }

    public List<Symbol> arguments() {
      return calls.stream().flatMap(call -> call.args.stream()).distinct().toList();
    }
  }

  /** The input's columns, then one for each call. */
  record Window(Node input, List<Symbol> partition, List<SortKey> order, List<WindowCall> calls)
      implements Unary {
    @Override
    public List<Symbol> outputs() {
      return Stream.concat(input.outputs().stream(), calls.stream().map(WindowCall::output))
          .toList();
    }
  }

  /** The input of a window whose hot partitions are cut: each row with its piece, and context. */
  record CutWindow(Node input, WindowPieces pieces, List<WindowPieces.Hot> hot) implements Unary {
    @Override
    public List<Symbol> outputs() {
      return pieces.tagged();
    }
  }

  /**
   * A window over what a {@link CutWindow} made for one piece, or for all of them.
   *
   * @param hotPieces how many pieces there are besides piece 0
   */
  record WindowPiece(Node input, WindowPieces pieces, int hotPieces) implements Unary {
    @Override
    public List<Symbol> outputs() {
      return pieces.window().outputs();
    }
  }

  /**
   * The first rows of each group, in no order.
   *
   * @param partial whether more rows may come out, because a later step cuts them
   */
  record TopPerGroup(
      Node input, List<Symbol> partition, List<SortKey> order, int limit, boolean partial)
      implements Unary {
    @Override
    public List<Symbol> outputs() {
      return input.outputs();
    }
  }

  /** The rows in order, less the first {@code offset}, and at most {@code limit} of them. */
  record Sort(Node input, List<SortKey> order, long offset, long limit) implements Unary {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    @Override
    public List<Symbol> outputs() {
      return input.outputs();
    }
  }

  /** All rows of all inputs, whose columns match the outputs, new symbols, by position and type. */
  record Union(List<Node> inputs, List<Symbol> outputs) implements Node {}

  /**
   * One use of a subquery that is computed once. Uses with one id have equal inputs, and each names
   * that input's columns, by position, with symbols of its own.
   */
  record Shared(int id, Node input, List<Symbol> outputs) implements Unary {}

  /**
   * The body's rows, given a definition that is computed once. The optimizer makes these of {@link
   * Shared}.
   */
  record Let(int id, Node definition, Node body) implements Node {
    @Override
    public List<Symbol> outputs() {
      return body.outputs();
    }
  }

  /**
   * The rows of a query that reads itself, level by level, until a level is empty. All inputs match
   * the outputs, which are new symbols, by position and type.
   *
   * @param next makes a level from the one before, which it reads as a {@link Shared} or a {@link
   *     Use} with this id
   * @param earlier the levels before the current one, which the stager has stored
   */
  record Recursion(
      int id, Node current, Node next, List<Node> earlier, int mostLevels, List<Symbol> outputs)
      implements Node {}

  /**
   * Some columns of the definition of the enclosing {@link Let} or {@link Recursion} with this id.
   */
  record Use(int id, List<Symbol> outputs) implements Node {}

  /**
   * A filter of the input's keys, as rows of one BINARY column. Those of several parts of an input
   * together make the filter of the whole.
   *
   * @param bits the filter's size, a power of two
   * @param least null for a Bloom filter; else there is one key, and a bit for each value from this
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record BuildKeyFilter(
      Node input, List<Symbol> keys, int bits, @Nullable Long least, Symbol output)
      implements Unary {
    @Override
    public List<Symbol> outputs() {
      return List.of(output);
    }
  }

  /**
   * Drops some of the rows whose keys are not in the filter, which a {@link BuildKeyFilter} made.
   */
  record KeyFilter(Node input, List<Symbol> keys, Node filter) implements Node {
    @Override
    public List<Symbol> outputs() {
      return input.outputs();
    }
  }
}
