package dev.daybreak.engine.aggregate;

import dev.daybreak.plan.AggregateFunction;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The aggregate functions, written the obvious way on exact numbers. */
final class PlainAggregates {
  @SuppressWarnings("unchecked")
  private static final Comparator<Object> ORDER =
      Comparator.nullsLast((a, b) -> ((Comparable<Object>) a).compareTo(b));

  private static final MathContext PRECISE = new MathContext(120);

  private PlainAggregates() {}

  /** The result for a group, given each row's arguments. */
  static Object of(AggregateFunction function, List<List<Object>> rows) {
    List<List<Object>> whole =
        rows.stream().filter(row -> row.stream().limit(2).allMatch(Objects::nonNull)).toList();
    if (function == AggregateFunction.COUNT) {
      return BigInteger.valueOf(whole.size());
    }
    if (whole.isEmpty()) {
      return null;
    }
    Comparator<List<Object>> byFirst = Comparator.comparing(List::getFirst, ORDER);
    Comparator<List<Object>> byLast = Comparator.comparing(List::getLast, ORDER);
    Stream<BigInteger> integers = whole.stream().map(row -> (BigInteger) row.getFirst());
    return switch (function) {
      case COUNT -> throw new AssertionError();
      case SUM, TRY_SUM ->
          whole.getFirst().getFirst() instanceof Double
              ? (Object) sum(whole, row -> exact(row.getFirst())).doubleValue()
              : integers.reduce(BigInteger::add).orElseThrow();
      case MIN, ARG_MIN -> Collections.min(whole, byLast.thenComparing(byFirst)).getFirst();
      case MAX, ARG_MAX -> Collections.max(whole, byLast.thenComparing(byFirst)).getFirst();
      case BIT_AND -> integers.reduce(BigInteger::and).orElseThrow();
      case BIT_OR -> integers.reduce(BigInteger::or).orElseThrow();
      case BIT_XOR -> integers.reduce(BigInteger::xor).orElseThrow();
      case VAR_POP -> covariance(whole, 0, 0, 0);
      case COVAR_POP -> covariance(whole, 0, 1, 0);
      case VAR_SAMP -> whole.size() < 2 ? null : covariance(whole, 0, 0, 1);
      case COVAR_SAMP -> whole.size() < 2 ? null : covariance(whole, 0, 1, 1);
      case CORR -> {
        double spread =
            Math.sqrt(covariance(whole, 0, 0, 0)) * Math.sqrt(covariance(whole, 1, 1, 0));
        yield spread == 0 ? Double.NaN : Math.clamp(covariance(whole, 0, 1, 0) / spread, -1.0, 1.0);
      }
      case STRING_AGG, STRING_AGG_DESC -> {
        int key = whole.getFirst().size() == 2 ? 0 : 2;
        Comparator<Object> order =
            function == AggregateFunction.STRING_AGG
                ? ORDER
                : Comparator.nullsLast(ORDER.reversed());
        yield whole.stream()
            .sorted(
                Comparator.comparing((List<Object> row) -> row.get(key), order)
                    .thenComparing(byFirst))
            .map(row -> (String) row.getFirst())
            .collect(Collectors.joining((String) whole.getFirst().get(1)));
      }
    };
  }

  private static double covariance(List<List<Object>> rows, int x, int y, int lostDegrees) {
    long n = rows.size();
    return sum(rows, row -> exact(row.get(x)).multiply(exact(row.get(y))))
        .multiply(BigDecimal.valueOf(n))
        .subtract(sum(rows, row -> exact(row.get(x))).multiply(sum(rows, row -> exact(row.get(y)))))
        .divide(BigDecimal.valueOf(n * (n - lostDegrees)), PRECISE)
        .doubleValue();
  }

  private static BigDecimal sum(
      List<List<Object>> rows, java.util.function.Function<List<Object>, BigDecimal> term) {
    return rows.stream().map(term).reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  private static BigDecimal exact(Object real) {
    return new BigDecimal((Double) real);
  }
}
