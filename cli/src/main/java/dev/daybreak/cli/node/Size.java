package dev.daybreak.cli.node;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.daybreak.cli.io.UserFiles;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An amount of memory or disk, in whole mebibytes, written as {@code 512m} or {@code 4g}. */
public record Size(long mebibytes) {
  private static final Pattern FORM = Pattern.compile("(\\d{1,7}(?:\\.\\d+)?) ?([mgt])(?:i?b)?");

  @JsonCreator
  public static Size parse(String text) {
    Matcher parts = FORM.matcher(text.toLowerCase(Locale.ROOT));
    if (!parts.matches()) {
      throw UserFiles.invalid("'%s' is not a size. Write 512m or 4g.".formatted(text));
    }
    BigDecimal unit =
        BigDecimal.valueOf(1L << (10 * "mgt".indexOf(Objects.requireNonNull(parts.group(2)))));
    return new Size(
        new BigDecimal(Objects.requireNonNull(parts.group(1))).multiply(unit).longValue());
  }

  public long bytes() {
    return mebibytes << 20;
  }

  @JsonValue
  @Override
  public String toString() {
    return mebibytes % 1024 == 0 ? mebibytes / 1024 + "g" : mebibytes + "m";
  }
}
