package dev.daybreak.sql;

import com.google.common.collect.Sets;
import dev.daybreak.engine.expr.Constants;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.Doubt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Follows how dates and times are written in text, and refuses to compare a column such as that of
 * 2026.01.31 or 09:30 with a value of another shape.
 */
final class Spellings {
  /** A lone 0 or 1 is none, and is in the check of a parameter of digits. Nor is 9999. */
  private static final Pattern MAY_BE_MOMENT = Pattern.compile("(?s)(?!0000|[01]$|9{4,}$)\\d.*");

  private static final Set<Function> CHOICES =
      Set.of(Function.CASE, Function.COALESCE, Function.TRY, Function.LEAST, Function.GREATEST);

  private static final Set<Function> CUTS =
      Set.of(Function.LEFT, Function.RIGHT, Function.SUBSTRING, Function.SPLIT_PART);

  /**
   * @param shape with each digit as a 9
   * @param reason the refusal, if it is a file's column and not the query's own text
   * @param whole the column's shape, if this is a part that the query has cut from it
   */
  private record Spelling(String shape, @Nullable String reason, @Nullable String whole) {
    Spelling(String shape, @Nullable String reason) {
      this(shape, reason, null);
    }

    /** For an order, the query may give only the start of a value, such as the year. */
    boolean admits(Spelling other, boolean ordered) {
      if (whole != null) {
        // Any run of the column's fields will do, since one query may cut both days and months.
        return shape.equals(other.shape)
            || Pattern.compile("(?<!9)" + Pattern.quote(other.shape) + "(?!9)")
                .matcher(whole)
                .find();
      }
      // A part of a column judges for both.
      return other.whole != null
          || shape.equals(other.shape)
          || (ordered
              && other.reason == null
              && shape.startsWith(other.shape)
              && shape.charAt(other.shape.length()) != '9');
    }
  }

  private final Map<Symbol, Set<Spelling>> spellings = new HashMap<>();
  private final Predicate<Expr> isIsoDate;

  private final Parts parts;

  /** Gives the doubt about a text that is taken from a nested value. */
  interface Parts {
    @Nullable Doubt doubtOf(Call part);
  }

  Spellings(Predicate<Expr> isIsoDate, Parts parts) {
    this.isIsoDate = isIsoDate;
    this.parts = parts;
  }

  static boolean isPart(Call call) {
    return call.function() == Function.FIELD
        || call.function() == Function.ELEMENT
        || call.function() == Function.VARIABLE;
  }

  void scan(Symbol column, @Nullable Doubt doubt) {
    if (doubt != null && doubt.shape() instanceof String shape) {
      spellings.put(column, Set.of(new Spelling(shape, doubt.reason())));
    }
  }

  void flow(Expr value, Symbol output) {
    spellings.merge(output, of(value), (a, b) -> Sets.union(a, b).immutableCopy());
  }

  /** The first side is compared with each of the others. */
  void compare(List<? extends Expr> sides, boolean ordered) {
    for (Spelling first : of(sides.getFirst())) {
      for (Expr side : sides.subList(1, sides.size())) {
        for (Spelling other : of(side)) {
          requireAdmits(first, other, ordered);
          requireAdmits(other, first, ordered);
        }
      }
    }
  }

  private static void requireAdmits(Spelling column, Spelling other, boolean ordered) {
    if (column.reason != null && !column.admits(other, ordered)) {
      throw new JobException(ErrorCode.TYPE_MISMATCH, column.reason);
    }
  }

  private Set<Spelling> of(Expr value) {
    if (!value.type().equals(Type.VARCHAR)) {
      return Set.of();
    }
    return switch (value) {
      case Symbol symbol -> spellings.getOrDefault(symbol, Set.of());
      case Literal.Text text when MAY_BE_MOMENT.matcher(text.value()).matches() ->
          Set.of(new Spelling(text.value().replaceAll("\\d", "9"), null));
      case Call call when isPart(call) ->
          parts.doubtOf(call) instanceof Doubt doubt && doubt.shape() instanceof String shape
              ? Set.of(new Spelling(shape, doubt.reason()))
              : Set.of();
      case Call call when CHOICES.contains(call.function()) -> {
        Set<Spelling> all = new LinkedHashSet<>();
        call.args().forEach(arg -> all.addAll(of(arg)));
        yield all;
      }
      case Call call when DoubtfulColumns.onlyTidies(call) -> of(call.args().getFirst());
      case Call call when CUTS.contains(call.function()) -> partsOf(call);
      default -> isIsoDate.test(value) ? Set.of(new Spelling("9999-99-99", null)) : Set.of();
    };
  }

  /** Cuts a column's shape as the call cuts its values. A single field is mere digits. */
  private Set<Spelling> partsOf(Call cut) {
    Set<Spelling> cuts = new LinkedHashSet<>();
    for (Spelling text : of(cut.args().getFirst())) {
      List<Expr> args = new ArrayList<>(cut.args());
      args.set(0, Literal.of(text.shape));
      if (text.reason != null
          && Constants.fold(new Call(cut.function(), args, cut.type())) instanceof Literal.Text part
          && part.value().matches("9+[^9]9.*")) {
        cuts.add(
            new Spelling(
                part.value(), text.reason, Objects.requireNonNullElse(text.whole, text.shape)));
      }
    }
    return cuts;
  }
}
