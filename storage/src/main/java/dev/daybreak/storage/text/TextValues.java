package dev.daybreak.storage.text;

import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.Doubt;
import dev.daybreak.plan.table.TextOptions;
import dev.daybreak.plan.table.TextOptions.DateOrder;
import dev.daybreak.plan.table.WrittenForm;
import dev.daybreak.storage.source.Utf8;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sampled values of one column of text files: their type, and any doubt that it leaves. */
public final class TextValues {
  /** Up to this many different words among numbers are more like remarks than a column of text. */
  private static final Pattern CODE = Pattern.compile(" *\\d+([eE]\\d+)? *");

  private static final int MAX_REMARKS = 2;

  /** The dates and times that are cast to the same text again. */
  private static final Pattern AS_PRINTED =
      Pattern.compile("(\\d{4}-\\d\\d-\\d\\d)|(?:\\d{4}-\\d\\d-\\d\\d )?\\d\\d:\\d\\d:\\d\\d");

  private static final Pattern OFFSET = Pattern.compile(":\\d\\d[\\d.]*[ a-zA-Z]*[-+][0:]*[1-9]");

  private static final Pattern HYPHENATED = Pattern.compile(" *\\d{4}-");

  /** A column with so many more words than numbers is text, whatever follows. */
  private static final int DECISIVE_WORDS = 1_000;

  private static final String AS_TEXT = "or declare the column as VARCHAR if it is text.";

  /** The first value of some kind, as a message shows it. */
  private record Example(String value, String url) {}

  private final Map<ApparentType, Example> examples = new EnumMap<>(ApparentType.class);
  private final Set<String> words = new HashSet<>();
  private final Set<DateOrder> dateOrders = EnumSet.allOf(DateOrder.class);
  private final Set<String> dateSeparators = new HashSet<>();

  /** Two at most of the measures' shapes, such as 99:99. Values of one shape sort as text does. */
  private final Set<String> shapes = new HashSet<>();

  final JsonShape nested = new JsonShape();

  /** Whether a JSON column has held a number, a boolean, an array or an object. */
  boolean sawNonString;

  private final VersionTwins twins = new VersionTwins();
  private @Nullable String twinsFrom;

  /** A value such as 12e3, which is a code as likely as a number unless another is no code. */
  private @Nullable Example code;

  /** A value such as 1.10 in a column that is named for versions. */
  private @Nullable Example version;

  private boolean sawNoCode;
  private TypeGuess guess = TypeGuess.NOTHING;
  private @Nullable Example dumpedNull;
  private @Nullable Example spoiler;
  private @Nullable Example groupedByPoint;
  private boolean pointIsDecimal;
  private boolean besideDecimalCommas;
  private int otherCommas;
  private boolean sawBlank;
  private boolean sawBlankString;
  private boolean sawRespelt;
  private boolean sawPlainDate;
  private boolean sawOffset;
  private boolean sawJsonNumber;
  private boolean sawUnquoted;
  private long measureCount;
  private long quotedCount;
  private long wordCount;

  /** Hears of a value that is null beside numbers, and itself beside text. */
  void addBlank() {
    sawBlank = true;
  }

  /** Hears of a JSON string with nothing in it but spaces. */
  void addBlankString() {
    addBlank();
    sawBlankString = true;
  }

  /** DuckDB keeps such a string, and so takes no other beside it for a date or a time. */
  public boolean sawBlankString() {
    return sawBlankString;
  }

  /** Whether some of these JSON strings, as dates or times, would be cast to another text. */
  boolean areRespelt() {
    return sawRespelt || (sawPlainDate && !guess.type().equals(Type.DATE));
  }

  boolean sawOffset() {
    return sawOffset;
  }

  /** Hears of a number of JSON, which is no code or version however it is spelt. */
  void addJsonNumber() {
    sawJsonNumber = true;
  }

  void addDumpedNull(String url) {
    dumpedNull = dumpedNull == null ? new Example(Spelling.DUMPED_NULL, url) : dumpedNull;
  }

  /** Hears of a value with a point in it, which in JSON is always decimal. */
  void addPoint(String value, boolean csv, String url) {
    if (pointIsDecimal || !csv || !Spelling.GROUPED_BY_POINT.matcher(value).matches()) {
      pointIsDecimal = true;
    } else if (groupedByPoint == null) {
      groupedByPoint = new Example(value, url);
    }
  }

  /** Hears that semicolons or some column show the comma to be a file's decimal mark. */
  void addDecimalCommas() {
    besideDecimalCommas = true;
  }

  void addOtherCommas(int count) {
    otherCommas = Math.min(Commas.MAX_VALUES, otherCommas + count);
  }

  /** How many later decimal commas would show nothing. Among remarks, one alone never does. */
  int otherCommas() {
    return Math.max(otherCommas, settled() ? 1 : 0);
  }

  /** Whether there is a value such as 1.200, and no other shows what points mean. */
  boolean pointsMayGroup() {
    return groupedByPoint != null && !pointIsDecimal;
  }

  /** Such a value, if it may be twelve hundred. */
  private @Nullable Example maybeThousands() {
    return besideDecimalCommas && pointsMayGroup() ? groupedByPoint : null;
  }

  public boolean sawDumpedNull() {
    return dumpedNull != null;
  }

  /** Whether no further value could matter, but for a dumped null. */
  boolean settled() {
    return wordCount > measureCount + DECISIVE_WORDS && words.size() > MAX_REMARKS;
  }

  /**
   * Takes in a value.
   *
   * @param string whether it is a JSON string, which is no number however it reads
   * @param mark the declared decimal mark
   */
  void add(String value, boolean string, @Nullable String mark, TextOptions options, String url) {
    DateOrder order = options.dateOrder();
    String plain = mark == null ? value : Spelling.number(value, mark);
    TypeGuess own = plain == null ? TypeGuess.TEXT : TypeGuess.of(plain);
    ApparentType look = ApparentType.of(value, own);
    if (look == ApparentType.ODD_MOMENT) {
      own = guessDate(value, order);
    }
    // Spark infers no date from another spelling, and takes a JSON string for text in any case.
    if (options.readBySpark()
        && !string
        && order == null
        && own.type().moment()
        && !HYPHENATED.matcher(value).lookingAt()) {
      own = TypeGuess.TEXT;
      look = ApparentType.ODD_MOMENT;
    }
    if (string && !guess.settled()) {
      Matcher printed = AS_PRINTED.matcher(value);
      boolean same = printed.matches();
      sawRespelt |= !same;
      sawPlainDate |= same && printed.group(1) != null;
      sawOffset |= !same && !own.settled() && OFFSET.matcher(value).find();
    }
    sawUnquoted |= !string;
    if (string) {
      own = own.merge(TypeGuess.QUOTED);
      boolean number =
          look.isMeasure() && look != ApparentType.MOMENT && look != ApparentType.ODD_MOMENT;
      look = number ? ApparentType.QUOTED_NUMBER : look;
    }
    examples.computeIfAbsent(look, _ -> new Example(value, url));
    if (!",".equals(mark) && !sawJsonNumber) {
      twins.add(value);
    }
    if (!sawNoCode && !sawJsonNumber) {
      Matcher digits = CODE.matcher(value);
      sawNoCode = !digits.matches();
      if (!sawNoCode && code == null && digits.group(1) != null) {
        code = new Example(value, url);
      }
    }
    if (look.isMeasure()) {
      measureCount++;
      if (shapes.size() < 2) {
        shapes.add(shapeOf(value));
      }
    } else if (look == ApparentType.QUOTED_NUMBER) {
      quotedCount++;
    } else if (look == ApparentType.TEXT) {
      wordCount++;
      if (words.size() <= MAX_REMARKS) {
        words.add(value.substring(0, Math.min(value.length(), TypeGuess.MAX_LENGTH)));
      }
    }
    guess = guess.merge(own);
    if (spoiler == null && guess.type().equals(Type.VARCHAR)) {
      spoiler = new Example(value, url);
    }
  }

  /** The text with each digit as a 9. A duration's fraction is left out, and keeps the order. */
  static String shapeOf(String value) {
    Matcher duration = ApparentType.DURATION.matcher(value);
    char[] shape = (duration.matches() ? value.substring(0, duration.end(1)) : value).toCharArray();
    for (int i = 0; i < shape.length; i++) {
      shape[i] = shape[i] >= '0' && shape[i] <= '9' ? '9' : shape[i];
    }
    return new String(shape);
  }

  /** Rules out the orders in which this is no date. */
  private TypeGuess guessDate(String value, @Nullable DateOrder declared) {
    Matcher date = Spelling.YEAR_LAST.matcher(value.strip());
    TypeGuess valid = TypeGuess.TEXT;
    if (date.matches()) {
      dateSeparators.add(declared == null ? Objects.requireNonNull(date.group(2)) : "");
      for (DateOrder order : DateOrder.values()) {
        TypeGuess inOrder = TypeGuess.of(Spelling.date(value, order));
        if (inOrder.settled() || (declared != null && order != declared)) {
          dateOrders.remove(order);
        } else {
          valid = inOrder;
        }
      }
    }
    return valid;
  }

  /** Notes a value that {@link VersionTwins#endsInZero} in a column that is named for versions. */
  void addVersion(String value, String url) {
    version = version == null ? new Example(value, url) : version;
  }

  /** Whether a later 1.10 would be in doubt, though no value so far is. */
  boolean mayBeVersions(String column) {
    return !sawJsonNumber && (twins.allBare() || VersionTwins.isNamed(column));
  }

  /** Takes in the values of another file, and leaves those as they are. */
  public void addAll(TextValues other, int file) {
    addAll(other);
    nested.addAll(other.nested, file >= JsonShape.FILES_THAT_DUCKDB_SAMPLES);
  }

  /** The same for the values of a place that is not nested. */
  void addAll(TextValues other) {
    other.examples.forEach(examples::putIfAbsent);
    other.words.stream().limit(words.size() > MAX_REMARKS ? 0 : Long.MAX_VALUE).forEach(words::add);
    other.shapes.stream().limit(shapes.size() > 1 ? 0 : Long.MAX_VALUE).forEach(shapes::add);
    dateOrders.retainAll(other.dateOrders);
    dateSeparators.addAll(other.dateSeparators);
    guess = guess.merge(other.guess);
    twins.addAll(other.twins);
    sawNonString |= other.sawNonString;
    code = code == null ? other.code : code;
    version = version == null ? other.version : version;
    sawNoCode |= other.sawNoCode;
    if (twinsFrom == null && twins.shorter() != null) {
      twinsFrom = other.examples.values().iterator().next().url;
    }
    dumpedNull = dumpedNull == null ? other.dumpedNull : dumpedNull;
    spoiler = spoiler == null ? other.spoiler : spoiler;
    if (spoiler == null && guess.sawValue() && guess.type().equals(Type.VARCHAR)) {
      spoiler = other.examples.values().iterator().next();
    }
    groupedByPoint = groupedByPoint == null ? other.groupedByPoint : groupedByPoint;
    pointIsDecimal |= other.pointIsDecimal;
    besideDecimalCommas |= other.besideDecimalCommas;
    addOtherCommas(other.otherCommas);
    sawBlank |= other.sawBlank;
    sawBlankString |= other.sawBlankString;
    sawRespelt |= other.sawRespelt;
    sawPlainDate |= other.sawPlainDate;
    sawOffset |= other.sawOffset;
    sawJsonNumber |= other.sawJsonNumber;
    sawUnquoted |= other.sawUnquoted;
    measureCount += other.measureCount;
    quotedCount += other.quotedCount;
    wordCount += other.wordCount;
  }

  public boolean sawValue() {
    return guess.sawValue() || sawBlank;
  }

  /** A table can store it, so a timestamp has microseconds. */
  public Type type() {
    if (nested.type() instanceof Type type) {
      return type;
    }
    boolean datesClear = dateSeparators.isEmpty() || dateOrder() != null;
    boolean numbersClear = maybeThousands() == null && twins.shorter() == null && version == null;
    Type type =
        datesClear && numbersClear && (code == null || sawNoCode) ? guess.type() : Type.VARCHAR;
    return type.nanos() ? Type.timestamp(type.zoned(), false) : type;
  }

  /** Null if {@link #type} keeps all that is written. Spark's dialect has no nanoseconds. */
  public @Nullable WrittenForm written(boolean spark) {
    if (type().nested()) {
      return nested.written(spark);
    }
    return !spark && type().moment() && guess.type().nanos()
        ? new WrittenForm(guess.type(), false)
        : null;
  }

  public boolean hasObjectsAsText() {
    return nested.hasObjectsAsText();
  }

  /** Whether they are dates or times, and all are JSON strings. */
  public boolean areQuotedMoments() {
    return !sawUnquoted && sawValue() && !type().nested() && !type().string();
  }

  /** For those, or for nested values: the type in which each JSON string is text. */
  public Type typeWithPlainStrings(boolean fieldsByName) {
    return Objects.requireNonNullElse(nested.typeWithPlainStrings(fieldsByName), Type.VARCHAR);
  }

  /** The one order in which all dates with the year last can be read, if there is just one. */
  public @Nullable DateOrder dateOrder() {
    return dateOrders.size() == 1 && dateSeparators.size() == 1
        ? dateOrders.iterator().next()
        : null;
  }

  /** What stands between the parts of those dates, if only they showed their order. */
  @Nullable String dateSeparator() {
    return dateOrder() == null || dateSeparators.contains("")
        ? null
        : dateSeparators.iterator().next();
  }

  /**
   * What speaks against reading the column as VARCHAR, which is its type.
   *
   * @param whole whether these are all its values
   */
  public @Nullable Doubt doubt(String column, String tableUrl, boolean whole) {
    if (!type().equals(Type.VARCHAR)) {
      return null; // Other files disagree with this type, for which the column is refused.
    }
    Example standIn = dumpedNull != null ? dumpedNull : examples.get(ApparentType.STAND_IN);
    boolean measures = areMeasures();
    boolean booleans = examples.containsKey(ApparentType.BOOLEAN) && wordCount == 0;
    boolean unknown = !whole && wordCount + quotedCount == 0;
    if (standIn != null && (dumpedNull != null || measures || booleans || unknown)) {
      return doubt(
          extentOfValues(),
          column,
          standIn,
          "may stand for null. Declare the option null_text=%s if it does,"
              .formatted(standIn.value.strip()));
    }
    if (code != null && !sawNoCode) {
      return doubt(
          Doubt.Extent.VALUES,
          column,
          code,
          "may be a code or a number. Declare the column as DOUBLE if it is a number,");
    }
    if (version != null) {
      return doubt(
          Doubt.Extent.VALUES,
          column,
          version,
          "may be a version, whose last zero counts. Declare the column as DOUBLE if it is a number,");
    }
    String twin = twins.shorter();
    if (twin != null) {
      return doubt(
          Doubt.Extent.VALUES,
          column,
          new Example(twin + "0", Objects.requireNonNullElse(twinsFrom, tableUrl)),
          "equals %s only as a number. Declare the column as DOUBLE or a DECIMAL if it is one,"
              .formatted(Utf8.show(twin)));
    }
    if (measures) {
      return doubtOfMeasures(column);
    }
    if (!unknown || booleans) {
      return null;
    }
    return new Doubt(
        Doubt.Extent.ORDER,
        """
        Column "%s" has no value at the start of the files of %s, so its type is unknown, and \
        with it the order of its values. Declare the column."""
            .formatted(column, tableUrl));
  }

  /** The doubt of a column that is declared VARCHAR, in a table where \N is null among numbers. */
  public @Nullable Doubt doubtInDump(String column) {
    return dumpedNull == null
        ? null
        : new Doubt(
            Doubt.Extent.VALUES,
            """
            Column "%s" holds "\\N" in %s, which is null in the table's other columns. Declare the \
            option null_text=\\N if it is so here too, or null_text as empty if it is text."""
                .formatted(column, dumpedNull.url));
  }

  /** Whether these look like numbers or dates, which their order as text may not follow. */
  public static boolean mayBeMisordered(Collection<String> texts) {
    TextValues values = new TextValues();
    texts.forEach(text -> values.add(text, false, null, TextOptions.NONE, ""));
    return values.areMeasures()
        && !(values.haveOneSortableShape() && !values.examples.containsKey(ApparentType.STAND_IN));
  }

  private Doubt.Extent extentOfValues() {
    return maybeThousands() == null ? Doubt.Extent.VALUES : Doubt.Extent.READING;
  }

  private boolean areMeasures() {
    return measureCount > 0
        && (measureCount + quotedCount >= wordCount || words.size() <= MAX_REMARKS);
  }

  /** Whether they are numbers or dates and no words, so that a later N/A would be in doubt. */
  boolean areOnlyMeasures() {
    return measureCount > 0 && wordCount == 0 && !examples.containsKey(ApparentType.STAND_IN);
  }

  /** Whether they are JSON strings that hold numbers, so that a later number would be in doubt. */
  boolean areOnlyQuotedNumbers() {
    return quotedCount > 0 && measureCount + wordCount == 0;
  }

  /** The shape of all values, if that makes their order as text the right one. */
  @Nullable String sortableShape() {
    return haveOneSortableShape() ? shapes.iterator().next() : null;
  }

  private boolean haveOneSortableShape() {
    return wordCount + quotedCount == 0
        && shapes.size() == 1
        && sortsAsText(shapes.iterator().next());
  }

  private @Nullable Doubt doubtOfMeasures(String column) {
    Example formatted = examples.getOrDefault(ApparentType.FORMATTED_NUMBER, maybeThousands());
    if (formatted != null && ApparentType.unitOf(formatted.value) instanceof String unit) {
      return doubt(
          extentOfValues(),
          column,
          formatted,
          "is no number, since it has the sign %s. Remove that with replace, and CAST the rest,"
              .formatted(unit));
    }
    if (formatted != null) {
      return doubt(
          extentOfValues(),
          column,
          formatted,
          """
          has no sure reading as a number. Declare the option decimal_mark as "." or "," to read groups of \
          thousands and decimal commas, or convert it with replace and CAST,""");
    }
    Example moment = examples.get(ApparentType.ODD_MOMENT);
    if (moment != null
        && !dateSeparators.isEmpty()
        && !dateOrders.isEmpty()
        && dateOrder() == null) {
      return doubt(
          Doubt.Extent.ORDER,
          column,
          moment,
          "may have the month or the day first. Declare the option date_order as mdy or dmy,");
    }
    if (haveOneSortableShape()) {
      return doubtOfSpelling(column);
    }
    Example odd =
        Stream.of(
                examples.get(ApparentType.TEXT),
                examples.get(ApparentType.QUOTED_NUMBER),
                spoiler,
                moment)
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow();
    return doubt(
        Doubt.Extent.ORDER,
        column,
        odd,
        """
        makes text of its numbers or dates, so that 9 would come after 10. Declare the column's \
        type or the option null_text, or convert it with TRY_CAST or strptime,""");
  }

  /** For the values of a partition column, if they are dates or times of one shape. */
  public static @Nullable Doubt doubtOfSpelling(
      String column, Collection<String> texts, String url) {
    TextValues values = new TextValues();
    texts.forEach(text -> values.add(text, false, null, TextOptions.NONE, url));
    return values.haveOneSortableShape() ? values.doubtOfSpelling(column) : null;
  }

  /** Dates and times of one shape sort rightly, but only among themselves. */
  private @Nullable Doubt doubtOfSpelling(String column) {
    Example moment = examples.get(ApparentType.ODD_MOMENT);
    return moment == null
        ? null
        : new Doubt(
            Doubt.Extent.SPELLING,
            """
            Column "%s" is text, such as %s in %s, and is compared with a date or a time that is \
            written in another way. Write both alike, or convert it with strptime or CAST, %s"""
                .formatted(column, Utf8.show(moment.value), moment.url, AS_TEXT),
            shapeOf(moment.value));
  }

  /** Whether the digits of this shape go from the most significant to the least. */
  private static boolean sortsAsText(String shape) {
    return shape.matches(
        "9+(?:\\.9+)?|9999[-/.]99[-/.]99(?:[ T][9:.]+Z?)?|9+:[9:.]+|9+ days [9:]+");
  }

  private static Doubt doubt(Doubt.Extent extent, String column, Example example, String advice) {
    return new Doubt(
        extent,
        "The answer depends on the type of column \"%s\", and %s in %s %s %s"
            .formatted(column, Utf8.show(example.value), example.url, advice, AS_TEXT));
  }
}
