package dev.daybreak.engine.expr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.daybreak.engine.column.Batch;
import dev.daybreak.engine.column.Column;
import dev.daybreak.engine.parse.ByteMatcher;
import dev.daybreak.engine.parse.JsonIndex;
import dev.daybreak.engine.parse.SharedParse;
import dev.daybreak.engine.spark.VariantKernels;
import dev.daybreak.engine.text.Civil;
import dev.daybreak.plan.Call;
import dev.daybreak.plan.Expr;
import dev.daybreak.plan.Exprs;
import dev.daybreak.plan.Field;
import dev.daybreak.plan.Function;
import dev.daybreak.plan.JobException;
import dev.daybreak.plan.Lambdas;
import dev.daybreak.plan.Literal;
import dev.daybreak.plan.NestedExprs;
import dev.daybreak.plan.Symbol;
import dev.daybreak.plan.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * What works on bytes gives just what the libraries give, errors too. The properties {@code seed}
 * and {@code trials} make a longer run.
 */
class ShortcutsTest {
  private static final int TRIALS = Integer.getInteger("trials", 300);
  private static final int ROWS = 20;
  private static final Type TEXT = Type.VARCHAR;
  private static final Type TEXTS = Type.array(TEXT);
  private static final Symbol X = new Symbol(1, "x", TEXT);
  private static final String ZONES =
      "UTC¦+05:30¦America/Chicago¦Australia/Lord_Howe¦Pacific/Apia¦Africa/Casablanca¦Europe/Oslo";
  private static final List<Type> LEAVES =
      List.of(
          Type.BIGINT,
          Type.INTEGER,
          Type.TINYINT,
          Type.DOUBLE,
          Type.FLOAT,
          Type.decimal(5, 2),
          Type.decimal(18, 0),
          Type.decimal(38, 18),
          Type.DATE,
          Type.TIMESTAMP,
          Type.TIMESTAMPTZ,
          Type.BOOLEAN);

  private final OddTexts odd = new OddTexts();

  @Test
  void sparksPatterns() {
    int taken = 0;
    for (int trial = 0; trial < 3 * TRIALS; trial++) {
      String regex = odd.regex();
      Literal pattern = Literal.of(regex);
      Literal group = whole(odd.random.nextInt(3));
      List<Literal> texts = texts(odd::searched);
      compare(spark("rlike", Type.BOOLEAN, X, pattern), texts);
      compare(spark("regexp_count", Type.INTEGER, X, pattern), texts);
      compare(spark("regexp_extract", TEXT, X, pattern, group), texts);
      compare(spark("regexp_extract_all", TEXTS, X, pattern, group), texts);
      compare(spark("split", TEXTS, X, pattern, whole(odd.random.nextInt(-1, 4))), texts);
      Literal replacement = Literal.of(odd.pick("¦<>¦<$0>¦é$1¦$2$1¦\\$\\\\¦$¦$10¦x\\"));
      compare(spark("regexp_replace", TEXT, X, pattern, replacement, whole(1)), texts);
      taken += ByteMatcher.of(regex, 0) == null ? 0 : 1;
    }
    assertThat(taken).isGreaterThan(TRIALS);
  }

  /** An empty group of flags changes nothing, but is declined. */
  @Test
  void duckDbsPatterns() {
    for (int trial = 0; trial < TRIALS; trial++) {
      String regex = odd.regex();
      Literal options = Literal.of(odd.pick("¦g¦g¦gi¦gs¦gJ"));
      Literal group = whole(odd.random.nextInt(3));
      Literal replacement = Literal.of(odd.pick("<>¦<\\0>¦\\1"));
      List<Literal> texts = texts(odd::searched);
      List<List<List<String>>> both = new ArrayList<>();
      for (String spelt : List.of(regex, "(?-m:)" + regex)) {
        Literal pattern = Literal.of(spelt);
        both.add(
            Stream.of(
                    Call.of(Function.REGEXP_MATCHES, Type.BOOLEAN, X, pattern, options),
                    Call.of(Function.REGEXP_EXTRACT, TEXT, X, pattern, options, group),
                    Call.of(Function.REGEXP_EXTRACT_ALL, TEXTS, X, pattern, options, group),
                    Call.of(Function.REGEXP_SPLIT, TEXTS, X, pattern, options),
                    Call.of(Function.REGEXP_REPLACE, TEXT, X, pattern, options, replacement))
                .map(call -> outcomes(Kernels.of(call), call, texts))
                .toList());
      }
      assertThat(both.getFirst())
          .as("%s %s %s of %s", regex, options, group, texts)
          .isEqualTo(both.getLast());
    }
  }

  @Test
  void aSearchThatIsGivenUpIsFinishedByTheLibrary() {
    String pattern = "(?:a+)+b|c";
    String text = "c ab " + "a".repeat(18) + " c";
    ByteMatcher matcher = ByteMatcher.of(pattern, 0);
    assertThat(matcher.reset(text.getBytes(StandardCharsets.UTF_8), 0, text.length())).isTrue();
    assertThat(List.of(matcher.find(), matcher.find(), matcher.find(), matcher.gaveUp()))
        .containsExactly(true, true, false, true);
    Literal[] args = {Literal.of(text), Literal.of(pattern), Literal.of("g"), Literal.of("-")};
    assertThat(
            Stream.of(
                    Call.of(Function.REGEXP_REPLACE, TEXT, args),
                    spark("regexp_replace", TEXT, args[0], args[1], args[3], whole(1)))
                .map(Constants::evaluate))
        .containsOnly(Literal.of("- - " + "a".repeat(18) + " -"));
  }

  @Test
  void sparksJson() {
    for (int trial = 0; trial < 2 * TRIALS; trial++) {
      List<Literal> texts = texts(odd::json);
      compare(spark("get_json_object", TEXT, X, path()), texts);
      compare(spark("json_tuple", TEXT, X, Literal.of(odd.pick("a¦b¦é¦"))), texts);
      Call read = fromJson();
      compare(read, texts);
      var value = new Symbol(1, "x", read.type());
      Evaluator reader = Evaluator.of(read, List.of(X));
      Column values =
          reader.evaluate(new Batch(ROWS, new Column[] {Constants.column(TEXT, texts)}));
      compare(
          spark("to_json", TEXT, value, truth(), zone()),
          IntStream.range(0, ROWS)
              .mapToObj(i -> Constants.valueAt(values, i, value.type()))
              .toList());
    }
  }

  /** No key with an escape is indexed, so one more of those leaves a text to the library. */
  @Test
  void duckDbsAndTrinosJson() {
    int taken = 0;
    for (int trial = 0; trial < TRIALS; trial++) {
      List<Expr> args = new ArrayList<>(List.of(X, whole(odd.random.nextInt(3)), Literal.of("k")));
      for (int i = odd.random.nextInt(3); i > 0; i--) {
        args.add(
            odd.random.nextInt(4) > 0
                ? Literal.of(odd.pick("a¦b¦0"))
                : whole(odd.random.nextInt(-1, 2)));
      }
      var call = new Call(Function.JSON_TEXT, args, TEXT);
      List<String> texts = Stream.generate(odd::json).limit(ROWS).toList();
      List<List<String>> both =
          Stream.of("{\"k\":%s}", "{\"\\t\":0,\"k\":%s}")
              .map(
                  around ->
                      texts.stream()
                          .<Literal>map(each -> Literal.of(around.formatted(each)))
                          .toList())
              .map(all -> outcomes(Kernels.of(call), call, all))
              .toList();
      assertThat(both.getFirst()).as("%s of %s", call, texts).isEqualTo(both.getLast());
      byte[] bytes = texts.getFirst().getBytes(StandardCharsets.UTF_8);
      taken += new JsonIndex().read(bytes, 0, bytes.length) ? 1 : 0;
    }
    assertThat(taken).isGreaterThan(TRIALS / 3);
  }

  @Test
  void siblingsGiveWhatEachWouldAlone() {
    for (int trial = 0; trial < TRIALS; trial++) {
      Literal pattern = Literal.of("(" + odd.pick("a+¦\\w¦[^1]*¦\\p{L}") + ")(b)?(.)*");
      boolean json = trial % 2 == 0;
      List<Call> calls =
          Stream.generate(
                  () -> {
                    Literal group = whole(odd.random.nextInt(4));
                    if (json) {
                      return odd.random.nextInt(3) == 0
                          ? fromJson()
                          : spark("get_json_object", TEXT, X, path());
                    }
                    return odd.random.nextBoolean()
                        ? spark("regexp_extract", TEXT, X, pattern, group)
                        : Call.of(Function.REGEXP_EXTRACT, TEXT, X, pattern, Literal.of(""), group);
                  })
              .limit(5)
              .toList();
      var together = new Projection(calls, List.of(X));
      for (int batch = 0; batch < 2; batch++) {
        List<Literal> texts = new ArrayList<>(texts(json ? odd::json : odd::searched));
        texts.set(batch, new Literal.Null(TEXT));
        Batch results =
            together.apply(new Batch(ROWS, new Column[] {Constants.column(TEXT, texts)}));
        for (int i = 0; i < calls.size(); i++) {
          Call call = calls.get(i);
          assertThat(shown(results.column(i), ROWS, call.type()))
              .as("%s of %s", call, texts)
              .isEqualTo(outcomes(Kernels.of(call), call, texts));
        }
      }
    }
  }

  @Test
  void partsThatAreTakenTogetherAreThoseTakenAlone() {
    for (int trial = 0; trial < TRIALS; trial++) {
      Call words = Call.of(Function.SPLIT, TEXTS, X, Literal.of(odd.pick("a¦ab¦é")));
      List<Expr> parts = new ArrayList<>(List.of(NestedExprs.length(words)));
      for (int i = 0; i < 5; i++) {
        Literal position =
            Literal.of(i % 2 == 0 ? Type.BIGINT : Type.INTEGER, odd.random.nextInt(-1, 5));
        parts.add(
            Lambdas.let(
                words,
                array ->
                    Call.of(
                        Function.CASE,
                        TEXT,
                        Exprs.test(Function.GREATER, NestedExprs.length(array), whole(1)),
                        Call.of(Function.ELEMENT, TEXT, array, position),
                        X)));
      }
      List<Literal> texts = new ArrayList<>(texts(() -> odd.searched().replace('1', '\0')));
      texts.set(3, new Literal.Null(TEXT));
      var batch = new Batch(ROWS, new Column[] {Constants.column(TEXT, texts)});
      Batch together = new Projection(parts, List.of(X)).apply(batch);
      for (int i = 0; i < parts.size(); i++) {
        Expr part = parts.get(i);
        assertThat(shown(together.column(i), ROWS, part.type()))
            .as("%s of %s", part, texts)
            .isEqualTo(shown(Evaluator.of(part, List.of(X)).evaluate(batch), ROWS, part.type()));
      }
    }
  }

  @Test
  void variants() {
    for (int trial = 0; trial < TRIALS; trial++) {
      List<Literal> texts = texts(odd::json);
      compare(spark("parse_json", VariantKernels.VARIANT, X), texts);
      List<Literal> held =
          texts.stream()
              .map(text -> NestedExprs.field(spark("parse_json", VariantKernels.VARIANT, text), 0))
              .map(Constants::fold)
              .map(each -> each instanceof Literal text ? text : Literal.of("0"))
              .toList();
      Type type = trial % 4 == 0 ? VariantKernels.VARIANT : anyType(0);
      compare(spark("variant_get", type, X, path(), zone(), truth()), held);
    }
  }

  @Test
  void csv() {
    for (int trial = 0; trial < 2 * TRIALS; trial++) {
      List<Field> fields = new ArrayList<>();
      for (int i = odd.random.nextInt(3); i >= 0; i--) {
        fields.add(new Field("c" + i, anyType(0)));
      }
      List<Type> types = fields.stream().map(Field::type).toList();
      if (odd.random.nextBoolean()) {
        fields.add(odd.random.nextInt(fields.size() + 1), new Field("_corrupt_record", TEXT));
      }
      String options =
          odd.pick("¦¦nullvalue=NA¦escape=\"¦mode=FAILFAST¦dateformat=yyyy-dd-MM¦sep=;");
      Supplier<String> line =
          () ->
              types.stream()
                  .map(
                      type ->
                          odd.random.nextInt(8) == 0
                              ? odd.pick("¦NA¦true")
                              : type.moment()
                                  ? odd.time()
                                  : type.string() ? odd.searched() : odd.number())
                  .map(text -> odd.random.nextInt(4) == 0 ? '"' + text + '"' : text)
                  .collect(Collectors.joining(options.equals("sep=;") ? ";" : ","));
      compare(
          spark("from_csv", Type.struct(fields), X, zone(), Literal.of(options)),
          texts(() -> odd.damaged(line.get(), "¦,¦\"¦\"\"¦\\¦ ¦\0¦\n¦#¦\uFFFF¦\uFEFF")));
    }
  }

  @Test
  void words() {
    for (int trial = 0; trial < TRIALS; trial++) {
      List<Literal> texts = texts(odd::searched);
      Literal part = Literal.of(odd.pick("¦a¦aa¦ab¦é¦ "));
      Literal count = whole(odd.random.nextInt(-3, 9));
      compare(spark("initcap", TEXT, X), texts);
      compare(
          spark("url_encode", TEXT, X),
          texts(() -> odd.searched() + (char) odd.random.nextInt(300)));
      compare(spark("substring_index", TEXT, X, part, count), texts);
      compare(spark("locate", Type.INTEGER, part, X, count), texts);
    }
  }

  @Test
  void formats() {
    for (int trial = 0; trial < TRIALS; trial++) {
      Supplier<String> field =
          () -> odd.pick("¦¦é-¦%%") + odd.pick("%s¦%s¦%s¦%d¦%d¦%04d¦%021d¦%4d¦%x¦");
      Literal format = Literal.of(field.get() + field.get() + odd.pick("¦!"));
      List<Literal> rows = new ArrayList<>();
      for (int row = 0; row < ROWS; row++) {
        Literal text = row == 0 ? new Literal.Null(TEXT) : Literal.of(odd.searched());
        Literal number =
            whole(row == 1 ? Long.MIN_VALUE : odd.random.nextLong() >> odd.random.nextInt(64));
        rows.add(Constants.evaluate(NestedExprs.struct(List.of("a", "b"), List.of(text, number))));
      }
      compare(
          spark("format_string", TEXT, format, new Symbol(1, "x", rows.getFirst().type())), rows);
    }
  }

  @Test
  void casts() {
    for (int trial = 0; trial < 2 * TRIALS; trial++) {
      Type type = LEAVES.get(trial % LEAVES.size());
      Supplier<String> text = type.moment() ? odd::time : odd::number;
      compare(
          spark("cast from text", type, X, truth(), zone()),
          texts(() -> odd.damaged(text.get(), "¦ ¦-¦+¦.¦0¦:¦T¦_¦é")));
      Supplier<String> word = () -> odd.pick("¦n/a¦NaN¦-Infinity¦inf¦0x1p3¦1e3¦1D¦T1¦1:2¦1/2/2026");
      compare(
          new Call(
              Function.TRY_SPARK, spark("cast from text", type, X, truth(), zone()).args(), type),
          texts(
              () ->
                  odd.damaged(
                      (odd.random.nextBoolean() ? text : word).get(), "¦ ¦/¦e¦E¦f¦Z¦:¦T¦_¦x¦é")));
    }
  }

  @Test
  void times() {
    var instant = new Symbol(1, "x", Type.TIMESTAMPTZ);
    for (int trial = 0; trial < 2 * TRIALS; trial++) {
      String fields =
          "yyyy¦yyyy¦MM¦MMM¦dd¦HH¦mm¦ss¦.SSS¦.SSSSSS¦SS¦yy¦d¦hh¦M¦MMMM¦H¦h¦a¦m¦s¦E¦EEEE";
      Literal pattern =
          Literal.of(
              odd.random.nextBoolean()
                  ? odd.pick(
                      "M/d/yyyy h:mm a¦d MMMM yy H:m:s.SSS¦"
                          + "yyyy-MM-dd HH:mm:ss¦dd/MMM/yyyy:HH:mm:ss Z¦yyyyMMddHHmm¦yyyy-MM-dd'T'HH:mm:ss.SSSXXX")
                  : odd.several(5, "", () -> odd.pick(fields) + odd.pick("¦¦-¦ ¦:¦'T'¦'1'¦''¦'+'"))
                      + odd.pick("¦¦¦Z¦XXX"));
      List<Literal> instants = Stream.generate(() -> moment(instant.type())).limit(ROWS).toList();
      Call printer = spark("date_format", TEXT, instant, pattern, zone());
      compare(printer, instants);
      compare(spark("from_utc_timestamp", instant.type(), instant, zone()), instants);
      compare(spark("to_utc_timestamp", instant.type(), instant, zone()), instants);
      List<Literal> texts = new ArrayList<>();
      for (Literal each : instants) {
        Expr printed = Constants.fold(spark("date_format", TEXT, each, pattern, zone()));
        String text = printed instanceof Literal.Text written ? written.value() : "";
        texts.add(Literal.of(odd.damaged(text, "¦0¦1¦2¦3¦6¦9¦ ¦-¦t¦é")));
      }
      Type type = LEAVES.get(odd.random.nextInt(8, 11));
      compare(
          spark("to_timestamp", type.zoned() ? type : Type.TIMESTAMP, X, pattern, zone()), texts);
      comparePrinted(Stream.generate(() -> moment(type)).limit(ROWS).toList());
    }
  }

  @Test
  void reals() {
    var real = new Symbol(1, "x", Type.DOUBLE);
    for (int trial = 0; trial < TRIALS; trial++) {
      int places = odd.random.nextInt(-1, 17);
      List<Literal> reals = Stream.generate(() -> real(places)).limit(ROWS).toList();
      compare(spark(odd.pick("round¦bround"), Type.DOUBLE, real, whole(places)), reals);
      Type decimal = Type.decimal(odd.random.nextInt(16, 39), Math.max(0, places));
      Call cast =
          new Call(Function.TRY_SPARK, spark("cast to decimal", decimal, real).args(), decimal);
      compare(cast, reals);
      comparePrinted(reals);
      comparePrinted(
          reals.stream()
              .map(
                  each -> new Call(cast.function(), List.of(cast.args().getFirst(), each), decimal))
              .map(Constants::evaluate)
              .toList());
    }
  }

  /** Many are at a half of the last place, or next to it. */
  private Literal real(int places) {
    long digits = odd.random.nextLong() >> odd.random.nextInt(8, 64);
    double half = Double.parseDouble(digits + "5e" + (-places - 1));
    double[] values = {
      half,
      half,
      Math.nextUp(half),
      Math.nextDown(half),
      (double) digits / 100,
      (double) digits / 7,
      Double.parseDouble(odd.pick("0¦-0¦NaN¦-Infinity¦0.001¦1e7¦9999999.999999¦4.9e-324"))
    };
    return new Literal.Real(Type.DOUBLE, values[odd.random.nextInt(values.length)]);
  }

  private void comparePrinted(List<Literal> values) {
    List<Literal> packed =
        values.stream()
            .map(each -> Constants.evaluate(NestedExprs.struct(List.of("v"), List.of(each))))
            .toList();
    var struct = new Symbol(1, "x", packed.getFirst().type());
    compare(spark("cast to text", TEXT, struct, truth(), zone()), packed);
    compare(spark("to_json", TEXT, struct, truth(), zone()), packed);
  }

  /** Most are on the hour or the half, where clocks change. */
  private Literal moment(Type type) {
    long days =
        odd.random.nextInt(4) > 0
            ? odd.random.nextInt(15_000, 21_000)
            : odd.random.nextInt(-800_000, 3_000_000);
    long time =
        odd.random.nextBoolean()
            ? odd.random.nextInt(48) * Civil.MICROS_PER_HOUR / 2
            : odd.random.nextLong(Civil.MICROS_PER_DAY);
    return Literal.of(type, type.equals(Type.DATE) ? days : days * Civil.MICROS_PER_DAY + time);
  }

  private Literal path() {
    String path = "$" + odd.several(3, "", () -> odd.pick(".a¦.a¦.b¦['a']¦.é¦[0]¦[1]¦[*]"));
    return Literal.of(path.replaceAll("](\\[\\*])+", "]"));
  }

  private Call fromJson() {
    Literal options = Literal.of(odd.pick("¦¦¦allowcomments=true¦dateformat=yyyy-dd-MM"));
    return spark("from_json", nestedType(2), X, zone(), options);
  }

  private Type nestedType(int depth) {
    return switch (odd.random.nextInt(6)) {
      case 0 -> Type.array(anyType(depth));
      case 1 -> Type.map(TEXT, anyType(depth));
      case 2 ->
          Type.struct(List.of(new Field("a", anyType(depth)), new Field("_corrupt_record", TEXT)));
      default ->
          Type.struct(List.of(new Field("b", anyType(depth)), new Field("a", anyType(depth))));
    };
  }

  private Type anyType(int depth) {
    int kind = odd.random.nextInt(depth > 0 ? 4 : 3);
    return kind == 3
        ? nestedType(depth - 1)
        : kind == 0 ? TEXT : LEAVES.get(odd.random.nextInt(LEAVES.size()));
  }

  private Literal zone() {
    return Literal.of(odd.pick(ZONES));
  }

  private Expr truth() {
    return odd.random.nextBoolean() ? Exprs.TRUE : Exprs.FALSE;
  }

  private static Literal whole(long value) {
    return Literal.of(Type.BIGINT, value);
  }

  private static List<Literal> texts(Supplier<String> text) {
    return Stream.generate(text).limit(ROWS).<Literal>map(Literal::of).toList();
  }

  private static Call spark(String name, Type type, Expr... args) {
    return new Call(
        Function.SPARK, Stream.concat(Stream.of(Literal.of(name)), Stream.of(args)).toList(), type);
  }

  private static void compare(Call call, List<Literal> values) {
    List<String> quick =
        outcomes(SparkCalls.kernel(call, SharedParse.ofOneCall(), true), call, values);
    List<String> general =
        outcomes(SparkCalls.kernel(call, SharedParse.ofOneCall(), false), call, values);
    for (int row = 0; row < values.size(); row++) {
      assertThat(quick.get(row)).as("%s of %s", call, values.get(row)).isEqualTo(general.get(row));
    }
  }

  /** For each row its value, or the code of its error. */
  private static List<String> outcomes(Kernel kernel, Call call, List<Literal> values) {
    int rows = values.size();
    Column[] args =
        call.args().stream()
            .map(
                arg ->
                    Constants.column(
                        arg.type(),
                        arg instanceof Literal same ? Collections.nCopies(rows, same) : values))
            .toArray(Column[]::new);
    try {
      return shown(kernel.apply(args, rows), rows, call.type());
    } catch (JobException e) {
      return rows == 1
          ? List.of(e.code().name())
          : values.stream()
              .map(value -> outcomes(kernel, call, List.of(value)).getFirst())
              .toList();
    }
  }

  private static List<String> shown(Column column, int rows, Type type) {
    return IntStream.range(0, rows)
        .mapToObj(row -> Constants.valueAt(column, row, type).toString())
        .toList();
  }
}
