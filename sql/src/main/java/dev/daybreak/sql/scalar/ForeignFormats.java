package dev.daybreak.sql.scalar;

import com.google.common.base.Splitter;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites a time format of Trino, such as {@code %Y-%m}, or of Spark, such as {@code yyyy-MM}. */
final class ForeignFormats {
  private static final Pattern TRINO_FIELD = Pattern.compile("%.?");
  private static final Pattern SPARK_FIELD = Pattern.compile("'[^']*+'|([A-Za-z])\\1{0,9}");

  /** Each field, and what strftime calls it. */
  private static final Map<String, String> FIELDS =
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split(
              "%Y=%Y %y=%y %m=%m %c=%-m %M=%B %b=%b %d=%d %e=%-d %j=%j %W=%A %a=%a %v=%V %x=%G"
                  + " %H=%H %k=%-H %h=%I %I=%I %l=%-I %p=%p %i=%M %s=%S %S=%S %f=%f %T=%T %%=%%"
                  + " yyyy=%Y yy=%y MMMM=%B MMM=%b MM=%m M=%-m dd=%d d=%-d DDD=%j EEEE=%A EEE=%a E=%a"
                  + " HH=%H H=%-H hh=%I h=%-I a=%p mm=%M m=%-M ss=%S s=%-S SSS=%g SSSSSS=%f ''='");

  private ForeignFormats() {}

  static String toStrftime(String format) {
    return (format.contains("%") ? TRINO_FIELD : SPARK_FIELD)
        .matcher(format)
        .replaceAll(field -> Matcher.quoteReplacement(rewrite(field.group())));
  }

  private static String rewrite(String field) {
    String known = FIELDS.get(field);
    if (known == null && !field.startsWith("'")) {
      throw new JobException(
          ErrorCode.NOT_SUPPORTED,
          "The field %s of this format is not supported. Use strftime or strptime."
              .formatted(field));
    }
    return known == null ? field.replace("'", "") : known;
  }
}
