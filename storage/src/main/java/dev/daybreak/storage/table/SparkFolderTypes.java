package dev.daybreak.storage.table;

import dev.daybreak.engine.text.TextParser;
import dev.daybreak.plan.Type;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The type that Spark infers from the values of a partition column's folders. */
final class SparkFolderTypes {
  private static final String DAY = "\\d{4}-\\d\\d-\\d\\d";
  private static final String CLOCK = "([01]\\d|2[0-3]):\\d\\d:\\d\\d(\\.\\d)?";
  private static final Pattern WHOLE = Pattern.compile("[-+]?\\d+");
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d+(\\.\\d*)?|\\.\\d+)([eE][-+]?\\d{1,3})?");

  private record Form(Pattern pattern, Type type) {}

  private static final List<Form> FORMS =
      List.of(
          new Form(WHOLE, Type.INTEGER),
          new Form(WHOLE, Type.BIGINT),
          new Form(Pattern.compile(NUMBER + "|NaN|-?Infinity"), Type.DOUBLE),
          new Form(Pattern.compile(DAY), Type.DATE),
          new Form(Pattern.compile(DAY + " " + CLOCK), Type.TIMESTAMP),
          new Form(Pattern.compile(CLOCK), Type.TIME));

  private SparkFolderTypes() {}

  /** A TIMESTAMP is still to be placed in the session's zone. */
  static Type of(Collection<String> values) {
    return values.stream().map(SparkFolderTypes::of).reduce(SparkFolderTypes::wider).orElseThrow();
  }

  private static Type of(String value) {
    Type type =
        FORMS.stream()
            .filter(form -> form.pattern.matcher(value).matches())
            .map(Form::type)
            .filter(each -> TextParser.holds(each, value))
            .findFirst()
            .orElse(Type.VARCHAR);
    if (type.floating() && NUMBER.matcher(value).matches()) {
      BigDecimal number = new BigDecimal(value);
      int digits = number.precision() - number.scale();
      if (number.scale() <= 0 && digits <= Type.MAX_PRECISION) {
        return Type.decimal(digits, 0);
      }
    }
    return type;
  }

  /** Only an INT becomes a DOUBLE, since a wider number could lose digits. */
  private static Type wider(Type a, Type b) {
    if (a.equals(b)) {
      return a;
    }
    if (a.exact() && b.exact()) {
      int digits =
          Stream.of(a, b)
              .mapToInt(each -> each.equals(Type.BIGINT) ? 20 : each.wholeDigits())
              .max()
              .orElseThrow();
      return a.integral() && b.integral() ? Type.BIGINT : Type.decimal(digits, 0);
    }
    if (a.moment() && b.moment()) {
      return Type.TIMESTAMP;
    }
    return Set.of(a, b).equals(Set.of(Type.INTEGER, Type.DOUBLE)) ? Type.DOUBLE : Type.VARCHAR;
  }
}
