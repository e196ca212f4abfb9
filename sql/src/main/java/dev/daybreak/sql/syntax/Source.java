package dev.daybreak.sql.syntax;

import dev.daybreak.sql.syntax.Expression.Name;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What stands in FROM. */
public sealed interface Source extends Syntax {
  record Named(Position at, Name name) implements Source {}

  /**
   * Files that a statement names by their paths, as Spark's reader takes them.
   *
   * @param options Spark's, in any case
   * @param schema null if the columns are to be found
   * @param partitionBy those of the schema's columns whose values are the names of folders
   */
  record Files(
      Position at,
      String format,
      List<String> paths,
      Map<String, String> options,
      TypeName.@Nullable StructOf schema,
      List<String> partitionBy)
      implements Source {
    /** A name such as parquet.`/lake/scans` means files, and any other a table or a view. */
    public static Source named(Position at, Name name) {
      return name.parts().size() == 2
              && name.parts()
                  .getFirst()
                  .matches("(?i)parquet|orc|avro|csv|json|text|delta|hudi|iceberg|xml|binaryfile")
              && name.last().contains("/")
          ? of(at, name.parts().getFirst(), name.last())
          : new Named(at, name);
    }

    /** Delta's paths may end in a version, as {@code orders@v3} does. */
    private static Files of(Position at, String format, String path) {
      int mark =
          format.matches("(?i)delta") && path.matches("(?s).*@[vV]\\d+")
              ? path.lastIndexOf('@')
              : path.length();
      return new Files(
          at,
          format,
          List.of(path.substring(0, mark)),
          mark < path.length() ? Map.of("versionAsOf", path.substring(mark + 2)) : Map.of(),
          null,
          List.of());
    }
  }

  record Derived(Position at, Query query) implements Source {}

  record Generated(Position at, Invocation call) implements Source {}

  /** Some columns of a DataFrame's earlier step. */
  record Bound(Position at, Frames.Rows rows, List<Label> columns) implements Source {}

  /** The names by which the column at one place is known. */
  record Label(int place, String table, String name, boolean qualifiedOnly, boolean shown) {
    public Label(int place, String table, String name, boolean qualifiedOnly) {
      this(place, table, name, qualifiedOnly, !qualifiedOnly);
    }

    /** The same for all tables of one step, which are as {@code #STEP_COLUMN}. Any other stays. */
    public static String sourceOf(String table) {
      return table.replaceFirst("(?s)^(#\\d+)_.*", "$1");
    }
  }

  /** A source under an alias, with new names for its first columns. */
  record Renamed(Position at, Source source, Name alias, List<Name> columns) implements Source {}

  /**
   * Joins lean to the left, commas included, although a comma binds less tightly.
   *
   * @param seesLeft whether the right side may use the columns before it
   */
  record Join(
      Position at,
      JoinType type,
      Source left,
      Source right,
      boolean natural,
      boolean asOf,
      boolean seesLeft,
      @Nullable Expression on,
      List<Name> using)
      implements Source {
    Join between(Source first, Source second) {
      return new Join(at, type, first, second, natural, asOf, seesLeft, on, using);
    }
  }

  enum JoinType {
    COMMA,
    CROSS,
    INNER,
    LEFT,
    RIGHT,
    FULL,
    SEMI,
    ANTI
  }

  /**
   * Each aggregate and each entry may have an alias. With several axes, an entry is a row.
   *
   * @param keys if null, the columns that it does not name
   */
  record Pivot(
      Position at,
      Source source,
      List<Expression> aggregates,
      List<Name> axes,
      List<Expression> entries,
      @Nullable List<Name> keys)
      implements Source {
    Pivot(
        Position at,
        Source source,
        List<Expression> aggregates,
        List<Name> axes,
        List<Expression> entries) {
      this(at, source, aggregates, axes, entries, null);
    }
  }

  /** Each entry has a column for each measure. One that has no label goes by their names. */
  record Unpivot(
      Position at,
      Source source,
      boolean includeNulls,
      List<Name> measures,
      Name axis,
      List<List<Name>> columns,
      List<Optional<Expression>> labels)
      implements Source {}
}
