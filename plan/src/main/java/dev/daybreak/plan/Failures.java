package dev.daybreak.plan;

import java.util.ArrayList;
import java.util.List;

/**
 * Tells the expressions that fail on a value of the wrong form, such as a cast of text. A query may
 * rely on a join or another condition to keep such values from them. Overflows do not count, since
 * nearly all arithmetic could have one.
 */
public final class Failures {
  private Failures() {}

  public static boolean mayReject(Expr expr) {
    if (!(expr instanceof Call call) || call.function() == Function.FAULT) {
      return false;
    }
    return call.function() == Function.TRY
        ? mayObject(call)
        : rejects(call) || call.args().stream().anyMatch(Failures::mayReject);
  }

  /** Whether a TRY or a TRY_CAST also gives null for a good value that its type cannot hold. */
  public static boolean hidesObjections(Call call) {
    return (call.function() == Function.TRY || call.function() == Function.TRY_CAST)
        && call.args().size() > 1;
  }

  /** What a TRY tries, or any other expression itself. */
  public static Expr withoutTry(Expr expr) {
    return expr instanceof Call call && call.function() == Function.TRY
        ? call.args().getFirst()
        : expr;
  }

  /** Whether it may fail on such a value, which a query's own TRY does not hide. */
  private static boolean mayObject(Expr expr) {
    return expr instanceof Call call
        && call.function() != Function.FAULT
        && !(call.function() == Function.TRY && hidesObjections(call))
        && (objects(call) || call.args().stream().anyMatch(Failures::mayObject));
  }

  private static boolean objects(Call call) {
    Type type = call.type();
    return switch (call.function()) {
      case CAST, TRY_CAST ->
          call.args().getFirst().type().bytes()
              && !(call.args().getFirst() instanceof Literal)
              && (type.moment() || type.interval() || type.equals(Type.TIME))
              && !hidesObjections(call);
      default -> call.function() == Function.WHOLE_MICROS;
    };
  }

  /** A condition that is true just where this one is true or rejects a value. It rejects none. */
  public static Expr lenient(Expr condition) {
    return mayReject(condition)
        ? Exprs.test(Function.COALESCE, nullIfRejected(condition), isRejected(condition))
        : condition;
  }

  /** Whether the expression rejects a value of the row. This is never null, and rejects none. */
  public static Expr isRejected(Expr expr) {
    if (!(expr instanceof Call call) || !mayReject(call)) {
      return Exprs.FALSE;
    }
    boolean converts = call.function() == Function.CAST || call.function() == Function.STRPTIME;
    if (!converts && !isTest(call.function())) {
      return Exprs.test(Function.IS_NULL, nullIfRejected(Exprs.test(Function.IS_NULL, call)));
    }
    List<Expr> ways = new ArrayList<>();
    call.args().stream().filter(Failures::mayReject).forEach(arg -> ways.add(isRejected(arg)));
    if (converts) {
      List<Expr> tests = new ArrayList<>();
      tests.add(Exprs.test(Function.IS_NULL, nullIfRejected(call)));
      call.args().forEach(arg -> tests.add(Exprs.test(Function.IS_NOT_NULL, nullIfRejected(arg))));
      ways.add(Exprs.connect(Function.AND, tests));
    }
    return Exprs.connect(Function.OR, ways);
  }

  /**
   * The same value wherever it rejects none. TRY is slow for rows that fail, so a kernel that gives
   * null by itself is used where it can be.
   */
  public static Expr nullIfRejected(Expr expr) {
    if (!(expr instanceof Call call) || !mayReject(call)) {
      return expr;
    }
    if ((call.function() == Function.CAST || call.function() == Function.TRY_CAST)
        && !call.type().nested()) {
      Expr value = nullIfRejected(call.args().getFirst());
      return Exprs.isAsWritten(call)
          ? Exprs.castAsWritten(Function.TRY_CAST, call.type(), value)
          : Call.of(Function.TRY_CAST, call.type(), value, Exprs.TRUE);
    }
    Function same = call.function() == Function.STRPTIME ? Function.TRY_STRPTIME : call.function();
    boolean passesNullOn = same != call.function() || isTest(same);
    return passesNullOn
        ? new Call(same, call.args().stream().map(Failures::nullIfRejected).toList(), call.type())
        : Call.of(Function.TRY, call.type(), call, Exprs.TRUE);
  }

  private static boolean isTest(Function function) {
    return function == Function.NOT || function == Function.IN || Exprs.mirrored(function) != null;
  }

  private static boolean rejects(Call call) {
    List<Expr> args = call.args();
    return switch (call.function()) {
      case CAST -> !alwaysConverts(args.getFirst().type(), call.type());
      case TRY_CAST -> objects(call);
      case JSON_TEXT -> args.get(1).equals(Exprs.TRUE);
      case LIKE ->
          args.size() > 2 && !args.subList(1, args.size()).stream().allMatch(Lambdas::isConstant);
      case LPAD, RPAD ->
          !(args.getLast() instanceof Literal.Text padding) || padding.value().isEmpty();
      case JAVA_FORMAT, SORT_WITH -> true;
      case ERROR,
          RAISE,
          SPARK,
          MAKE_MAP,
          WHOLE_MICROS,
          STRPTIME,
          MAKE_DATE,
          MAKE_TIME,
          CHR,
          LEVENSHTEIN,
          SHIFT_LEFT ->
          true;
      case SQRT, LN, LOG2, LOG10, SIN, COS, TAN, ASIN, ACOS -> true;
      case REGEXP_MATCHES,
          REGEXP_FULL_MATCH,
          REGEXP_EXTRACT,
          REGEXP_REPLACE,
          REGEXP_SPLIT,
          REGEXP_EXTRACT_ALL,
          JAVA_GROUPED,
          TO_BASE,
          TO_FIXED ->
          !args.subList(1, args.size()).stream().allMatch(Lambdas::isConstant);
      // Logic and comparisons.
      case AND,
          OR,
          NOT,
          IS_NULL,
          IS_NOT_NULL,
          CASE,
          COALESCE,
          TRY,
          FAULT,
          EQUAL,
          NOT_EQUAL,
          LESS,
          LESS_EQUAL,
          GREATER,
          GREATER_EQUAL,
          NOT_DISTINCT,
          IN,
          LEAST,
          GREATEST,
          PER_ROW,
          ONE_ZERO ->
          false;
      // Arithmetic, which can only overflow.
      case REINTERPRET,
          ADD,
          SUBTRACT,
          MULTIPLY,
          DIVIDE,
          MEAN,
          QUOTIENT,
          INTEGER_DIVIDE,
          MODULO,
          NEGATE,
          ABS,
          SIGN,
          ROUND,
          TRUNCATE,
          ROUND_EVEN,
          FLOOR,
          CEIL,
          BIT_AND,
          BIT_OR,
          BIT_XOR,
          SHIFT_RIGHT,
          GCD,
          LCM,
          BIT_COUNT,
          CBRT,
          EXP,
          ATAN,
          SINH,
          COSH,
          TANH,
          ATAN2,
          POWER,
          IS_NAN,
          IS_INFINITE,
          IS_FINITE ->
          false;
      // Strings.
      case CONCAT,
          CONCAT_WS,
          LENGTH,
          OCTET_LENGTH,
          HEX,
          UPPER,
          LOWER,
          REVERSE,
          MD5,
          SHA1,
          SHA256,
          INITCAP,
          STRIP_ACCENTS,
          SUBSTRING,
          LEFT,
          RIGHT,
          TRIM,
          LTRIM,
          RTRIM,
          REPEAT,
          REPLACE,
          TRANSLATE,
          SPLIT_PART,
          STRPOS,
          STARTS_WITH,
          ENDS_WITH,
          CONTAINS,
          ASCII,
          PARTITION_VALUE ->
          false;
      // Dates and times. One that is infinite counts as an overflow.
      case EXTRA_NANOS,
          DATE_PART,
          DATE_TRUNC,
          DATE_DIFF,
          DATE_SUB,
          ADD_MONTHS,
          STEP,
          LAST_DAY,
          STRFTIME,
          TRY_STRPTIME ->
          false;
      // Nested values and lambdas.
      case MAKE_NESTED,
          FIELD,
          ALL_FIELDS,
          ELEMENT,
          MAP_VALUE,
          ARRAY_LENGTH,
          ARRAY_POSITION,
          ARRAY_SLICE,
          ARRAY_FLATTEN,
          ARRAY_ZIP,
          ARRAY_RANGE,
          ARRAY_JOIN,
          ARRAY_SORT,
          ARRAY_REVERSE,
          ARRAY_DISTINCT,
          ARRAY_INTERSECT,
          ARRAY_EXCEPT,
          SPLIT,
          ENCODED,
          ARRAY_OF_ENCODED,
          NULLS_LAST_KEY,
          LAMBDA,
          VARIABLE,
          LET,
          TRANSFORM,
          FILTER,
          REDUCE ->
          false;
      // Spark's lenient forms.
      case WRAPPING_ADD, WRAPPING_MULTIPLY, TRY_SPARK -> false;
    };
  }

  private static boolean alwaysConverts(Type from, Type to) {
    if (to.bytes() || from.bytes()) {
      return to.string();
    }
    if (!to.exact()) {
      return !(from.equals(Type.DOUBLE) && to.equals(Type.FLOAT));
    }
    // To 38 digits, only an overflow can fail.
    return !from.floating()
        && (!from.exact()
            || from.wholeDigits() <= to.wholeDigits()
            || to.precision() == Type.MAX_PRECISION);
  }
}
