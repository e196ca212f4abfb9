package dev.daybreak.sql.rewrite;

import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.Ids;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Node;
import dev.daybreak.plan.Nodes;
import dev.daybreak.plan.Select;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.table.FileMetadata;
import dev.daybreak.sql.tree.Trees;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Has the scans give {@link FileMetadata}, and carries that up beside their columns to where it is
 * asked for. The optimizer drops it wherever it is not used.
 */
public final class FileSupply {
  private static final Literal ASKS = Literal.of("the file");

  private final Ids ids;

  private final Map<Symbol, Symbol> files = new HashMap<>();

  private final Map<Integer, Node> sharedInputs = new HashMap<>();

  private FileSupply(Ids ids) {
    this.ids = ids;
  }

  /** Asks for the file that a column came from. */
  public static Expr fileOf(Expr column) {
    return Call.of(Function.SPARK, FileMetadata.TYPE, ASKS, column);
  }

  public static Select apply(Select select) {
    var pass = new FileSupply(new Ids(select.nextId()));
    Node root = Nodes.select(pass.carry(select.root()), select.root().outputs());
    return new Select(root, select.columns(), select.names(), select.order(), pass.ids.next());
  }

  public static JobException unknown() {
    return new JobException(
        ErrorCode.NOT_SUPPORTED,
        "input_file_name() and _metadata need the rows of one table of files, before they are grouped or joined.");
  }

  static boolean isQuestion(Call call) {
    return call.function() == Function.SPARK && call.args().getFirst().equals(ASKS);
  }

  private Node carry(Node original) {
    if (original instanceof Node.Shared shared) {
      Node input = sharedInputs.get(shared.id());
      if (input == null) {
        input = withOneFile(carry(shared.input()), shared.input().outputs());
        sharedInputs.put(shared.id(), input);
      }
      boolean hasFile = input.outputs().size() > shared.outputs().size();
      return new Node.Shared(
          shared.id(), input, hasFile ? withNewFile(shared.outputs()) : shared.outputs());
    }
    if (original instanceof Node.Union || original instanceof Node.Recursion) {
      Node all = Nodes.mapInputs(original, input -> withOneFile(carry(input), input.outputs()));
      int width = original.outputs().size();
      return all instanceof Node.Union union
              && union.inputs().stream().allMatch(input -> input.outputs().size() > width)
          ? new Node.Union(union.inputs(), withNewFile(union.outputs()))
          : Nodes.mapInputs(all, input -> Nodes.select(input, input.outputs().subList(0, width)));
    }
    Node carried = Nodes.mapInputs(original, this::carry);
    List<Symbol> given =
        Nodes.inputs(carried).stream().flatMap(input -> input.outputs().stream()).toList();
    Node node = Trees.mapExprs(carried, expr -> answered(expr, given));
    return switch (node) {
      case Node.Scan n -> {
        List<Symbol> columns = withNewFile(n.columns());
        yield n.with(n.id(), columns, n.filters(), withFiles(n.outputs(), columns));
      }
      case Node.Filter n ->
          new Node.Filter(n.input(), n.conjuncts(), withFiles(n.outputs(), given));
      case Node.Join n ->
          new Node.Join(
              n.kind(), n.left(), n.right(), n.keys(), n.residual(), withFiles(n.outputs(), given));
      case Node.Unnest n -> {
        inherit(n.part(), n.text(), given);
        yield n.over(n.input(), withFiles(n.outputs(), given));
      }
      case Node.Project n -> {
        for (int i = 0; i < n.outputs().size(); i++) {
          inherit(n.outputs().get(i), n.exprs().get(i), given);
        }
        List<Symbol> outputs = withFiles(n.outputs(), given);
        yield new Node.Project(
            n.input(),
            outputs,
            Nodes.<Expr>concat(n.exprs(), outputs.subList(n.exprs().size(), outputs.size())));
      }
      default -> node;
    };
  }

  /** A computed value has the file of its operands. One that has none has that of its row. */
  private void inherit(Symbol output, Expr value, List<Symbol> given) {
    List<Symbol> sources = filesOf(Exprs.symbols(value), given);
    sources = sources.isEmpty() && !(value instanceof Symbol) ? filesOf(given, given) : sources;
    if (sources.size() == 1) {
      files.put(output, sources.getFirst());
    }
  }

  private List<Symbol> filesOf(Collection<Symbol> columns, List<Symbol> given) {
    return columns.stream()
        .flatMap(column -> Stream.ofNullable(files.get(column)))
        .distinct()
        .filter(given::contains)
        .toList();
  }

  private List<Symbol> withFiles(List<Symbol> columns, List<Symbol> given) {
    return Nodes.concat(columns, filesOf(columns, given));
  }

  private List<Symbol> withNewFile(List<Symbol> columns) {
    Symbol file = ids.symbol(FileMetadata.NAME, FileMetadata.TYPE);
    columns.forEach(column -> files.put(column, file));
    return Nodes.concat(columns, List.of(file));
  }

  /** These columns, and their file if they have just one. */
  private Node withOneFile(Node node, List<Symbol> columns) {
    List<Symbol> own = filesOf(columns, node.outputs());
    return Nodes.select(node, own.size() == 1 ? Nodes.concat(columns, own) : columns);
  }

  private Expr answered(Expr expr, List<Symbol> given) {
    if (!(expr instanceof Call call)) {
      return expr;
    }
    if (isQuestion(call)) {
      return filesOf(Exprs.symbols(call), given).stream()
          .findFirst()
          .orElseThrow(FileSupply::unknown);
    }
    return new Call(
        call.function(),
        call.args().stream().map(arg -> answered(arg, given)).toList(),
        call.type());
  }
}
