package dev.daybreak.storage.table;

import dev.daybreak.plan.ErrorCode;
import dev.daybreak.plan.Type;
import dev.daybreak.plan.table.WrittenForm;
import dev.daybreak.storage.parquet.Footer;
import dev.daybreak.storage.parquet.page.FileColumn;
import dev.daybreak.storage.parquet.page.Storage;
import dev.daybreak.storage.source.Bounds;
import dev.daybreak.storage.source.ColumnUnits;
import dev.daybreak.storage.source.Inferred;
import dev.daybreak.storage.source.Widening;
import dev.daybreak.storage.text.TextValues;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the examined files say of one column, and the type that follows from it.
 *
 * <p>Invariant: a type is chosen only if it changes no value, nor the order of any two.
 */
final class ColumnEvidence {
  private final String name;

  /** The types of the Parquet files that have values, each with the first such file. */
  private final Map<Type, String> types = new LinkedHashMap<>();

  /** Writers give a column of nulls any type, so these count only if no file has a value. */
  private final Map<Type, String> typesOfNulls = new LinkedHashMap<>();

  private final TextValues text = new TextValues();
  private final ColumnUnits units;
  private String textFrom = "";
  private Inferred.@Nullable Refused refused;

  /** A value that a DOUBLE would round, and its file. */
  private @Nullable String beyondDouble;

  private final boolean spark;

  ColumnEvidence(String name, boolean spark) {
    this.name = name;
    this.spark = spark;
    units = new ColumnUnits(name);
  }

  ColumnUnits units() {
    return units;
  }

  String name() {
    return name;
  }

  void add(Footer footer, int position, String url) {
    FileColumn column = footer.columns().get(position);
    List<Bounds> values =
        footer.groups().stream()
            .map(group -> group.chunks().get(position))
            .filter(chunk -> !chunk.looksEmpty())
            .map(Footer.Chunk::bounds)
            .toList();
    if (footer.hasTwins(name)) {
      refuse(
          ErrorCode.BAD_DATA,
          "Several columns of %s are named \"%s\", if case is ignored. Declare the one to read, in its own case."
              .formatted(url, name));
    } else if (column.storage() == Storage.UNREADABLE && !values.isEmpty()) {
      refuse(
          ErrorCode.NOT_SUPPORTED,
          "Column \"%s\" of %s is or holds a type that cannot be read, such as an interval of months. Leave it out of the query, or write it as another type."
              .formatted(name, url));
    } else if (column.storage() != Storage.NULL && column.storage() != Storage.UNREADABLE) {
      (values.isEmpty() ? typesOfNulls : types).putIfAbsent(typeIn(footer, position), url);
      if (column.type().nested()) {
        typesOfNulls.putIfAbsent(column.type(), url);
      }
    }
    if (column.unit() != null) {
      boolean hasValues =
          footer.groups().stream()
              .anyMatch(group -> group.chunks().get(position).bounds().mayHaveValues());
      units.add(column.unit(), hasValues, url);
    }
    if (beyondDouble == null) {
      beyondDouble =
          values.stream()
              .flatMap(
                  bounds ->
                      Stream.concat(
                          Stream.ofNullable(bounds.max()), Stream.ofNullable(bounds.min())))
              .flatMap(bound -> Widening.roundedByDouble(bound).stream())
              .findFirst()
              .map(value -> "%s in %s".formatted(value.toPlainString(), url))
              .orElse(null);
    }
  }

  /** Takes the type that a file of ORC or Avro gives it. */
  void add(Type type, String url) {
    if (type.equals(Type.UNTYPED)) {
      refuse(
          ErrorCode.NOT_SUPPORTED,
          "Column \"%s\" of %s is or holds a type that cannot be read, such as a union or an interval. Leave it out of the query."
              .formatted(name, url));
    } else {
      types.putIfAbsent(type, url);
    }
  }

  private Type typeIn(Footer footer, int position) {
    return footer.evidentType(position, spark ? FileColumn::sparksType : FileColumn::type);
  }

  /** Takes note of a file that has the column as pandas' index. */
  void addIndex(boolean hasRows, String url) {
    (hasRows ? types : typesOfNulls).putIfAbsent(Type.BIGINT, url);
  }

  void add(TextValues values, int file, String url) {
    Type before = text.sawValue() ? text.type() : null;
    text.addAll(values, file);
    textFrom = text.type().equals(before) ? textFrom : url;
  }

  /** Its values in text files; null if it is in none, or if Parquet shows it to hold strings. */
  @Nullable TextValues text() {
    return textFrom.isEmpty() || types.containsKey(Type.VARCHAR) || isPlainString() ? null : text;
  }

  /** Spark takes no string of JSON for a date or a time, and DuckDB none beside a blank one. */
  private boolean isPlainString() {
    return (spark || text.sawBlankString()) && types.isEmpty() && text.areQuotedMoments();
  }

  /** Null if the inferred type keeps all that the text files have written. */
  @Nullable WrittenForm written() {
    return types.isEmpty() && typesOfNulls.isEmpty() && !isPlainString()
        ? text.written(spark)
        : null;
  }

  /** Makes the column unusable, whatever its type. The first reason is kept. */
  void refuse(ErrorCode code, String reason) {
    refused = refused == null ? new Inferred.Refused(code, reason) : refused;
  }

  Inferred inferred() {
    if (refused != null) {
      return refused;
    }
    if (types.containsKey(Type.BINARY) && text.sawValue()) {
      return binaryInText();
    }
    Map<Type, String> all = new LinkedHashMap<>(types);
    // Text cannot show that its digits are a string, and a Parquet file can.
    if (!types.containsKey(Type.VARCHAR)) {
      switch (ofText()) {
        case Inferred.Typed(var type) -> all.putIfAbsent(type, textFrom);
        case Inferred.NoValues _ -> {}
        case Inferred.Refused doubt -> {
          return doubt;
        }
      }
    }
    if (!all.isEmpty()) {
      return common(all);
    }
    return common(typesOfNulls) instanceof Inferred.Typed agreed ? agreed : new Inferred.NoValues();
  }

  /** The type that the Parquet files agree on, if they do. */
  @Nullable Type storedType() {
    return common(types) instanceof Inferred.Typed(var type) ? type : null;
  }

  /** Text has many ways to spell bytes. */
  Inferred.Refused binaryInText() {
    return new Inferred.Refused(
        ErrorCode.NOT_SUPPORTED,
        "Column \"%s\" cannot be read as BLOB from the text of %s. Read that as VARCHAR, and cast it."
            .formatted(name, textFrom));
  }

  private Inferred ofText() {
    if (!text.sawValue()) {
      return new Inferred.NoValues();
    }
    // Spark infers instants. Beside Parquet's own times, text is of their kind.
    Type type =
        spark && types.isEmpty() && text.type().kind() == Type.Kind.TIMESTAMP
            ? Type.TIMESTAMPTZ
            : text.type();
    boolean unlikeParquet =
        types.keySet().stream().anyMatch(other -> Widening.common(other, type) == null);
    return new Inferred.Typed(
        isPlainString() || (type.nested() && (spark || unlikeParquet))
            ? text.typeWithPlainStrings(spark)
            : type);
  }

  /** Spark goes by the first Parquet file, so no later one makes instants of its times. */
  private Type commonMoment(Type first, Type later) {
    Type both = Type.timestampOf(first, later);
    return spark && !text.sawValue() && first.kind() == Type.Kind.TIMESTAMP
        ? Type.timestamp(first.zoned(), both.nanos())
        : both;
  }

  private Inferred common(Map<Type, String> files) {
    Type widest = null;
    for (Type type : files.keySet()) {
      widest = widest == null ? type : Widening.common(widest, type, this::commonMoment);
      if (widest == null) {
        Type first = files.keySet().iterator().next();
        return new Inferred.Refused(
            ErrorCode.TYPE_MISMATCH,
            "Column \"%s\" is %s in %s, but %s in %s. Declare the type to read it as."
                .formatted(name, first, files.get(first), type, files.get(type)));
      }
    }
    if (widest == null) {
      return new Inferred.NoValues();
    }
    if (widest.floating() && beyondDouble != null) {
      Type real = files.keySet().stream().filter(Type::floating).findFirst().orElseThrow();
      return new Inferred.Refused(
          ErrorCode.TYPE_MISMATCH,
          """
          Column "%s" is %s in %s, which has too few digits for %s. Declare it as BIGINT or a \
          DECIMAL, or as DOUBLE to round."""
              .formatted(name, real, files.get(real), beyondDouble));
    }
    return new Inferred.Typed(Widening.completed(widest, List.copyOf(typesOfNulls.keySet())));
  }
}
