package dev.daybreak.plan.table;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.JobException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a table declares of its text files. Whatever is null is found out from them.
 *
 * @param header whether each CSV file's first line names its columns
 * @param quote empty if no character quotes a field
 * @param escape what stands before a quote that is part of a value
 * @param nullText the ways in which null is written
 * @param dateOrder how to read a date such as 01/02/2026
 * @param decimalMark a point or a comma; the other may then group thousands
 * @param emptyRows what a CSV record of only delimiters is
 * @param mayBeEmpty whether a path with nothing at it is a table of no rows, in any format
 * @param quotedEmpty what a CSV field of two quotes is. If it is not declared, the dialect decides
 * @param reader null unless a statement defines the table
 * @param spark set by a job in Spark's dialect, whose files are read as Spark reads them
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record TextOptions(
    @Nullable Boolean header,
    @Nullable String delimiter,
    @Nullable String quote,
    @Nullable String escape,
    @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY) List<String> nullText,
    @Nullable DateOrder dateOrder,
    @Nullable String decimalMark,
    @Nullable EmptyRows emptyRows,
    @Nullable Boolean mayBeEmpty,
    @Nullable Boolean spark,
    @Nullable QuotedEmpty quotedEmpty,
    @Nullable SparkReader reader) {
  public static final TextOptions NONE =
      new TextOptions(null, null, null, null, List.of(), null, null, null);

  /** Whether the month or the day comes first. */
  public enum DateOrder {
    MDY,
    DMY
  }

  /** A spreadsheet's padding, or a row of nulls. */
  public enum EmptyRows {
    SKIP,
    KEEP
  }

  /** Null, as Spark reads it, or the empty string, as Daybreak writes that. */
  public enum QuotedEmpty {
    NULL,
    TEXT
  }

  /** A tab is hard to type, so it may be written {@code \t}. */
  public TextOptions {
    delimiter = "\\t".equals(delimiter) ? "\t" : delimiter;
    nullText = Objects.requireNonNullElse(nullText, List.of());
  }

  public TextOptions(
      @Nullable Boolean header,
      @Nullable String delimiter,
      @Nullable String quote,
      @Nullable String escape,
      List<String> nullText,
      @Nullable DateOrder dateOrder,
      @Nullable String decimalMark,
      @Nullable EmptyRows emptyRows) {
    this(
        header,
        delimiter,
        quote,
        escape,
        nullText,
        dateOrder,
        decimalMark,
        emptyRows,
        null,
        null,
        null,
        null);
  }

  public TextOptions withEscape(String character) {
    return new TextOptions(
        header,
        delimiter,
        quote,
        character,
        nullText,
        dateOrder,
        decimalMark,
        emptyRows,
        mayBeEmpty,
        spark,
        quotedEmpty,
        reader);
  }

  public TextOptions forSpark() {
    return readBy(true);
  }

  public TextOptions readBy(boolean isSpark) {
    return new TextOptions(
        header,
        delimiter,
        quote,
        escape,
        nullText,
        dateOrder,
        decimalMark,
        emptyRows,
        mayBeEmpty,
        isSpark ? true : null,
        quotedEmpty,
        reader);
  }

  public boolean byLines() {
    return reader != null && reader.byLines();
  }

  public boolean readBySpark() {
    return Boolean.TRUE.equals(spark);
  }

  public boolean readsQuotedEmptyAsNull() {
    return quotedEmpty == null ? readBySpark() : quotedEmpty == QuotedEmpty.NULL;
  }

  /** Refuses options by which no file could be read. */
  public TextOptions checked() {
    require(reader == null, "reader is for SQL to set");
    require(isCharacter(delimiter), "delimiter must be one ASCII character, and no line end");
    require("".equals(quote) || isCharacter(quote), "quote must be one ASCII character, or empty");
    require(isCharacter(escape), "escape must be one ASCII character");
    require(
        delimiter == null
            || !(delimiter.equals(escape)
                || delimiter.equals(Objects.requireNonNullElse(quote, "\""))),
        "delimiter must differ from the quote and the escape");
    require(
        decimalMark == null || decimalMark.equals(".") || decimalMark.equals(","),
        "decimal_mark must be a point or a comma");
    return this;
  }

  private static boolean isCharacter(@Nullable String option) {
    return option == null || option.matches("[\\p{ASCII}&&[^\r\n]]");
  }

  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new JobException(ErrorCode.INVALID_ARGUMENT, "A table's option " + rule + ".");
    }
  }
}
