package dev.daybreak.connect.plan;

import dev.daybreak.connect.arrow.DataTypes;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.WindowCall;
import dev.daybreak.sql.syntax.DataFrames;
import dev.daybreak.sql.syntax.Expression;
import dev.daybreak.sql.syntax.Expression.Aliased;
import dev.daybreak.sql.syntax.Expression.Star;
import dev.daybreak.sql.syntax.Invocation;
import dev.daybreak.sql.syntax.Language;
import dev.daybreak.sql.syntax.Limits;
import dev.daybreak.sql.syntax.Names;
import dev.daybreak.sql.syntax.Operators;
import dev.daybreak.sql.syntax.OrderItem;
import dev.daybreak.sql.syntax.Parser;
import dev.daybreak.sql.syntax.Query;
import dev.daybreak.sql.syntax.Source;
import dev.daybreak.sql.syntax.Window;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.apache.spark.connect.proto.Expression.SortOrder;
import org.apache.spark.connect.proto.Expression.UnresolvedStar;
import org.apache.spark.connect.proto.Expression.UpdateFields;
import org.apache.spark.connect.proto.Expression.Window.WindowFrame;
import org.apache.spark.connect.proto.SubqueryExpression;
import org.jspecify.annotations.Nullable;

/** Translates the values of one step. */
final class Expressions {
  private final Trees tree;
  private final References references;
  private final @Nullable Steps steps;
  private int depth;

  /** For values that stand in no step. Their names are taken as they are written. */
  Expressions(Trees tree) {
    this(tree, new References(tree, List.of(), false, null), null);
  }

  Expressions(Trees tree, References references, @Nullable Steps steps) {
    this.tree = tree;
    this.references = references;
    this.steps = steps;
  }

  /** Of a select list, with stars written out. */
  List<Expression> items(List<org.apache.spark.connect.proto.Expression> all) {
    List<Expression> items = new ArrayList<>();
    for (var each : all) {
      items.addAll(
          switch (each.getExprTypeCase()) {
            case UNRESOLVED_STAR -> references.expand(each.getUnresolvedStar());
            case UNRESOLVED_REGEX -> references.matching(each.getUnresolvedRegex().getColName());
            default -> List.of(item(each));
          });
    }
    return items;
  }

  /** Without any alias. */
  Expression value(org.apache.spark.connect.proto.Expression value) {
    return unnamed(item(value));
  }

  static Expression unnamed(Expression item) {
    return item instanceof Aliased named ? named.value() : item;
  }

  Expression item(org.apache.spark.connect.proto.Expression value) {
    if (++depth > Limits.CHAIN) {
      throw new JobException(ErrorCode.LIMIT_EXCEEDED, Limits.TOO_LONG);
    }
    Expression item =
        switch (value.getExprTypeCase()) {
          case LITERAL -> new Literals(tree).of(value.getLiteral());
          case UNRESOLVED_ATTRIBUTE -> references.nameOf(value.getUnresolvedAttribute());
          case UNRESOLVED_FUNCTION ->
              call(
                  value.getUnresolvedFunction().getFunctionName(),
                  value.getUnresolvedFunction().getArgumentsList(),
                  value.getUnresolvedFunction().getIsDistinct());
          case CALL_FUNCTION ->
              call(
                  value.getCallFunction().getFunctionName(),
                  value.getCallFunction().getArgumentsList(),
                  false);
          case EXPRESSION_STRING -> Parser.item(value.getExpressionString().getExpression());
          case UNRESOLVED_STAR, UNRESOLVED_REGEX -> tree.star();
          case ALIAS -> alias(value.getAlias());
          case CAST -> cast(value.getCast());
          case SORT_ORDER -> item(value.getSortOrder().getChild());
          case LAMBDA_FUNCTION ->
              new Expression.Lambda(
                  tree.at(),
                  value.getLambdaFunction().getArgumentsList().stream()
                      .map(each -> String.join(".", each.getNamePartsList()))
                      .toList(),
                  value(value.getLambdaFunction().getFunction()));
          case UNRESOLVED_NAMED_LAMBDA_VARIABLE ->
              tree.name(
                  String.join(".", value.getUnresolvedNamedLambdaVariable().getNamePartsList()));
          case WINDOW -> window(value.getWindow());
          case UNRESOLVED_EXTRACT_VALUE ->
              tree.operator(
                  Operators.SUBSCRIPT,
                  value(value.getUnresolvedExtractValue().getChild()),
                  value(value.getUnresolvedExtractValue().getExtraction()));
          case UPDATE_FIELDS -> edited(value.getUpdateFields());
          case NAMED_ARGUMENT_EXPRESSION ->
              new Expression.NamedArgument(
                  tree.at(),
                  value.getNamedArgumentExpression().getKey(),
                  value(value.getNamedArgumentExpression().getValue()));
          case COMMON_INLINE_USER_DEFINED_FUNCTION -> {
            var function = value.getCommonInlineUserDefinedFunction();
            yield PythonSteps.call(
                function,
                items(function.getArgumentsList()).stream().map(Expressions::unnamed).toList(),
                tree);
          }
          case SUBQUERY_EXPRESSION -> subquery(value.getSubqueryExpression());
          default -> throw Messages.unsupported(value.getExprTypeCase());
        };
    depth--;
    return item;
  }

  /** Null while the inputs are not known. */
  @Nullable Type typeOf(Expression value) {
    if (steps == null) {
      return null;
    }
    Source from =
        references.inputs().stream()
            .map(Frame::source)
            .reduce(
                (left, right) ->
                    new Source.Join(
                        tree.at(),
                        Source.JoinType.CROSS,
                        left,
                        right,
                        false,
                        false,
                        false,
                        null,
                        List.of()))
            .orElse(null);
    return steps
        .frames()
        .bind(Query.selecting(tree.at(), List.of(tree.as(value, "value")), from))
        .fields()
        .getFirst()
        .type();
  }

  Expression alias(org.apache.spark.connect.proto.Expression.Alias alias) {
    Expression value = value(alias.getExpr());
    return alias.getNameCount() == 1
        ? tree.as(value, alias.getName(0))
        : new Expression.AliasedColumns(
            tree.at(), value, alias.getNameList().stream().map(tree::name).toList());
  }

  private Expression edited(UpdateFields last) {
    Deque<Expression> args = new ArrayDeque<>();
    for (UpdateFields edit = last; ; edit = edit.getStructExpression().getUpdateFields()) {
      Expression path =
          new Expression.Row(
              tree.at(), Trees.partsOf(edit.getFieldName()).stream().map(tree::text).toList());
      args.push(
          new Expression.Row(
              tree.at(),
              edit.hasValueExpression()
                  ? List.of(path, value(edit.getValueExpression()))
                  : List.of(path)));
      if (!edit.getStructExpression().hasUpdateFields()) {
        args.push(value(edit.getStructExpression()));
        return tree.call(DataFrames.UPDATE_FIELDS, List.copyOf(args));
      }
    }
  }

  /** A cast keeps an alias. */
  private Expression cast(org.apache.spark.connect.proto.Expression.Cast cast) {
    Expression item = item(cast.getExpr());
    Expression value =
        new Expression.Cast(
            tree.at(),
            unnamed(item),
            cast.hasType()
                ? DataTypes.nameOf(cast.getType())
                : Parser.type(cast.getTypeStr(), Language.SPARK),
            cast.getEvalMode()
                == org.apache.spark.connect.proto.Expression.Cast.EvalMode.EVAL_MODE_TRY,
            false);
    return item instanceof Aliased named ? new Aliased(tree.at(), value, named.name()) : value;
  }

  private Expression call(
      String written, List<org.apache.spark.connect.proto.Expression> arguments, boolean distinct) {
    String name = Names.fold(written);
    boolean countsRows =
        name.equals("count")
            && !distinct
            && arguments.size() == 1
            && arguments.getFirst().hasUnresolvedStar();
    List<Expression> args = new ArrayList<>();
    for (Expression arg : countsRows ? List.<Expression>of() : items(arguments)) {
      if (arg instanceof Star star && star.owner() == null && steps != null) {
        args.addAll(
            name.equals("count") && !distinct
                ? List.of()
                : references.expand(UnresolvedStar.getDefaultInstance()));
      } else if (arg instanceof Star star
          && star.owner() != null
          && typeOf(star.owner()) instanceof Type struct) {
        struct
            .children()
            .forEach(
                field -> args.add(new Expression.Member(tree.at(), star.owner(), field.name())));
      } else {
        args.add(name.matches("struct|arrays_zip") ? arg : unnamed(arg));
      }
    }
    Expression call = new Calls(tree).of(name, args);
    return distinct && call instanceof Invocation aggregate ? aggregate.ofDistinctValues() : call;
  }

  List<OrderItem> order(List<SortOrder> keys) {
    return keys.stream()
        .map(
            key -> {
              boolean descending =
                  key.getDirection() == SortOrder.SortDirection.SORT_DIRECTION_DESCENDING;
              return new OrderItem(
                  value(key.getChild()),
                  descending,
                  key.getNullOrdering() == SortOrder.NullOrdering.SORT_NULLS_UNSPECIFIED
                      ? !descending
                      : key.getNullOrdering() == SortOrder.NullOrdering.SORT_NULLS_FIRST);
            })
        .toList();
  }

  private Expression window(org.apache.spark.connect.proto.Expression.Window window) {
    if (!(value(window.getWindowFunction()) instanceof Invocation call) || call.isOperator()) {
      throw new JobException(
          ErrorCode.TYPE_MISMATCH,
          "Only an aggregate or a window function can stand over a window.");
    }
    WindowFrame frame = window.getFrameSpec();
    return tree.over(
        call,
        items(window.getPartitionSpecList()).stream().map(Expressions::unnamed).toList(),
        order(window.getOrderSpecList()),
        frame.getFrameType() == WindowFrame.FrameType.FRAME_TYPE_UNDEFINED
            ? null
            : new Window.Frame(
                frame.getFrameType() == WindowFrame.FrameType.FRAME_TYPE_ROW,
                bound(frame.getLower(), WindowCall.Side.UNBOUNDED_PRECEDING),
                bound(frame.getUpper(), WindowCall.Side.UNBOUNDED_FOLLOWING)));
  }

  private Window.Bound bound(WindowFrame.FrameBoundary bound, WindowCall.Side unbounded) {
    if (!bound.hasValue()) {
      return new Window.Bound(bound.hasUnbounded() ? unbounded : WindowCall.Side.CURRENT_ROW, null);
    }
    var literal = bound.getValue().getLiteral();
    if (!literal.hasLong() && !literal.hasInteger()) {
      throw Messages.unsupported("A frame's bound that is no integer");
    }
    long offset = literal.hasLong() ? literal.getLong() : literal.getInteger();
    return new Window.Bound(
        offset < 0 ? WindowCall.Side.PRECEDING : WindowCall.Side.FOLLOWING,
        tree.number(Math.abs(offset)));
  }

  private Expression subquery(SubqueryExpression subquery) {
    List<Expression> sought = subquery.getInSubqueryValuesList().stream().map(this::value).toList();
    Query rows =
        steps == null
            ? Query.selecting(tree.at(), sought, null)
            : steps.subquery(subquery.getPlanId(), references);
    return switch (subquery.getSubqueryType()) {
      case SUBQUERY_TYPE_SCALAR -> new Expression.Subquery(tree.at(), rows);
      case SUBQUERY_TYPE_EXISTS -> new Expression.Exists(tree.at(), rows);
      case SUBQUERY_TYPE_IN ->
          new Expression.In(
              tree.at(),
              sought.size() == 1 ? sought.getFirst() : new Expression.Row(tree.at(), sought),
              new Expression.Subquery(tree.at(), rows),
              false);
      default -> throw Messages.unsupported("A table as an argument");
    };
  }
}
